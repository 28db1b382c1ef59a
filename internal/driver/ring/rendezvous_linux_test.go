package ring

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/auth"
)

const testAddress = "node-a:7404"

// newHost returns a Host with a label that no other process has.
func newHost(peerTLS func() *tls.Config) *Host { return &Host{Machine: rand.Text(), TLS: peerTLS} }

func generatePeerTLS(t *testing.T) func() *tls.Config {
	t.Helper()
	directory := t.TempDir()
	requireNoError(t, auth.Generate(directory, nil))
	credentials, err := auth.Load(t.Context(), auth.Config{Directory: filepath.Join(directory, auth.NodeDirectory)})
	requireNoError(t, err)
	return credentials.PeerTLS
}

func listen(t *testing.T, host *Host, address string) *net.UnixListener {
	t.Helper()
	listener, err := host.Listen(address)
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

type outcome struct {
	channel *Channel
	err     error
}

func newOutcome(t *testing.T, channel *Channel, err error) outcome {
	if err == nil {
		t.Cleanup(func() {
			_ = channel.Socket.Close()
			channel.Unmap()
		})
	}
	return outcome{channel, err}
}

func acceptOne(t *testing.T, host *Host, listener *net.UnixListener) <-chan outcome {
	accepted := make(chan outcome, 1)
	go func() {
		var channel *Channel
		socket, err := listener.AcceptUnix()
		if err == nil {
			channel, err = host.Accept(t.Context(), socket)
		}
		accepted <- newOutcome(t, channel, err)
	}()
	return accepted
}

func dial(t *testing.T, host *Host, address string) outcome {
	channel, err := host.Dial(t.Context(), address)
	return newOutcome(t, channel, err)
}

func expectRefusal(t *testing.T, actual outcome, expected string) {
	t.Helper()
	if actual.err == nil || !strings.Contains(actual.err.Error(), expected) {
		t.Errorf("error = %v, expected one with %q", actual.err, expected)
	}
}

func TestEachDialGetsNewRings(t *testing.T) {
	for _, host := range []*Host{newHost(nil), newHost(generatePeerTLS(t))} {
		listener := listen(t, host, testAddress)
		for _, message := range []string{"first", "second"} {
			accepted := acceptOne(t, host, listener)
			dialer, acceptor := dial(t, host, testAddress), <-accepted
			requireNoError(t, errors.Join(dialer.err, acceptor.err))
			_, _, writeErr := dialer.channel.Write([][]byte{[]byte(message)})
			buffer := make([]byte, 100)
			byteCount, _, readErr := acceptor.channel.Read(buffer)
			requireNoError(t, errors.Join(writeErr, readErr))
			if received := string(buffer[:byteCount]); received != message {
				t.Errorf("received %q, expected %q", received, message)
			}
		}
	}
}

func TestRingsStayWithinMachineLabel(t *testing.T) {
	host := newHost(nil)
	listen(t, host, testAddress)
	for _, actual := range []outcome{dial(t, newHost(nil), testAddress), dial(t, host, "node-b:7404")} {
		if !errors.Is(actual.err, ErrNoListener) {
			t.Errorf("Dial() = %v, expected %v", actual.err, ErrNoListener)
		}
	}
}

func TestBothEndsNeedThePeerCertificate(t *testing.T) {
	peerTLS, foreignTLS := generatePeerTLS(t), generatePeerTLS(t)
	foreignCertificate := peerTLS().Clone()
	foreignCertificate.Certificates = foreignTLS().Certificates
	for _, otherTLS := range []func() *tls.Config{nil, foreignTLS, func() *tls.Config { return foreignCertificate }} {
		node := newHost(peerTLS)
		other := &Host{Machine: node.Machine, TLS: otherTLS}
		listener := listen(t, node, testAddress)
		for _, hosts := range [][2]*Host{{node, other}, {other, node}} {
			accepted := acceptOne(t, hosts[0], listener)
			expectRefusal(t, dial(t, hosts[1], testAddress), "ring handshake")
			expectRefusal(t, <-accepted, "ring handshake")
		}
	}
}

func TestRelayedHandshakeGetsNoMemory(t *testing.T) {
	host := newHost(generatePeerTLS(t))
	accepted := acceptOne(t, host, listen(t, host, testAddress))
	relay := listen(t, host, "relay")
	outbound, err := net.DialUnix("unix", nil, host.getSocketAddress(testAddress))
	requireNoError(t, err)
	defer outbound.Close()
	go func() {
		if inbound, err := relay.Accept(); err == nil {
			go func() { _, _ = io.Copy(outbound, inbound) }()
			_, _ = io.Copy(inbound, outbound)
			_ = inbound.Close()
		}
	}()
	expectRefusal(t, dial(t, host, "relay"), "ring handshake")
	expectRefusal(t, <-accepted, "does not own the socket")
}

// runAsOtherUser runs action on a thread that has another effective user ID, and that exits afterwards.
func runAsOtherUser(t *testing.T, action func()) {
	const unchanged, nobody = ^uintptr(0), 65534
	result := make(chan unix.Errno)
	go func() {
		runtime.LockOSThread()
		_, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, unchanged, nobody, unchanged)
		if errno == 0 {
			action()
			_, _, errno = unix.RawSyscall(unix.SYS_SETRESUID, unchanged, 0, unchanged)
		}
		result <- errno
	}()
	if errno := <-result; errno != 0 {
		t.Skipf("change the user ID: %v", errno)
	}
}

