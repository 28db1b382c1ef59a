package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	cursors "github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
)

const checkpointFilter, checkpointName = "trip/#", "dispatch"

// checkpointClient uses the checkpoint through one gateway.
type checkpointClient struct {
	*client
	messageEnds []wire.Spans
	results     []error
	// repeated, unless nil, is written again at once after each failure.
	repeated wire.Spans
}

func (s *Simulation) addCheckpointClient(gateway *node) *checkpointClient {
	c := &checkpointClient{client: &client{sim: s, process: s.world.StartProcess("consumer")}}
	c.sockets.process, c.process.Machine = c.process, c.client
	c.core = clientcore.New(clientcore.Config{Driver: &c.sockets, Random: s.random, Servers: listAddresses(gateway), HandleEvent: func(event clientcore.Event) {
		switch event.Kind {
		case clientcore.EventMessage:
			c.messageEnds = append(c.messageEnds, wire.Spans(nil).Add(wire.MakeEmptySpan(event.Span.Shard, event.Span.GetEnd())))
		case clientcore.EventCheckpointSaved:
			c.results = append(c.results, event.Err)
			if event.Err != nil && c.repeated != nil {
				c.process.Call(func() { _ = c.core.WriteCheckpoint(checkpointFilter, checkpointName, c.repeated, nil) })
			}
		}
	}})
	c.process.Call(func() {})
	s.runFor(200 * time.Millisecond)
	return c
}

// readMessageEnds returns the cursor after each message that follows the checkpoint.
func (c *checkpointClient) readMessageEnds() []wire.Spans {
	var state *clientcore.Subscription
	c.messageEnds = nil
	c.process.Call(func() {
		state, _ = c.core.SubscribeFilter(checkpointFilter, wire.StartEarliest, checkpointName, cursors.NewFilterCursor(wire.AllShards), c)
	})
	c.sim.runFor(500 * time.Millisecond)
	c.process.Call(func() { c.core.Unsubscribe(state) })
	return c.messageEnds
}

func (c *checkpointClient) sendWrite(spans wire.Spans) {
	c.results = nil
	c.process.Call(func() { _ = c.core.WriteCheckpoint(checkpointFilter, checkpointName, spans, nil) })
	c.sim.runFor(100 * time.Millisecond)
}

// mustWrite repeats the write once, as the SDK would.
func (c *checkpointClient) mustWrite(spans wire.Spans) {
	for range 2 {
		if c.sendWrite(spans); len(c.results) == 1 && c.results[0] == nil {
			return
		}
	}
	c.sim.abortf("results of the repeated write = %v, expected a success", c.results)
}

// saveCheckpoint repeats the save, as the SDK does for a connection's first.
func (c *client) saveCheckpoint(state *clientcore.Subscription, cursor *cursors.FilterCursor) {
	for range 2 {
		c.process.Call(func() { _ = c.core.SaveCheckpoint(state, cursor.ListCursors(nil), nil) })
		c.sim.runFor(100 * time.Millisecond)
	}
}

func TestLateCheckpointWriteUndoesNoLaterOne(t *testing.T) {
	testScenario(t, nil, func(s *Simulation) {
		const messageCount = 4
		for range messageCount {
			s.mustPublish(s.clients[0], "trip/1")
		}
		pausedGateway, current := s.getGateway(0), s.addCheckpointClient(s.getGateway(1))
		ends := current.readMessageEnds()
		for _, test := range []struct {
			name          string
			first, late   wire.Spans
			later         []wire.Spans
			expectedCount int
		}{
			{"save after a save", ends[0], ends[1], ends[2:3], 1},
			{"save after a deletion", ends[0], ends[1], []wire.Spans{wire.DeletionCursors}, messageCount},
			{"deletion after a save", ends[0], wire.DeletionCursors, ends[2:3], 1},
			{"first save after a deletion", nil, ends[3], []wire.Spans{ends[3], wire.DeletionCursors}, messageCount},
			{"save after a backward save", ends[0], ends[3], []wire.Spans{ends[3], ends[1]}, 2},
		} {
			earlier := s.addCheckpointClient(pausedGateway)
			// This moves the previous case's cursor back, which a client that is still there may do.
			earlier.mustWrite(test.first)
			if count := len(current.readMessageEnds()); test.first != nil && count != messageCount-1 {
				s.abortf("%s: %d messages follow the first save, expected %d", test.name, count, messageCount-1)
			}
			pausedGateway.process.Pause()
			earlier.sendWrite(test.late)
			for _, later := range test.later {
				current.mustWrite(later)
			}
			pausedGateway.process.Resume()
			s.runFor(2 * time.Second)
			if count := len(current.readMessageEnds()); count != test.expectedCount {
				s.abortf("%s: %d messages follow the checkpoint, expected %d", test.name, count, test.expectedCount)
			}
		}
	})
}

func TestLateRepetitionOfAFirstSaveRestoresNoDeletedCheckpoint(t *testing.T) {
	testScenario(t, nil, func(s *Simulation) {
		s.mustPublish(s.clients[0], "trip/1")
		pausedGateway := s.getGateway(0)
		earlier, current := s.addCheckpointClient(pausedGateway), s.addCheckpointClient(s.getGateway(1))
		end := current.readMessageEnds()[0]
		earlier.sendWrite(end)
		pausedGateway.process.Pause()
		earlier.sendWrite(end)
		current.mustWrite(end)
		current.mustWrite(wire.DeletionCursors)
		pausedGateway.process.Resume()
		s.runFor(2 * time.Second)
		if count := len(current.readMessageEnds()); count != 1 {
			s.abortf("%d messages follow the deleted checkpoint, expected 1", count)
		}
		earlier.mustWrite(end)
		if count := len(current.readMessageEnds()); count != 0 {
			s.abortf("%d messages follow a save that was confirmed after the deletion, expected 0", count)
		}
	})
}

