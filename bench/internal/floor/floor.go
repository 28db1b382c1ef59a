// Package floor is the do-nothing baseline: servers that move a message across the same hops and to the
// same sockets as a broker would, and do nothing else. They keep nothing, order nothing and acknowledge
// nothing, so their latency and CPU time are those of the kernel and the network.
//
// A relay copies each connection's bytes to a connection of its own to each next node. A writer is the
// last node: it writes each frame to the subscribers of the frame's topic. A node is meant for one core.
package floor

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"

	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/workload"
)

// A frame is a payload length (4 bytes), a topic length (1 byte), the topic and the payload. A frame without
// a payload subscribes its connection to the topic, and the writer confirms by sending it back.
const (
	headerBytes   = 5
	maxFrameBytes = headerBytes + 255 + workload.MaxPayloadBytes

	relayBufferBytes   = 256 << 10
	initialBufferBytes = 512
)

// AppendHeader appends all of a frame that precedes the payload.
func AppendHeader(buffer []byte, topic string, payloadBytes int) []byte {
	return append(append(binary.LittleEndian.AppendUint32(buffer, uint32(payloadBytes)), byte(len(topic))), topic...)
}

// ParseFrame returns the parts of the first frame of data and its length, which is 0 if it is incomplete.
func ParseFrame(data []byte) (topic, payload []byte, length int) {
	if len(data) < headerBytes {
		return nil, nil, 0
	}
	payloadStart := headerBytes + int(data[headerBytes-1])
	length = payloadStart + int(binary.LittleEndian.Uint32(data))
	if length > len(data) {
		return nil, nil, 0
	}
	return data[headerBytes:payloadStart], data[payloadStart:length], length
}

// NewScanner returns a scanner whose tokens are runs of whole frames with one topic.
func NewScanner(socket net.Conn, bufferBytes int) *bufio.Scanner {
	scanner := bufio.NewScanner(socket)
	scanner.Buffer(make([]byte, bufferBytes), 2*maxFrameBytes)
	scanner.Split(func(data []byte, _ bool) (int, []byte, error) {
		firstTopic, _, total := ParseFrame(data)
		for total > 0 {
			topic, _, length := ParseFrame(data[total:])
			if length == 0 || !bytes.Equal(topic, firstTopic) {
				return total, data[:total], nil
			}
			total += length
		}
		return 0, nil, nil
	})
	return scanner
}

// Serve runs a relay to the addresses in next, or a writer if there are none, until ctx ends.
func Serve(ctx context.Context, listener *net.TCPListener, next []string) error {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { listener.Close() })
	w := &writer{subscribers: map[string][]net.Conn{}}
	for {
		accepted, err := listener.AcceptTCP()
		if errors.Is(err, net.ErrClosed) {
			if cause := context.Cause(ctx); !errors.Is(cause, context.Canceled) {
				return cause
			}
			return nil
		} else if err != nil {
			return err
		}
		handlers.Go(func() {
			defer accepted.Close()
			defer context.AfterFunc(ctx, func() { accepted.Close() })()
			socket, err := host.NewRawSocket(accepted)
			if err != nil {
				return
			}
			if len(next) == 0 {
				w.serveConnection(socket)
			} else if err := relayConnection(ctx, socket, next); err != nil {
				cancel(err)
			}
		})
	}
}

// relayConnection fails only if a next node is unreachable.
func relayConnection(ctx context.Context, source net.Conn, next []string) error {
	destinations := make([]net.Conn, len(next))
	for i, address := range next {
		socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil {
			destinations[i], err = host.NewRawSocket(socket.(*net.TCPConn))
		}
		if err != nil {
			return err
		}
		defer socket.Close()
		defer context.AfterFunc(ctx, func() { socket.Close() })()
	}
	copyBytes(source, destinations)
	return nil
}

func copyBytes(source net.Conn, destinations []net.Conn) {
	buffer := make([]byte, relayBufferBytes)
	for {
		count, err := source.Read(buffer)
		for i := 0; i < len(destinations) && err == nil; i++ {
			_, err = destinations[i].Write(buffer[:count])
		}
		if err != nil {
			return
		}
	}
}

type writer struct {
	mutex       sync.Mutex // Guards subscribers and the writes to them.
	subscribers map[string][]net.Conn
}

func (w *writer) serveConnection(socket net.Conn) {
	// A subscriber sends one short frame, and only a publisher's connection needs a large buffer.
	first := make([]byte, initialBufferBytes)
	count, err := socket.Read(first)
	if err != nil {
		return
	}
	if topic, payload, length := ParseFrame(first[:count]); length > 0 && len(payload) == 0 {
		w.addSubscriber(string(topic), socket, first[:length])
		_, _ = socket.Read(first) // It returns when the subscriber leaves; the next write then removes it.
		return
	}
	for scanner := NewScanner(&prefixedSocket{socket, first[:count]}, relayBufferBytes); scanner.Scan(); {
		w.writeFrames(scanner.Bytes())
	}
}

func (w *writer) addSubscriber(topic string, socket net.Conn, confirmation []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if _, err := socket.Write(confirmation); err == nil {
		w.subscribers[topic] = append(w.subscribers[topic], socket)
	}
}

func (w *writer) writeFrames(frames []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	topic, _, _ := ParseFrame(frames)
	subscribers := w.subscribers[string(topic)]
	remaining := slices.DeleteFunc(subscribers, func(socket net.Conn) bool {
		_, err := socket.Write(frames)
		return err != nil
	})
	if len(remaining) < len(subscribers) {
		w.subscribers[string(topic)] = remaining
	}
}

// prefixedSocket returns bytes that were read already before it reads more.
type prefixedSocket struct {
	net.Conn
	prefix []byte
}

func (s *prefixedSocket) Read(buffer []byte) (int, error) {
	if len(s.prefix) == 0 {
		return s.Conn.Read(buffer)
	}
	count := copy(buffer, s.prefix)
	s.prefix = s.prefix[count:]
	return count, nil
}

// Traffic describes the load of a floor run. Each link is one topic with one publisher.
type Traffic struct {
	LinkCount       int
	Rate            float64 // publishes per second over all links
	PayloadBytes    int
	SubscriberCount int // per link
	Arrival         string
}

// FormatWorkload returns the traffic as a workload file.
func (t Traffic) FormatWorkload() string {
	return fmt.Sprintf(`warmup_s = 2
duration_s = 10
[[topic_class]]
name = "link"
topic_count = %d
publish_rate_per_s = %g
payload_bytes = %d
arrival = %s
[[subscriber_group]]
name = "subscribers"
topic_class = "link"
subscribers_per_topic = %d
`, t.LinkCount, t.Rate/float64(max(t.LinkCount, 1)), t.PayloadBytes, strconv.Quote(t.Arrival), t.SubscriberCount)
}
