package verify

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/history"
)

const (
	// The clients share one register at a time, for operationsPerRegister. Each is on a random shard.
	operationsPerRegister = 200
	maxRegisterDelay      = 100 * time.Millisecond
	// registerExpiry removes the retained messages from a cluster that outlives the run.
	registerExpiry = time.Hour
)

// registerClient reads a retained message and replaces it conditionally, in a race with the others.
type registerClient struct {
	run    *Run
	conn   *client.Conn
	random *rand.Rand
	// operationCount is shared by the clients.
	operationCount *atomic.Int64
	operation      history.MessageID
	topic          string
	// version is the last position of topic that the client has observed.
	version client.Position
}

func (t *traffic) startRegisterClients(ctx context.Context) error {
	operationCount := new(atomic.Int64)
	servers := slices.Concat(t.run.config.PublishServers, t.run.config.SubscribeServers)
	slices.Sort(servers)
	for range t.ConditionalWriterCount {
		conn, err := t.run.Connect(ctx, slices.Compact(slices.Clone(servers)))
		if err != nil {
			return err
		}
		id := t.run.publisherCount.Add(1)
		c := &registerClient{
			run: t.run, conn: conn, random: rand.New(rand.NewPCG(t.Seed, uint64(id)<<32)), operationCount: operationCount,
			operation: history.MessageID{Publisher: id},
		}
		t.run.workers.Go(c.runOperations)
	}
	return nil
}

func (c *registerClient) runOperations() {
	// A read that follows an acknowledgment at once is the most likely to find a replica that has yet to apply it.
	for Sleep(c.run.generating, time.Duration(c.random.Int64N(2)*c.random.Int64N(int64(maxRegisterDelay)))) == nil {
		if topic := c.run.FormatTopic("register", int(c.operationCount.Add(1)/operationsPerRegister)); topic != c.topic {
			c.topic, c.version = topic, client.Position{}
		}
		if c.operation.Counter++; c.random.IntN(2) == 0 {
			c.readRegister()
		} else {
			c.writeRegister()
		}
	}
}

func (c *registerClient) readRegister() {
	event := history.Event{Kind: history.RegisterReadStarted, Topic: c.topic, Message: c.operation}
	c.run.recorder.add(event)
	switch message, err := c.conn.GetRetained(c.run.generating, c.topic); {
	case err == nil || errors.Is(err, client.ErrNotFound):
		event.Kind, event.Value = history.RegisterRead, history.ParsePayload(message.Payload)
		event.Position, c.version = message.Position, message.Position
	default:
		event.Kind, event.Detail = history.RegisterFailed, err.Error()
	}
	c.run.recorder.add(event)
}

func (c *registerClient) writeRegister() {
	start := history.Event{Kind: history.RegisterWriteStarted, Topic: c.topic, Message: c.operation, Position: c.version}
	var payload []byte
	if isRemoval := c.random.IntN(8) == 0; !isRemoval {
		start.Value, payload = c.operation, history.AppendPayload(nil, c.operation, 0)
	}
	c.run.recorder.add(start)
	position, err := c.conn.Publish(c.run.operations, c.topic, payload,
		client.WithExpectedRetained(c.version), client.WithExpiry(registerExpiry))
	end := history.BuildRegisterOutcome(c.topic, c.operation, position, err)
	c.run.recorder.add(end)
	c.version = history.FindNextVersion(&start, &end)
}
