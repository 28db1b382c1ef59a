package topic

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// unalignedLog is the log of a leader of the previous release, with a follower that starts from snapshots.
type unalignedLog struct {
	t                *testing.T
	leader, follower *Shard
	now              time.Duration
	blockCount       int
}

func (l *unalignedLog) restoreFollower() {
	if err := l.follower.Restore(l.leader.AppendSnapshot(nil)); err != nil {
		l.t.Fatal(err)
	}
}

func (l *unalignedLog) applyCommands(commands ...[]byte) {
	for _, command := range commands {
		l.leader.Apply(l.now, command)
		if l.follower.CanApply(l.now) {
			l.follower.Apply(l.now, command)
		} else {
			l.blockCount++
			l.restoreFollower()
		}
		if !bytes.Equal(l.follower.AppendSnapshot(nil), l.leader.AppendSnapshot(nil)) {
			l.t.Fatalf("the follower has another snapshot after the command %.40x at %s", command, l.now)
		}
	}
}

// runUnalignedLogs calls runRound several times for each seed. applyTraffic applies random commands for a duration.
func runUnalignedLogs(t *testing.T, mayInherit bool, runRound func(l *unalignedLog, applyTraffic func(time.Duration))) {
	for seed := range *determinismSeedCount {
		random := rand.New(rand.NewPCG(seed, 2))
		config := Config{Generation: 2, Retention: determinismRetention, Pool: retention.NewPool(false), Inherits: mayInherit && seed%3 == 0}
		l := &unalignedLog{t: t, leader: New(config), follower: New(config)}
		generator := commandGenerator{random: random, reference: l.leader}
		l.applyCommands(wire.AppendVersionCommand(nil, wire.MinPeerProtocolVersion))
		if config.Inherits {
			l.applyCommands(generator.drawInheritance()...)
		}
		maxInterval := 20 * time.Millisecond << random.IntN(4)
		for range 4 {
			runRound(l, func(duration time.Duration) {
				for endTime := l.now + duration; l.now < endTime; {
					l.now += time.Duration(random.Int64N(int64(maxInterval)))
					l.applyCommands(generator.drawCommand())
				}
			})
		}
		l.leader.Release()
		l.follower.Release()
	}
}

func TestFollowerAppliesOnlyEntriesThatNoHiddenDeadlineAffects(t *testing.T) {
	runUnalignedLogs(t, true, func(l *unalignedLog, applyTraffic func(time.Duration)) {
		for duration := time.Millisecond; duration < 5*time.Second; duration *= 2 {
			l.restoreFollower()
			applyTraffic(duration)
		}
	})
}

func TestDeadlineResetEndsHiddenDeadlinesWithoutABlock(t *testing.T) {
	// Inherited deadlines are no multiples of an interval, so the pins do not cover them (UPG-1d).
	runUnalignedLogs(t, false, func(l *unalignedLog, applyTraffic func(time.Duration)) {
		applyTraffic(2 * time.Second)
		l.restoreFollower()
		l.applyCommands(l.follower.BuildDeadlineReset(1, uint64(l.now), 1)...)
		applyTraffic(recordTickInterval)
		l.blockCount = 0
		applyTraffic(DeadlineResetDuration)
		if l.blockCount > 0 || l.follower.HasHiddenDeadlines() {
			t.Fatalf("blockCount=%d and HasHiddenDeadlines()=%t at %s, expected neither", l.blockCount, l.follower.HasHiddenDeadlines(), l.now)
		}
	})
}

// The previous release applies every entry, and proposes no reset.
func TestFollowerOfThePreviousReleaseEqualsItsLeader(t *testing.T) {
	compareStates := func(hasUpgradedReplica bool) (isEqual bool) {
		config := Config{Generation: 2, Retention: time.Hour, Pool: retention.NewPool(false)}
		l := &unalignedLog{t: t, leader: New(config), follower: New(config)}
		l.applyCommands(wire.AppendVersionCommand(nil, wire.MinPeerProtocolVersion))
		for _, lifetime := range []time.Duration{time.Second, time.Minute} {
			l.applyCommands(wire.PinCommand{Filter: []byte("#"), Lifetime: lifetime}.Append(nil))
		}
		will := wire.RecordCommand{Operation: wire.RecordPut, Key: []byte("k"), TimeToLiveMillis: 1010, WillTopic: []byte("will"), Value: new(wire.Content).Append(nil)}
		l.applyCommands(will.Append(nil))
		if hasUpgradedReplica {
			l.applyCommands(l.leader.BuildDeadlineReset(1, 1, 1)...)
		}
		l.restoreFollower()
		l.leader.Apply(1020*time.Millisecond, wire.TickCommand)
		l.follower.Apply(1020*time.Millisecond, wire.TickCommand)
		return l.leader.GetEndOffset() == l.follower.GetEndOffset()
	}
	if !compareStates(true) {
		t.Fatal("the replicas differ after the reset of an upgraded replica")
	}
	knownbug.Expect(t, "UPG-1c", !compareStates(false), "only the leader has published the will")
}

