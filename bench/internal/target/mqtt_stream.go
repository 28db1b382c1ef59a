package target

import (
	"cmp"
	"context"
	"crypto/tls"
	"time"
)

const dialedReadBytes = 2 << 10

// dialedStream is the mqttStream of a connection without DialPolled. It has a goroutine that reads.
// The loop's mutex guards its fields.
type dialedStream struct {
	cancel context.CancelFunc
	output *outputQueue // nil during the dial
	err    error
}

func startDialedStream(m *mqttConnection, address string) *dialedStream {
	ctx, cancel := context.WithCancel(context.Background())
	s := &dialedStream{cancel: cancel}
	go func() {
		err := s.readAll(ctx, m, address)
		m.callClient(func(time.Duration) { s.err = cmp.Or(s.err, err) })
	}()
	return s
}

func (s *dialedStream) readAll(ctx context.Context, m *mqttConnection, address string) error {
	socket, err := m.options.Dial(ctx, address)
	if err != nil {
		return err
	}
	if m.tlsConfig != nil {
		socket = tls.Client(socket, addServerName(m.tlsConfig, address))
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	m.callClient(func(time.Duration) { s.output = newOutputQueue(socket) })
	var unconsumed []byte
	for buffer := make([]byte, dialedReadBytes); err == nil; {
		var byteCount int
		byteCount, err = socket.Read(buffer)
		m.callClient(func(now time.Duration) {
			if ctx.Err() == nil {
				unconsumed = append(unconsumed, buffer[:byteCount]...)
				unconsumed = append(unconsumed[:0], unconsumed[m.handleData(now, unconsumed):]...)
			}
		})
	}
	return err
}

func (s *dialedStream) isWritable() bool { return s.output != nil }

func (s *dialedStream) write(data []byte) { s.output.queueBytes(data) }

func (s *dialedStream) getError() error { return s.err }

func (s *dialedStream) close() { s.cancel() }
