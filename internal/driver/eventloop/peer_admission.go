package eventloop

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/driver/admission"
)

// Every node can dial one broker at once, for the catalog or for a link. So each connection of those two services needs
// a slot of the service's admission.Limiter. The other services have few connections, and never wait for a slot.
//
// The preamble follows the TLS handshake, which is most of a connection's cost. So the dialer also names the service in
// its ClientHello, and is admitted before any cryptography. A request without TLS, or of a release that omits the name,
// is admitted after its preamble. Such a link needs no slot, since its dialer would not recognize a refusal.

// protocolNames has the ALPN names. No server selects one, so one that does not know it ignores it.
var protocolNames = map[Service]string{ServiceCatalogRPC: "hivelane-catalog-rpc", ServiceLink: "hivelane-link"}

// maxCallerDelay limits how long a dialer that stalls in the handshake holds a slot.
const maxCallerDelay = 500 * time.Millisecond

// errLinksNotServed wraps io.EOF, so that a start logs no warning.
var errLinksNotServed = fmt.Errorf("the node accepts no link yet: %w", io.EOF)

// slotRequest is the admission of one accepted connection, and its socket during the TLS handshake.
type slotRequest struct {
	port   *PeerPort
	socket *net.TCPConn
	// release is nil until the connection has been admitted for service.
	release func()
	service Service
	// helloToken is the dialer's, or empty. isUnknown is set if it has named its service without a known token.
	helloToken string
	isUnknown  bool
	// callerDelay sums the reads of socket since the admission of the ClientHello, in nanoseconds.
	callerDelay atomic.Int64
}

// Read frees the slot only for the dialer's delay. If this node's queue did so too, an overload would lift the bound.
func (r *slotRequest) Read(buffer []byte) (int, error) {
	if r.release != nil {
		defer time.AfterFunc(maxCallerDelay-r.getCallerDelay(), r.release).Stop()
		startedAt := time.Now()
		defer func() { r.callerDelay.Add(int64(time.Since(startedAt))) }()
	}
	return r.socket.Read(buffer)
}

func (r *slotRequest) Write(data []byte) (int, error) { return r.socket.Write(data) }

func (r *slotRequest) getCallerDelay() time.Duration { return time.Duration(r.callerDelay.Load()) }

// acquireSlot writes any refusal to writer.
func (r *slotRequest) acquireSlot(ctx context.Context, service Service, writer io.Writer) (err error) {
	if service == ServiceLink && r.port.getHandler(service) == nil {
		// A restarted broker gets these from all nodes while it needs its processor to join the cluster.
		err = errLinksNotServed
	} else {
		r.service = service
		limiter := r.port.limiters[service]
		if r.isUnknown {
			limiter = r.port.unknownLimiters[service]
		}
		r.release, err = limiter.AcquireSlot(ctx, r.getCallerDelay)
	}
	if err != nil {
		_, _ = io.WriteString(writer, admission.Refusal) // The dialer takes a lost refusal for a network failure.
		return errors.Join(err, r.socket.Close())
	}
	return nil
}

// admitClientHello returns when the handshake may use the processor, or io.EOF if the dialer has left by then.
func (r *slotRequest) admitClientHello(ctx context.Context, hello *tls.ClientHelloInfo, config *tls.Config) error {
	for service, name := range protocolNames {
		if names := hello.SupportedProtos; len(names) > 0 && names[0] == name && r.release == nil {
			if len(names) > 1 {
				r.helloToken = names[1]
			}
			r.isUnknown = !r.port.helloTokens.hasToken(config, r.helloToken)
			if err := r.acquireSlot(ctx, service, r.socket); err != nil {
				return err
			}
		}
	}
	admission.WaitForTimeSlice()
	if hasPeerClosed(r.socket) {
		return io.EOF
	}
	return nil
}

// newTLSServer is tls.Server with the admission of the ClientHello.
func (r *slotRequest) newTLSServer(ctx context.Context, conn net.Conn, config *tls.Config) *tls.Conn {
	admitting := config.Clone()
	admitting.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, r.admitClientHello(ctx, hello, config)
	}
	return tls.Server(conn, admitting)
}

// admitService follows the preamble. A request keeps its slot, which conn then owns.
func (r *slotRequest) admitService(ctx context.Context, conn *peerConn, service Service) (err error) {
	if r.isUnknown {
		r.port.helloTokens.addToken(r.helloToken)
	}
	if r.service != ServiceCatalogRPC || service != ServiceCatalogRPC {
		r.releaseSlot()
		if service == ServiceCatalogRPC {
			if err = r.acquireSlot(ctx, service, conn); err == nil && hasPeerClosed(r.socket) {
				err = io.EOF
			}
		}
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

// newTLSClient is tls.Client with the name of the service and the hello token. It returns when the handshake may use
// the processor.
func (s Service) newTLSClient(conn net.Conn, config *tls.Config) *tls.Conn {
	if name, needsSlot := protocolNames[s]; needsSlot {
		config = config.Clone()
		config.NextProtos = []string{name}
		if token := deriveHelloToken(config); token != "" {
			config.NextProtos = append(config.NextProtos, token)
		}
	}
	admission.WaitForTimeSlice()
	return tls.Client(conn, config)
}

// isRefusal reports whether a client's handshake has failed on admission.Refusal.
func isRefusal(err error) bool {
	headerError, isHeaderError := errors.AsType[tls.RecordHeaderError](err)
	return isHeaderError && string(headerError.RecordHeader[:]) == admission.Refusal
}
