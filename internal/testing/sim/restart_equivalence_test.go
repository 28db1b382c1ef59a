package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/sdk/producer"
	cursors "github.com/hivelane/hivelane/internal/sdk/subscription"
	"github.com/hivelane/hivelane/internal/wire"
)

var equivalenceSeedCount = flag.Uint64("equivalence-seeds", scaleDown[uint64](12),
	"number of seeds of TestEveryReadIsEqualWithAndWithoutShutdowns; -run selects one to replay")

// A history has phases, between which everything expires. No message and no topic record is near its expiry at a read,
// since a shutdown takes a few seconds of log time: a phase has at most two short waits, and little else takes time.
const (
	equivalenceRetention = 100 * time.Second
	shortWaitDuration    = equivalenceRetention * 11 / 20
	longWaitDuration     = 3 * equivalenceRetention
	ruleRetention        = shortWaitDuration * 3 / 4
	readDuration         = time.Second
)

const connectedTopic, connectedFilterName = "state/c", "a connected filter"

var (
	equivalenceTopics  = []string{"state/a/1", "state/a/2", "state/b/1", "state/b/2", "state/c"}
	equivalenceFilters = []string{"state/#", "state/a/#", "state/b/1"}
)

// restartHistory is one run of a seeded history.
type restartHistory struct {
	*Simulation
	// plan draws the same steps in both runs, unlike the simulation's generator.
	plan         *rand.Rand
	hasShutdowns bool
	// hasPurges needs a cluster of one shard.
	hasPurges, hasRule bool
	// positions has those of each topic's messages.
	positions    map[string][]wire.Position
	messageCount int
	// filterCursors has the cursor of each filter after its last read.
	filterCursors map[string]*cursors.FilterCursor
	// lines describes the steps and what each read has received.
	lines []string
	// connectedReads last for the whole history.
	connectedReads []namedRead
}

func configureRestartHistory(config *Config) {
	configureSaves(broker.SaveState)(config)
	config.ShardCount, config.Retention, config.ClientCount = 1+int(config.Seed%2), equivalenceRetention, 1
}

func (s *Simulation) newRestartHistory(hasShutdowns bool) *restartHistory {
	return &restartHistory{
		Simulation: s, plan: rand.New(rand.NewPCG(s.config.Seed, 0)), hasShutdowns: hasShutdowns,
		positions: make(map[string][]wire.Position), filterCursors: make(map[string]*cursors.FilterCursor),
	}
}

func (h *restartHistory) drawTopic() string { return chooseOne(h.plan, equivalenceTopics...) }

func (h *restartHistory) publish(topic string, flags wire.PublishFlags) {
	h.messageCount++
	request := producer.Request{Topic: []byte(topic), Flags: flags, Payload: fmt.Append(nil, "m", h.messageCount)}
	h.positions[topic] = append(h.positions[topic], h.publishFromNewClient(&request))
	h.lines = append(h.lines, fmt.Sprintf("publish %s to %s with flags %d", request.Payload, topic, flags))
}

func (h *restartHistory) restart() {
	if h.lines = append(h.lines, "shutdown"); h.hasShutdowns {
		h.saveCluster(false)
		h.stopAllNodes(true)
		h.startAllNodes(100 * time.Millisecond)
		h.waitUntilRepaired()
	}
	h.publishUntilAcknowledged(h.clients[0], "probe")
}

// waitForConnectedReads lets those reads return from a shutdown. A purge would otherwise remove messages that they have
// received only in the run without one.
func (h *restartHistory) waitForConnectedReads(topic string) {
	isBehind := func(read namedRead) bool {
		readsTopic := read.name == connectedFilterName+" of " || topic == connectedTopic
		return readsTopic && len(read.transcript.byTopic[topic]) < len(h.positions[topic])
	}
	hasCaughtUp := func() bool { return !slices.ContainsFunc(h.connectedReads, isBehind) }
	if !hasCaughtUp() && !h.pollUntil(5*time.Second, hasCaughtUp) {
		h.abortf("a connected read lacks messages of %s after 5 s", topic)
	}
}

func (h *restartHistory) purge(topic string) {
	h.waitForConnectedReads(topic)
	h.lines = append(h.lines, "purge "+topic)
	h.purgeFilter(topic)
	h.runFor(readDuration / 4)
}

func (h *restartHistory) wait(duration time.Duration) {
	h.lines = append(h.lines, fmt.Sprint("wait ", duration))
	h.runFor(duration)
}

// namedRead is a read that is in progress. finish may be nil.
type namedRead struct {
	name       string
	transcript *transcript
	finish     func()
	kill       func()
}

func (h *restartHistory) startRead(name, topic string, open func(r *sdkReader) error) namedRead {
	r := h.startSDKReader(topic, open)
	return namedRead{name: name + " of " + topic, transcript: &r.transcript, kill: r.process.Kill}
}

