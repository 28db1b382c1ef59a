package target

import (
	"bytes"
	"errors"
	"io"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/wire"
)

func newLoopOptions(address string) ConnectOptions {
	return ConnectOptions{Addresses: []string{address}, Keepalive: time.Hour, DialPolled: func(poller *host.Poller, address string) (host.PolledSocket, error) {
		return poller.Connect(netip.MustParseAddrPort(address), host.DialOptions{})
	}}
}

func TestCoreClientReportsARefusedConnection(t *testing.T) {
	port, reservation, err := devcluster.ReservePort()
	if err != nil {
		t.Fatal(err)
	}
	defer reservation.Close()
	address := netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(port)).String()
	if _, err := connectCoreClient(t.Context(), newLoopOptions(address), nil, ""); !errors.Is(err, syscall.ECONNREFUSED) {
		t.Errorf("connectCoreClient() returned %v, expected %v", err, syscall.ECONNREFUSED)
	}
}

type outcomeChannel chan Outcome

func (c outcomeChannel) Complete(outcome Outcome, _ Position) { c <- outcome }

func (outcomeChannel) Prefetch(int) {}

// A core whose waiting publishes have all timed out reports output and then appends none.
func TestLoopSocketIgnoresAnEmptyWrite(t *testing.T) {
	socket := loopSocket{socket: host.PolledSocket{Descriptor: -1}}
	socket.write(nil)
	if !socket.isWritable() {
		t.Errorf("an empty write left error %v and %d unsent bytes", socket.err, len(socket.unsent))
	}
}

func TestCoreClientWritesMoreThanTheKernelBuffers(t *testing.T) {
	const publishCount = 12
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	accepted := make(chan net.Conn, 1)
	go func() {
		if server, err := listener.Accept(); err == nil {
			_, _ = server.Write((&wire.Welcome{Roles: wire.RoleIngress, ShardCount: 1}).Append(nil))
			accepted <- server
		}
	}()
	phone, err := connectCoreClient(t.Context(), newLoopOptions(listener.Addr().String()), nil, "")
	if err != nil {
		t.Fatal(err)
	}
	defer phone.Close()
	server, outcomes, payload := <-accepted, make(outcomeChannel, publishCount), bytes.Repeat([]byte("payload."), 1<<17)
	defer server.Close()
	for range publishCount {
		phone.Publish(t.Context(), "t", payload, outcomes)
	}

	var input []byte
	for receivedCount := 0; receivedCount < publishCount; {
		frameType, body, frameBytes, err := wire.SplitFrame(input, wire.MaxClientBodyBytes)
		if err == nil && frameBytes == 0 {
			chunk := make([]byte, 256<<10)
			byteCount, readErr := io.ReadAtLeast(server, chunk, 1)
			input, err = append(input, chunk[:byteCount]...), readErr
		} else if input = input[frameBytes:]; frameType == wire.TypePublish {
			var publish wire.Publish
			if err = publish.Decode(body); !bytes.Equal(publish.Payload, payload) {
				t.Fatalf("publish %d has a different payload", publish.Counter)
			}
			_, _ = server.Write((&wire.PublishResult{Counter: publish.Counter, Attempt: publish.Attempt, Status: wire.StatusAcknowledged}).Append(nil))
			receivedCount++
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	for range publishCount {
		if outcome := <-outcomes; outcome != Acknowledged {
			t.Errorf("outcome = %d, expected %d", outcome, Acknowledged)
		}
	}
}
