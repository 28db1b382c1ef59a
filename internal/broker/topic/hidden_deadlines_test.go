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

// runUnalignedLogs calls runRound several times for each seed. Its second argument applies random commands for a duration.
func runUnalignedLogs(t *testing.T, runRound func(l *unalignedLog, applyTraffic func(time.Duration))) {
	for seed := range *determinismSeedCount {
		random := rand.New(rand.NewPCG(seed, 2))
		config := Config{Generation: 2, Retention: determinismRetention, Pool: retention.NewPool(false), Inherits: seed%3 == 0}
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
	runUnalignedLogs(t, func(l *unalignedLog, applyTraffic func(time.Duration)) {
		for duration := time.Millisecond; duration < 5*time.Second; duration *= 2 {
			l.restoreFollower()
			applyTraffic(duration)
		}
	})
}

func TestDeadlineResetEndsHiddenDeadlinesWithoutABlock(t *testing.T) {
	runUnalignedLogs(t, func(l *unalignedLog, applyTraffic func(time.Duration)) {
		if l.leader.config.Inherits {
			return // Its deadlines are no multiples of an interval, so the pins do not cover them.
		}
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
