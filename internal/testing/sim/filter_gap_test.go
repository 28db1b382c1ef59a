package sim

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	cursors "github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
)

// shortRead is a subscription whose application stops after one message.
type shortRead struct {
	cursor                 *cursors.FilterCursor
	messageCount, gapCount int
}

func handleShortReadEvent(event clientcore.Event) {
	read, _ := event.Context.(*shortRead)
	switch {
	case read == nil || read.messageCount > 0:
	case event.Kind == clientcore.EventMessage:
		read.messageCount++
		read.cursor.Advance(event.Span)
	case event.Kind == clientcore.EventGap:
		read.gapCount++
		fallthrough
	default:
		read.cursor.AdvanceAll(event.Content)
	}
}

func TestFilterThatResumesAmongPurgedMessagesGetsOneNotice(t *testing.T) {
	const survivorCount = 4
	testScenario(t, func(config *Config) { config.ShardCount = 1 }, func(s *Simulation) {
		reader := &client{sim: s, process: s.world.StartProcess("reader")}
		reader.sockets.process, reader.process.Machine = reader.process, reader
		reader.core = clientcore.New(clientcore.Config{
			Driver: &reader.sockets, HandleEvent: handleShortReadEvent, Random: s.random, Servers: listAddresses(s.selectNodes(wire.RoleEgress)...),
		})
		for range survivorCount {
			s.mustPublish(s.clients[0], "ride/location")
			s.mustPublish(s.clients[0], "ride/status")
		}
		leader := s.findLeader(0)
		leader.process.Call(func() {
			leader.engine.Broker.ProposePurge(0, &wire.PurgeCommand{Filter: []byte("ride/location")}, func(wire.Status, wire.PurgeResult) {})
		})
		s.runFor(2 * time.Second)
		for _, checkpoint := range []string{"", "dispatch"} {
			read := &shortRead{}
			for index := range survivorCount {
				if read.messageCount = 0; index == 0 || checkpoint != "" {
					read.cursor = cursors.NewFilterCursor(wire.AllShards)
				}
				var state *clientcore.Subscription
				reader.process.Call(func() {
					state, _ = reader.core.SubscribeFilter("ride/+", wire.StartEarliest, checkpoint, read.cursor.Clone(), read)
				})
				s.runFor(time.Second)
				if read.messageCount != 1 || read.gapCount != 1 {
					s.abortf("subscription %d with checkpoint %q: %d messages, and %d notices so far, expected 1 and 1", index, checkpoint, read.messageCount, read.gapCount)
				}
				reader.process.Call(func() {
					if checkpoint != "" {
						_ = reader.core.SaveCheckpoint(state, read.cursor.ListCursors(nil), nil)
					}
					reader.core.Unsubscribe(state)
				})
				s.runFor(time.Second)
			}
		}
	})
}