// newInheritingLog returns a log whose follower has just been restored, and whose will is due at 510 ms. If hasStaleDeadline
// is set, the leader has a deadline at 520 ms, from an inherited message that was replaced.
func newInheritingLog(t *testing.T, hasStaleDeadline bool) *unalignedLog {
	buildRetained := func(counter uint64, headers wire.Headers) []byte {
		header, content := wire.PublishHeader{Counter: counter, Flags: wire.PublishRetain}, wire.Content{Headers: headers, Payload: []byte("x")}
		return (&wire.PublishCommand{PublishHeader: header, Topic: []byte("location"), Content: content.Append(nil)}).Append(nil)
	}
	config, versionCommand := Config{Generation: 1, Retention: time.Hour, Pool: retention.NewPool(false)}, wire.AppendVersionCommand(nil, wire.MinPeerProtocolVersion)
	earlier := New(config)
	earlier.Apply(0, versionCommand)
	if hasStaleDeadline {
		earlier.Apply(0, buildRetained(1, wire.Headers{}.Add(wire.MessageExpiryHeader, "1")))
	}
	earlier.Apply(480*time.Millisecond, wire.TickCommand)
	part, _ := earlier.BuildInheritance(0, 1<<20)
	config.Generation, config.Inherits = 2, true
	l := &unalignedLog{t: t, leader: New(config), follower: New(config)}
	will := wire.RecordCommand{Operation: wire.RecordPut, Key: []byte("k"), TimeToLiveMillis: 510, WillTopic: []byte("will"), Value: new(wire.Content).Append(nil)}
	l.applyCommands(versionCommand, part.Append(nil), buildRetained(2, nil), will.Append(nil))
	l.restoreFollower()
	l.applyCommands(l.follower.BuildDeadlineReset(1, 1, 1)...)
	l.now = 500 * time.Millisecond
	l.applyCommands(wire.TickCommand)
	return l
}

func TestInheritingShardIsNotBlockedAfterAnAlignedTick(t *testing.T) {
	l := newInheritingLog(t, false)
	l.now = 530 * time.Millisecond
	if l.applyCommands(wire.TickCommand); l.blockCount > 0 {
		t.Fatal("the follower needs another snapshot")
	}
}

func TestStaleInheritedDeadlineDuringTheResetChangesNothing(t *testing.T) {
	l := newInheritingLog(t, true)
	l.leader.Apply(530*time.Millisecond, wire.TickCommand)
	isApplied := l.follower.CanApply(530 * time.Millisecond)
	l.follower.Apply(530*time.Millisecond, wire.TickCommand)
	knownbug.Expect(t, "UPG-1d", isApplied && l.leader.GetEndOffset() != l.follower.GetEndOffset(), "only the leader has published the will")
}

// A full broker, or a full quota of retained messages, refuses the last command of each reset.
func TestRepeatedResetsPreventBlocksWithoutTheirRetainedMessage(t *testing.T) {
	// Inherited deadlines are no multiples of an interval, so the pins do not cover them (UPG-1d).
	runUnalignedLogs(t, false, func(l *unalignedLog, applyTraffic func(time.Duration)) {
		applyTraffic(time.Second)
		l.restoreFollower()
		applyTraffic(recordTickInterval)
		l.blockCount = 0
		for range 2 {
			l.applyCommands(l.follower.BuildDeadlineReset(1, 1, 1)[:DeadlineResetDuration/coarseExpiryInterval]...)
			applyTraffic(2 * time.Second)
		}
		if l.blockCount > 0 {
			t.Fatalf("blockCount = %d at %s, expected 0", l.blockCount, l.now)
		}
	})
}