func TestOtherUserIsRefused(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as another user")
	}
	host := newHost(nil)
	listener := listen(t, host, testAddress)
	nodeAddress, squattedAddress := host.getSocketAddress(testAddress), host.getSocketAddress("squatted")
	var socket, squatter io.Closer
	var dialErr, listenErr error
	runAsOtherUser(t, func() {
		socket, dialErr = net.DialUnix("unix", nil, nodeAddress)
		squatter, listenErr = net.ListenUnix("unix", squattedAddress)
	})
	requireNoError(t, errors.Join(dialErr, listenErr))
	defer socket.Close()
	defer squatter.Close()
	expectRefusal(t, <-acceptOne(t, host, listener), "runs as user 65534")
	expectRefusal(t, dial(t, host, "squatted"), "runs as user 65534")
}

func TestDialOfSilentNodeEndsWithContext(t *testing.T) {
	host := newHost(nil)
	listen(t, host, testAddress)
	ctx, cancel := context.WithCancel(t.Context())
	go cancel()
	if _, err := host.Dial(ctx, testAddress); !errors.Is(err, context.Canceled) {
		t.Errorf("Dial() = %v, expected %v", err, context.Canceled)
	}
}

func TestMemoryCannotBeTruncated(t *testing.T) {
	sealed, err := createMemory()
	requireNoError(t, err)
	defer unix.Close(sealed)
	if err := unix.Ftruncate(sealed, 0); !errors.Is(err, unix.EPERM) {
		t.Errorf("Ftruncate() = %v, expected %v", err, unix.EPERM)
	}
	for _, test := range []struct {
		size     int64
		seals    int
		expected string
	}{{memoryBytes, unix.F_SEAL_GROW, "expected F_SEAL_SHRINK"}, {headerBytes, unix.F_SEAL_SHRINK, "has 4096 bytes"}} {
		descriptor, err := unix.MemfdCreate("test", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
		requireNoError(t, err)
		defer unix.Close(descriptor)
		requireNoError(t, unix.Ftruncate(descriptor, test.size))
		_, err = unix.FcntlInt(uintptr(descriptor), unix.F_ADD_SEALS, test.seals)
		requireNoError(t, err)
		_, err = mapMemory(descriptor)
		expectRefusal(t, outcome{err: err}, test.expected)
	}
}