func TestSaveHistoryIsChargedUntilItsConnectionCloses(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount = 16 }, func(s *Simulation) {
		gateway := s.getGateway(0)
		initialBytes := gateway.engine.Gateway.GetMemoryBytes()
		c := s.addCheckpointClient(gateway)
		connectedBytes := gateway.engine.Gateway.GetMemoryBytes()
		c.mustWrite(wire.DeletionCursors)
		if growth := gateway.engine.Gateway.GetMemoryBytes() - connectedBytes; growth <= 0 {
			s.abortf("the versions of a checkpoint are charged %d bytes, expected more than 0", growth)
		}
		c.process.Kill()
		s.runFor(time.Second)
		if finalBytes := gateway.engine.Gateway.GetMemoryBytes(); finalBytes != initialBytes {
			s.abortf("the clients hold %d bytes after the close, expected %d", finalBytes, initialBytes)
		}
	})
}

func TestSimultaneousSavesOfOneCheckpointAllSucceed(t *testing.T) {
	const clientCount, maxAttemptCount = 6, 25
	testScenario(t, func(config *Config) { config.ShardCount = 64 }, func(s *Simulation) {
		var clients []*checkpointClient
		for index := range clientCount {
			clients = append(clients, s.addCheckpointClient(s.getGateway(index%2)))
		}
		for index, c := range clients {
			for shard := range wire.ShardID(s.config.ShardCount) {
				c.repeated = c.repeated.Add(wire.MakeEmptySpan(shard, wire.ShardCursor{Generation: 1, Offset: uint64(index)}))
			}
			c.process.Call(func() { _ = c.core.WriteCheckpoint(checkpointFilter, checkpointName, c.repeated, nil) })
		}
		s.runFor(2 * time.Second)
		for index, c := range clients {
			if !slices.Contains(c.results, nil) || len(c.results) > maxAttemptCount {
				s.abortf("client %d has made %d attempts, expected a success within %d", index, len(c.results), maxAttemptCount)
			}
		}
	})
}

func TestDeletionOfTheConnectionsOwnCheckpointNeedsARepetition(t *testing.T) {
	testScenario(t, nil, func(s *Simulation) {
		s.mustPublish(s.clients[0], "trip/1")
		c := s.addCheckpointClient(s.getGateway(0))
		c.mustWrite(c.readMessageEnds()[0])
		for expectedCount := range 2 {
			c.sendWrite(wire.DeletionCursors)
			if count := len(c.readMessageEnds()); count != expectedCount {
				s.abortf("%d messages follow request %d of the deletion, expected %d", count, expectedCount+1, expectedCount)
			}
		}
	})
}

func makeCheckpointCursors(offset int, shards ...wire.ShardID) (spans wire.Spans) {
	for _, shard := range shards {
		spans = spans.Add(wire.MakeEmptySpan(shard, wire.ShardCursor{Generation: 1, Offset: uint64(offset)}))
	}
	return spans
}

func TestSaveSucceedsAlthoughAnotherInstanceSavesInEachRoundTrip(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount = 2 }, func(s *Simulation) {
		slow, fast := s.addCheckpointClient(s.getGateway(0)), s.addCheckpointClient(s.getGateway(1))
		for offset := range 3 {
			fast.mustWrite(makeCheckpointCursors(offset, 0))
			slow.sendWrite(makeCheckpointCursors(0, 0, 1))
		}
		if !slices.Contains(slow.results, nil) {
			s.abortf("result of the third attempt = %v, expected a success", slow.results)
		}
	})
}

func TestUnrepeatedSavesStoreTheShardsThatNoOtherInstanceHas(t *testing.T) {
	testScenario(t, func(config *Config) { config.ShardCount = 2 }, func(s *Simulation) {
		for range 4 {
			s.mustPublish(s.clients[0], "trip/1")
		}
		c, other := s.addCheckpointClient(s.getGateway(0)), s.addCheckpointClient(s.getGateway(1))
		shared := makeCheckpointCursors(0, 1-wire.HashToShard([]byte("trip/1"), 2))
		for _, end := range c.readMessageEnds() {
			other.mustWrite(shared)
			c.sendWrite(slices.Concat(end, shared))
		}
		if count := len(c.readMessageEnds()); count != 0 {
			s.abortf("%d messages follow the checkpoint, expected 0", count)
		}
	})
}

func TestLateSaveBetweenTwoAttemptsDoesNotSettleThem(t *testing.T) {
	testScenario(t, nil, func(s *Simulation) {
		for range 3 {
			s.mustPublish(s.clients[0], "trip/1")
		}
		pausedGateway := s.getGateway(0)
		earlier, current := s.addCheckpointClient(pausedGateway), s.addCheckpointClient(s.getGateway(1))
		ends := current.readMessageEnds()
		earlier.mustWrite(ends[0])
		pausedGateway.process.Pause()
		earlier.sendWrite(ends[1])
		current.sendWrite(ends[2])
		pausedGateway.process.Resume()
		s.runFor(500 * time.Millisecond)
		countAfterLateSave := len(current.readMessageEnds())
		current.mustWrite(ends[2])
		if count := len(current.readMessageEnds()); countAfterLateSave != 1 || count != 0 {
			s.abortf("%d messages follow the late save and %d the repetition, expected 1 and 0", countAfterLateSave, count)
		}
	})
}
