package transport

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/stream"
)

// TestTwoThreadsPreserveEveryStream echoes on many connections at once, while the machine pauses and
// resumes those that the other thread may be reading just then.
func TestTwoThreadsPreserveEveryStream(t *testing.T) {
	const clientCount, frameBytes = 3 * sharedWriteCount, 100
	runWithEachStack(t, func(t *testing.T, unused *Loop, stack protocolStack) {
		loop := createLoop(t, Config{IOModel: unused.config.IOModel, ThreadCount: 2})
		var servers []stream.Conn
		pollCount, sharedPollCount := 0, 0
		runLoop(t, loop, machineFunc(func() time.Duration {
			if pollCount++; loop.activeThreadCount > 1 {
				sharedPollCount++
			}
			for index, server := range servers {
				server.SetReadPaused((index+pollCount)%5 == 0)
			}
			return loop.clock.Now + time.Millisecond
		}))
		accept := func(server stream.Conn) stream.Handler {
			servers = append(servers, server)
			return newEchoAcceptor(frameBytes, stream.Urgency(len(servers)%3))(server)
		}
		var clients []net.Conn
		for range clientCount {
			clients = append(clients, stack.connect(t, loop, accept))
		}
		// The loop stands still until every client has sent, so that one thread cannot keep up.
		var hasSent, exchanges sync.WaitGroup
		hasSent.Add(clientCount)
		loop.Post(hasSent.Wait)
		for index, client := range clients {
			// Every tenth stream fills the socket buffers.
			data := generateBytes(uint8(index), frameBytes*(200+index%10/9*10_000))
			exchanges.Go(func() {
				_, err := io.WriteString(client, data[:frameBytes])
				hasSent.Done()
				for offset := frameBytes; offset < len(data) && err == nil; offset += len(data) / 50 {
					_, err = io.WriteString(client, data[offset:min(offset+len(data)/50, len(data))])
				}
			})
			exchanges.Go(func() {
				defer client.Close()
				// Every seventh client leaves in the middle.
				received := make([]byte, len(data)/(1+index%7/6))
				if _, err := io.ReadFull(client, received); err != nil || string(received) != data[:len(received)] {
					t.Errorf("client %d received other bytes than it sent; error: %v", index, err)
				}
			})
		}
		exchanges.Wait()
		waitUntil(t, loop, func() bool { return loop.statistics.ClientConnectionCount == 0 })
		callOnLoop(t, loop, func() {
			if sharedPollCount == 0 {
				t.Errorf("none of %d polls ran with two active threads", pollCount)
			}
		})
	})
}

func TestEventDuringACallIsNotLost(t *testing.T) {
	loop := startLoop(t, Config{ThreadCount: 1})
	accepted := make(chan *conn, 1)
	protocolStack{}.connect(t, loop, func(server stream.Conn) stream.Handler {
		accepted <- server.(*conn)
		return &testHandler{}
	})
	server := receiveValue(t, accepted)
	callOnLoop(t, loop, func() {
		worker := newThread(loop)
		queueBytes(server, []byte("a"), stream.Normal)
		worker.planNormalWrite()
		worker.planRead(server)
		// The read finds nothing and the write no room, and then the other thread learns of both.
		worker.reads[0].execute(worker.buffer)
		server.handleEvents(eventReadable | eventWritable)
		worker.writes[0].finish()
		worker.reads[0].finish()
		if !server.inReadQueue || !server.inWriteQueue[stream.Normal] {
			t.Errorf("inReadQueue=%t and inWriteQueue=%v, expected the connection in both", server.inReadQueue, server.inWriteQueue)
		}
	})
}

func TestCloseWaitsForACallOnTheSocket(t *testing.T) {
	loop := startLoop(t, Config{ThreadCount: 1})
	accepted := make(chan *conn, 1)
	client := protocolStack{}.connect(t, loop, func(server stream.Conn) stream.Handler {
		accepted <- server.(*conn)
		return &testHandler{}
	})
	server := receiveValue(t, accepted)
	callOnLoop(t, loop, func() {
		worker := newThread(loop)
		queueBytes(server, []byte("a"), stream.Normal)
		worker.planNormalWrite()
		queueBytes(server, []byte("b"), stream.Normal)
		server.Close()
		if loop.notifyHandlers(); server.closed {
			t.Error("the socket was closed during a write")
		}
		worker.runBatch()
	})
	if received := expectClose(t, client); received != "ab" {
		t.Errorf("received %q, expected \"ab\"", received)
	}
}