func (h *restartHistory) startTopicReads(topic string) (reads []namedRead) {
	var after wire.Position
	index := h.plan.IntN(len(h.positions[topic]) + 1)
	add := func(name string, open func(r *sdkReader) error) {
		reads = append(reads, h.startRead(name, topic, open))
	}
	// A subscription creates a record, so the reads without one go first.
	add("the retained message", func(r *sdkReader) error { _, err := r.core.ReadRetained(topic, r); return err })
	add("the history", func(r *sdkReader) error { return r.readHistory(wire.Position{}) })
	h.runFor(readDuration / 10)
	if index > 0 {
		after = h.positions[topic][index-1]
		add(fmt.Sprint("the history after message ", index), func(r *sdkReader) error { return r.readHistory(after) })
		add(fmt.Sprint("a resume after message ", index), func(r *sdkReader) error {
			return r.subscribeToTopic(wire.StartAfter, after)
		})
	}
	add("the earliest", func(r *sdkReader) error { return r.subscribeToTopic(wire.StartEarliest, wire.Position{}) })
	add("the latest", func(r *sdkReader) error {
		defer func() { r.state.RequestLatestOnly() }()
		return r.subscribeToTopic(wire.StartLatest, wire.Position{})
	})
	return reads
}

func (h *restartHistory) startFilterReads(pattern string) (reads []namedRead) {
	add := func(name string, open func(r *sdkReader) error, finish func(r *sdkReader) error) {
		r := h.startSDKReader("", open)
		read := namedRead{name: name + " of " + pattern, transcript: &r.transcript, kill: r.process.Kill}
		if finish != nil {
			read.finish = func() { r.call(func() error { return finish(r) }) }
		}
		reads = append(reads, read)
	}
	subscribe := func(start wire.Start, checkpoint string, cursor *cursors.FilterCursor) func(r *sdkReader) error {
		return func(r *sdkReader) error { return r.subscribeToFilter(pattern, start, checkpoint, cursor) }
	}
	add("the earliest", subscribe(wire.StartEarliest, "", nil), nil)
	add("the state", subscribe(wire.StartRetained, "", nil), nil)
	add("a resume", subscribe(wire.StartEarliest, "", h.filterCursors[pattern]), func(r *sdkReader) error {
		h.filterCursors[pattern] = r.cursor
		return nil
	})
	for _, name := range []string{"old", fmt.Sprint("new-", len(h.lines))} {
		add("the checkpoint "+name, subscribe(wire.StartEarliest, name, nil), (*sdkReader).storeCheckpoint)
		add("the group "+name, func(r *sdkReader) error { return r.joinGroup(pattern, name) }, func(r *sdkReader) error {
			r.core.LeaveGroup(r.state, false)
			return nil
		})
	}
	session := h.startSessionReader(pattern)
	return append(reads, namedRead{"the session of " + pattern, &session.transcript, session.disconnect, func() {}})
}

func (h *restartHistory) finishReads(reads []namedRead) {
	h.runFor(readDuration)
	for _, read := range reads {
		if h.hasPurges || h.hasRule {
			read.transcript.mergeRemovalNotices()
		}
		h.lines = append(h.lines, fmt.Sprintf("    %s: %s", read.name, read.transcript))
		if read.finish != nil {
			read.finish()
		}
	}
	h.runFor(readDuration / 4)
	for _, read := range reads {
		read.kill()
	}
}

func (h *restartHistory) runPhase() {
	var shortWaitCount, restartCount, readCount int
	for range 14 {
		switch step := h.plan.IntN(10); {
		case step < 1 && shortWaitCount < 2:
			shortWaitCount++
			h.wait(shortWaitDuration)
		case step < 3 && restartCount < 2:
			restartCount++
			h.restart()
		case step < 5 && readCount < 3:
			readCount++
			reads := h.startTopicReads(h.drawTopic())
			h.finishReads(append(reads, h.startFilterReads(chooseOne(h.plan, equivalenceFilters...))...))
		case step == 5 && h.hasPurges:
			h.purge(h.drawTopic())
		default:
			h.publish(h.drawTopic(), chooseOne(h.plan, 0, 0, wire.PublishRetain))
		}
	}
}

