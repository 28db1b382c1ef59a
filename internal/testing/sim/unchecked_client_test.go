package sim

import (
	"math/rand/v2"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

// newUncheckedClient returns a client that bypasses the history checker.
func (s *Simulation) newUncheckedClient(handleEvent func(clientcore.Event), servers ...*node) *client {
	c := s.newClient(servers...)
	c.core = clientcore.New(clientcore.Config{
		Servers: listAddresses(servers...), Driver: &c.sockets, HandleEvent: handleEvent,
		Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)),
	})
	return c
}

func (c *client) subscribeUnchecked(topic string, start wire.Start) {
	c.process.Call(func() {
		if _, err := c.core.Subscribe(topic, start, wire.Position{}, nil); err != nil {
			c.sim.failf("subscribe to topic %q: %v", topic, err)
		}
	})
}

func (c *client) publishUnchecked(topic string, count, payloadBytes int) {
	c.process.Call(func() {
		request := producer.Request{Topic: []byte(topic), Payload: make([]byte, payloadBytes)}
		for range count {
			if _, err := c.core.Publish(c.process.Clock.Now, &request); err != nil {
				c.sim.failf("publish to topic %q: %v", topic, err)
			}
		}
	})
}
