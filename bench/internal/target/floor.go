package target

import (
	"context"
	"errors"
	"net"

	"github.com/hivelane/hivelane/bench/internal/floor"
)

// floorBufferBytes is enough for a batch on a busy link. The pages of an idle subscriber stay untouched.
const floorBufferBytes = 16 << 10

type floorClient struct{}

func (floorClient) GetGuarantees() Guarantees {
	return Guarantees{Numbering: Unnumbered}
}

func (floorClient) Connect(ctx context.Context, options ConnectOptions) (Connection, error) {
	socket, err := options.Dial(ctx, options.Addresses[0])
	if err != nil {
		return nil, err
	}
	return &floorConnection{socket: socket, output: newOutputQueue(socket)}, nil
}

// floorConnection has one publisher or one subscription, and does not reconnect.
type floorConnection struct {
	socket net.Conn
	output *outputQueue
	frame  []byte
}

func (c *floorConnection) Publish(_ context.Context, topic string, payload []byte, completion Completion) {
	c.frame = append(floor.AppendHeader(c.frame[:0], topic, len(payload)), payload...)
	c.output.waitForSpace()
	c.output.queueBytes(c.frame)
	completion.Complete(Acknowledged, Position{})
}

func (c *floorConnection) Subscribe(ctx context.Context, topic string, _ *Position, handler Handler) (Subscription, error) {
	defer context.AfterFunc(ctx, c.Close)()
	c.output.queueBytes(floor.AppendHeader(nil, topic, 0))
	scanner := floor.NewScanner(c.socket, floorBufferBytes)
	if !scanner.Scan() {
		return Subscription{}, errors.Join(errors.New("the writer did not confirm"), scanner.Err())
	}
	go func() {
		for hasFrames := true; hasFrames; hasFrames = scanner.Scan() {
			for frames := scanner.Bytes(); len(frames) > 0; {
				_, payload, length := floor.ParseFrame(frames)
				frames = frames[length:]
				if len(payload) > 0 {
					handler.HandleMessage(Position{}, payload)
				}
			}
		}
	}()
	return Subscription{Close: c.Close}, nil
}

func (c *floorConnection) Close() {
	c.socket.Close()
}
