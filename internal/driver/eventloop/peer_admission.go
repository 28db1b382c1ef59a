package eventloop

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/driver/admission"
)

// Every node can call one broker's ServiceCatalogRPC at once, so each such connection needs a slot of the port's
// admission.Limiter. The other services have a few lasting connections for each peer, and never wait behind these.
//
// The preamble follows the TLS handshake, which is most of a request's cost. So the dialer also names the service in
// its ClientHello, and is admitted before any cryptography. A dialer without TLS, or of a release that omits the name,
// is admitted after its preamble.

const (
	// catalogRPCProtocol is an ALPN name. No server selects it, so one that does not know it ignores it.
	catalogRPCProtocol = "hivelane-catalog-rpc"
	// maxHandshakeSlotDuration limits how long a dialer that stalls in the handshake holds a slot.
	maxHandshakeSlotDuration = 500 * time.Millisecond
)

// slotRequest is the admission of one accepted connection.
type slotRequest struct {
	limiter *admission.Limiter
	socket  *net.TCPConn
	// release is nil until the connection has been admitted.
	release func()
	// handshakeTimer calls release. It is nil unless the ClientHello was admitted.
	handshakeTimer *time.Timer
	// readDuration sums the reads of socket since the admission of the ClientHello, in nanoseconds.
	readDuration atomic.Int64
}

func (r *slotRequest) Read(buffer []byte) (int, error) {
	startedAt := time.Now()
	defer func() { r.readDuration.Add(int64(time.Since(startedAt))) }()
	return r.socket.Read(buffer)
}

func (r *slotRequest) Write(data []byte) (int, error) { return r.socket.Write(data) }

func (r *slotRequest) getReadDuration() time.Duration { return time.Duration(r.readDuration.Load()) }

// acquireSlot writes any refusal to writer. It returns io.EOF if the dialer has left in the meantime.
func (r *slotRequest) acquireSlot(ctx context.Context, writer io.Writer) (err error) {
	if r.release, err = r.limiter.AcquireSlot(ctx, r.getReadDuration); err != nil {
		_, _ = io.WriteString(writer, admission.Refusal) // The dialer takes a lost refusal for a network failure.
		return errors.Join(err, r.socket.Close())
	}
	if hasPeerClosed(r.socket) {
		return io.EOF
	}
	return nil
}

// newTLSServer is tls.Server with the admission of the ClientHello.
func (r *slotRequest) newTLSServer(ctx context.Context, conn net.Conn, config *tls.Config) *tls.Conn {
	config = config.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (_ *tls.Config, err error) {
		if slices.Contains(hello.SupportedProtos, catalogRPCProtocol) {
			if err = r.acquireSlot(ctx, r.socket); err == nil {
				conn.(*recordConn).handshake = r
				r.handshakeTimer = time.AfterFunc(maxHandshakeSlotDuration, r.release)
			}
		}
		return nil, err
	}
	return tls.Server(conn, config)
}

// admitService follows the preamble. On success, conn owns the slot.
func (r *slotRequest) admitService(ctx context.Context, conn *peerConn, service Service) (err error) {
	switch {
	case service != ServiceCatalogRPC:
		r.releaseSlot()
	case r.release == nil:
		err = r.acquireSlot(ctx, conn)
	default:
		r.handshakeTimer.Stop()
	}
	conn.releaseSlot = r.release
	return err
}

func (r *slotRequest) releaseSlot() {
	if r.release != nil {
		r.release()
	}
}

// hasPeerClosed reports whether the next read of socket would return its end or a reset.
func hasPeerClosed(socket *net.TCPConn) (isClosed bool) {
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			byteCount, _, err := unix.Recvfrom(int(descriptor), make([]byte, 1), unix.MSG_PEEK)
			isClosed = (err == nil && byteCount == 0) || errors.Is(err, unix.ECONNRESET)
		})
	}
	return isClosed || err != nil
}

// newCatalogRPCClient is tls.Client for ServiceCatalogRPC.
func newCatalogRPCClient(conn net.Conn, config *tls.Config) *tls.Conn {
	config = config.Clone()
	config.NextProtos = []string{catalogRPCProtocol}
	return tls.Client(conn, config)
}

// isRefusal reports whether a client's handshake has failed on admission.Refusal.
func isRefusal(err error) bool {
	headerError, isHeaderError := errors.AsType[tls.RecordHeaderError](err)
	return isHeaderError && string(headerError.RecordHeader[:]) == admission.Refusal
}
