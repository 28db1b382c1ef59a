package sim

import (
	"errors"
	"fmt"
	"time"

	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

// registerCount is low, so that the clients race.
const registerCount = 2

// registerClient reads a retained message and replaces it conditionally, one operation at a time.
type registerClient struct {
	*client
	// version is the last position of the topic that the client has observed.
	version wire.Position
	start   history.Event
}

func (s *Simulation) startRegisterClients() {
	for index := range s.config.ConditionalWriterCount {
		if index < registerCount {
			s.registers = append(s.registers, fmt.Sprint("driver/", index))
		}
		c := &registerClient{client: s.newClient(s.selectNodes(wire.RoleIngress | wire.RoleEgress)...)}
		c.start.Topic = s.registers[index%registerCount]
		c.scheduleOperation()
	}
}

// scheduleOperation often starts it at once, when a replica is the most likely not to have applied the previous one.
func (c *registerClient) scheduleOperation() {
	s := c.sim
	s.world.Schedule(chooseOne(s.random, 0, s.drawActionInterval()+time.Millisecond), func() {
		if s.workload.isRunning {
			c.process.Call(c.startOperation)
		}
	})
}

func (c *registerClient) startOperation() {
	s, topic := c.sim, c.start.Topic
	c.message.Counter++
	if s.random.IntN(2) == 0 {
		c.start = history.Event{Kind: history.RegisterReadStarted, Topic: topic, Message: c.message}
		s.record(c.start)
		if _, err := c.core.ReadRetained(topic, c); err != nil {
			s.failf("read the retained message of topic %q: %v", topic, err)
		}
		return
	}
	c.start = history.Event{Kind: history.RegisterWriteStarted, Topic: topic, Message: c.message, Position: c.version}
	request := producer.Request{
		Topic: []byte(topic), Headers: wire.Headers(nil).AddCondition(c.version),
		Flags: wire.PublishRetain | wire.PublishConditional, Context: c,
	}
	if isRemoval := s.random.IntN(8) == 0; !isRemoval {
		c.start.Value, request.Payload = c.message, history.AppendPayload(nil, c.message, 0)
	}
	s.record(c.start)
	if _, err := c.core.Publish(c.process.Clock.Now, &request); err != nil {
		c.finishOperation(history.BuildRegisterOutcome(topic, c.message, wire.Position{}, err))
	}
}

func (c *registerClient) handleEvent(event *clientcore.Event) {
	end := history.BuildRegisterOutcome(c.start.Topic, c.message, event.Position, event.Err)
	var content wire.Content
	switch {
	case errors.Is(event.Err, clientcore.ErrUnknown) && c.sim.random.IntN(2) == 0:
		failure := event.Err
		c.process.Call(func() { c.retryWrite(failure, end) })
		return
	case c.start.Kind == history.RegisterReadStarted && event.Err == nil:
		if end.Kind = history.RegisterRead; content.Decode(event.Content) == nil {
			end.Value = history.ParsePayload(content.Payload)
		}
	}
	c.finishOperation(end)
}

func (c *registerClient) retryWrite(failure error, unknown history.Event) {
	request, err := c.core.BuildRetry(c.process.Clock.Now, failure)
	if request.Context = c; err == nil {
		_, err = c.core.Publish(c.process.Clock.Now, &request)
	}
	if err != nil {
		c.finishOperation(unknown)
	}
}

func (c *registerClient) finishOperation(end history.Event) {
	c.sim.record(end)
	c.version = history.FindNextVersion(&c.start, &end)
	c.scheduleOperation()
}
