package ring

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// A node listens on an abstract Unix socket that is named after its user, its machine label and its peer
// address, so the nodes of a host find each other without configuration, and a dead one leaves no file.
// Any local process can bind or dial such a name, so the handshake authenticates both ends:
//
//  1. Each end checks that the other runs as the same user.
//  2. With credentials, they run the peer port's mutual TLS. A container can share the user and the network.
//  3. The dialer sends the name of its own socket, and the acceptor confirms that it is connected to that
//     socket. A process that relays the TLS handshake therefore gets no memory.
//  4. The dialer passes a new, sealed memory file.

// layoutVersion is part of the name, so that builds with different layouts link by TCP.
const layoutVersion = 1

// ErrNoListener reports that no node of this host has the dialed address.
var ErrNoListener = errors.New("no ring listener")

// Channel is an established connection.
type Channel struct {
	Endpoint
	// Socket carries the wake-ups. The owner of the Channel closes it.
	Socket *net.UnixConn
	memory []byte
}

// Unmap releases the shared memory. No method of Endpoint may be called afterwards.
func (c *Channel) Unmap() {
	_ = unix.Munmap(c.memory) // It fails only for memory that is not mapped.
	c.Endpoint, c.memory = Endpoint{}, nil
}

// Host is a node's view of the other nodes with its machine label. It is safe for concurrent use.
type Host struct {
	Machine string
	// TLS returns the current mutual TLS configuration. It is nil on a node without credentials.
	TLS func() *tls.Config
}

func (h *Host) getSocketAddress(peerAddress string) *net.UnixAddr {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %q %q", os.Geteuid(), h.Machine, peerAddress))
	return &net.UnixAddr{Net: "unix", Name: fmt.Sprintf("@hivelane/ring/%d/%x", layoutVersion, digest[:16])}
}

// Listen binds the socket of the node with peerAddress. Each accepted connection must be passed to Accept.
func (h *Host) Listen(peerAddress string) (*net.UnixListener, error) {
	if !IsSupported {
		return nil, errors.ErrUnsupported
	}
	return net.ListenUnix("unix", h.getSocketAddress(peerAddress))
}

// Dial connects to the node with peerAddress. If the host has none, the error wraps ErrNoListener.
func (h *Host) Dial(ctx context.Context, peerAddress string) (*Channel, error) {
	if !IsSupported {
		return nil, ErrNoListener
	}
	local := &net.UnixAddr{Net: "unix", Name: "@hivelane/dialer/" + rand.Text()}
	socket, err := net.DialUnix("unix", local, h.getSocketAddress(peerAddress))
	if errors.Is(err, unix.ECONNREFUSED) {
		return nil, fmt.Errorf("%w for %s on machine %q", ErrNoListener, peerAddress, h.Machine)
	}
	if err != nil {
		return nil, err
	}
	return h.negotiate(ctx, socket, tls.Client, offerMemory)
}

// Accept runs the handshake on a connection from Listen's listener. It closes socket on an error.
func (h *Host) Accept(ctx context.Context, socket *net.UnixConn) (*Channel, error) {
	return h.negotiate(ctx, socket, tls.Server, receiveMemory)
}

// exchangeFunc runs steps 3 and 4. secured is socket, or the TLS connection on top of it.
type exchangeFunc func(socket *net.UnixConn, secured net.Conn) (*Channel, error)

func (h *Host) negotiate(ctx context.Context, socket *net.UnixConn, newTLSConn func(net.Conn, *tls.Config) *tls.Conn,
	exchange exchangeFunc,
) (channel *Channel, err error) {
	var secured net.Conn = socket
	if h.TLS != nil {
		secured = newTLSConn(socket, h.TLS())
	}
	stop := context.AfterFunc(ctx, func() { _ = socket.Close() })
	if err = checkPeerUser(socket); err == nil {
		channel, err = exchange(socket, secured)
	}
	if !stop() {
		err = ctx.Err()
	}
	if err == nil {
		return channel, nil
	}
	if channel != nil {
		channel.Unmap()
	}
	_ = socket.Close()
	return nil, fmt.Errorf("ring handshake (tls=%t): %w", h.TLS != nil, err)
}

func checkPeerUser(socket *net.UnixConn) error {
	user, err := getPeerUser(socket)
	if err == nil && user != os.Geteuid() {
		return fmt.Errorf("the other process runs as user %d, expected %d", user, os.Geteuid())
	}
	return err
}

func digestAddress(address net.Addr) [sha256.Size]byte {
	return sha256.Sum256(fmt.Append(nil, address))
}

func offerMemory(socket *net.UnixConn, secured net.Conn) (*Channel, error) {
	name := digestAddress(socket.LocalAddr())
	if _, err := secured.Write(name[:]); err != nil {
		return nil, err
	}
	var confirmation [1]byte
	if _, err := io.ReadFull(secured, confirmation[:]); err != nil {
		return nil, err
	}
	descriptor, err := createMemory()
	if err != nil {
		return nil, err
	}
	defer unix.Close(descriptor)
	if _, _, err := socket.WriteMsgUnix([]byte{0}, unix.UnixRights(descriptor), nil); err != nil {
		return nil, err
	}
	return openChannel(socket, descriptor, 0)
}

func receiveMemory(socket *net.UnixConn, secured net.Conn) (*Channel, error) {
	var name [sha256.Size]byte
	if _, err := io.ReadFull(secured, name[:]); err != nil {
		return nil, err
	}
	if name != digestAddress(socket.RemoteAddr()) {
		return nil, fmt.Errorf("the dialer does not own the socket %q: it is not a node, or only it has credentials", socket.RemoteAddr())
	}
	// The dialer sends nothing before this confirmation, so TLS cannot have read ahead into the next message.
	if _, err := secured.Write([]byte{0}); err != nil {
		return nil, err
	}
	descriptors, err := receiveDescriptors(socket)
	for _, descriptor := range descriptors {
		defer unix.Close(descriptor)
	}
	if err != nil {
		return nil, err
	}
	if len(descriptors) != 1 {
		return nil, fmt.Errorf("the dialer passed %d descriptors, expected 1", len(descriptors))
	}
	return openChannel(socket, descriptors[0], 1)
}

// receiveDescriptors reads exactly one byte, since wake-ups may follow it.
func receiveDescriptors(socket *net.UnixConn) ([]int, error) {
	control := make([]byte, unix.CmsgSpace(4))
	_, controlBytes, _, _, err := socket.ReadMsgUnix(make([]byte, 1), control)
	if err != nil {
		return nil, err
	}
	messages, err := unix.ParseSocketControlMessage(control[:controlBytes])
	if err != nil || len(messages) == 0 {
		return nil, err
	}
	return unix.ParseUnixRights(&messages[0])
}

func openChannel(socket *net.UnixConn, descriptor, side int) (*Channel, error) {
	memory, err := mapMemory(descriptor)
	if err != nil {
		return nil, err
	}
	return &Channel{Endpoint: newEndpoint(memory, side), Socket: socket, memory: memory}, nil
}