func runRestartHistory(t *testing.T, seed uint64, hasShutdowns bool) (lines []string) {
	config := NewDefaultConfig(seed)
	configureRestartHistory(&config)
	_, err := runScenario(config, nil, func(s *Simulation) {
		s.waitUntilRepaired()
		h := s.newRestartHistory(hasShutdowns)
		if h.hasPurges, h.hasRule = seed%4 == 0, seed%8 > 4; h.hasRule {
			rule := wire.RetentionRule{Filter: "state/+/1", Retention: ruleRetention}
			change, err := s.catalog.state.SetRetention(rule, 0)
			if err != nil {
				s.abortf("set the retention rule: %v", err)
			}
			s.catalog.commit(change)
		}
		h.connectedReads = []namedRead{
			h.startRead("a connected topic", connectedTopic, func(r *sdkReader) error {
				return r.subscribeToTopic(wire.StartNext, wire.Position{})
			}),
			h.startRead(connectedFilterName, "", func(r *sdkReader) error {
				return r.subscribeToFilter("state/#", wire.StartRetained, "", nil)
			}),
		}
		s.runFor(readDuration)
		for phase := range 3 {
			if phase > 0 {
				h.wait(longWaitDuration)
			}
			h.runPhase()
		}
		s.runFor(10 * time.Second)
		h.finishReads(h.connectedReads)
		lines = h.lines
	})
	if err != nil {
		t.Fatalf("the run with hasShutdowns=%t has failed: %v", hasShutdowns, err)
	}
	return lines
}

func TestEveryReadIsEqualWithAndWithoutShutdowns(t *testing.T) {
	t.Parallel()
	for seed := range *equivalenceSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			expected, actual := runRestartHistory(t, seed, false), runRestartHistory(t, seed, true)
			for index := range expected {
				if actual[index] != expected[index] {
					t.Fatalf("after\n%s\nthe read with shutdowns is\n%s\nand expected is\n%s",
						strings.Join(expected[:index], "\n"), actual[index], expected[index])
				}
			}
		})
	}
}

// findRead returns what the latest read whose name starts with prefix has received.
func (h *restartHistory) findRead(prefix string) (received string) {
	for _, line := range slices.Backward(h.lines) {
		if name, received, _ := strings.Cut(strings.TrimSpace(line), ": "); strings.HasPrefix(name, prefix) {
			return received
		}
	}
	return ""
}

func (h *restartHistory) expectRead(prefix, expected string) {
	if received := h.findRead(prefix); received != expected {
		h.abortf("%s has received %q, expected %q", prefix, received, expected)
	}
}

func TestNewConsumerAfterAShutdownGetsEveryMessageAndNoNotice(t *testing.T) {
	testScenario(t, configureRestartHistory, func(s *Simulation) {
		h := s.newRestartHistory(true)
		h.publish("state/c", 0)
		h.restart()
		h.finishReads(h.startFilterReads("state/#"))
		for _, prefix := range []string{"the group new", "the checkpoint new", "the earliest"} {
			h.expectRead(prefix, "map[state/c:[m1]] with the notices []")
		}
	})
}

func TestMessageThatExpiredBeforeAShutdownIsNoLoss(t *testing.T) {
	testScenario(t, configureRestartHistory, func(s *Simulation) {
		h := s.newRestartHistory(true)
		h.finishReads(h.startFilterReads("state/#"))
		h.publish("state/c", 0)
		h.restart()
		h.publish("state/c", 0)
		h.wait(longWaitDuration)
		h.restart()
		h.finishReads(h.startFilterReads("state/#"))
		h.expectRead("the earliest", "map[] with the notices []")
		for _, prefix := range []string{"a resume", "the group old", "the checkpoint old", "the session"} {
			h.expectRead(prefix, "map[] with the notices [expired]")
		}
	})
}

func TestOfflineConsumersHaveMissedNothingAfterThreeWindowsAndTwoShutdowns(t *testing.T) {
	patterns := []string{"state/a/#", "state/b/1"}
	testScenario(t, configureRestartHistory, func(s *Simulation) {
		h := s.newRestartHistory(true)
		for _, topic := range []string{"state/a/1", "state/b/1"} {
			h.publish(topic, wire.PublishRetain)
		}
		for _, pattern := range patterns {
			h.finishReads(h.startFilterReads(pattern))
		}
		for range 2 {
			h.publish("state/c", 0)
			h.wait(equivalenceRetention / 2)
			h.restart()
			h.wait(equivalenceRetention)
		}
		h.wait(equivalenceRetention)
		for _, pattern := range patterns {
			h.finishReads(h.startFilterReads(pattern))
			for _, prefix := range []string{"the group old", "the checkpoint old", "the session"} {
				h.expectRead(prefix, "map[] with the notices []")
			}
		}
	})
}

func TestNewCheckpointAfterAShutdownAndAPurge(t *testing.T) {
	testScenario(t, configureSaves(broker.SaveState), func(s *Simulation) {
		h := s.newRestartHistory(true)
		h.publish("state/c", 0)
		h.restart()
		h.publish("state/a/1", 0)
		h.purge("state/a/1")
		h.finishReads(h.startFilterReads("state/#"))
		h.expectRead("the checkpoint new", "map[state/c:[m1]] with the notices [no_checkpoint]")
	})
}
