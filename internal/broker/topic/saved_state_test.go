package topic

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/wire"
)

var savedSeedCount = flag.Uint64("saved-seeds", 60, "number of seeds of TestHeirOfAFileEqualsTheHeirOfItsReplica")

const (
	savedGenerationCount = 4
	maxSavedStepCount    = 600
)

// savedKinds are the first words of describeInheritedState, each of which some seed must save.
var savedKinds = []string{
	"retained", "session", "will", "hold", "checkpoint", "mark", "group", "blocked", "letter", "producer",
}

// describeInheritedState lists what an heir must have. It shares no code with the encoding of an inheritance.
func describeInheritedState(s *Shard) (lines []string) {
	addLine := func(fields ...any) { lines = append(lines, fmt.Sprintln(fields...)) }
	for _, message := range s.retained.messages {
		var content wire.Content
		_ = content.Decode(message.Content) // The generator's contents are valid.
		addLine("retained", string(message.Topic), message.Position, shiftExpiry(message.expiresAt, -s.now), content.Payload)
	}
	for key, record := range s.records.byKey {
		kind, lifetime := "session", shiftExpiry(record.expiresAt, -s.now)
		if len(record.willTopic) > 0 {
			kind, lifetime = "will", max(lifetime, minInheritedWillLease)
		} else if strings.HasPrefix(key, wire.CheckpointRecordPrefix) {
			kind = "checkpoint"
		}
		addLine(kind, key, record.owner, lifetime, record.request, record.willTopic, record.willFlags, record.value)
		if record.hold.Node != 0 {
			addLine("hold", key, record.hold.Hold, record.hold.timeToLive, s.records.findHeld(record.hold.Hold) == record)
		}
	}
	for _, mark := range s.expiryMarks {
		addLine("mark", mark)
	}
	for index := range s.deadLetters.CountLetters() {
		addLine("letter", *s.deadLetters.GetLetter(index))
	}
	for _, letter := range "abc" {
		for shard, progress := range s.groups.ListProgress(strings.Repeat(string(letter), wire.GroupIDBytes)) {
			addLine("group", letter, shard, progress)
			for blocked := range progress.Topics.All {
				addLine("blocked", letter, blocked)
			}
		}
	}
	for slot := s.producers.used.FindNext(0); slot >= 0; slot = s.producers.used.FindNext(slot + 1) {
		record := s.producers.get(slot)
		addLine("producer", record.key, s.makeAcceptedPosition(record.latest.creation, record.latest.lastSequence))
	}
	slices.Sort(lines)
	return lines
}

// savedLineage has a shard that inherits from files, and a twin that inherits from memory. Both get the same log.
type savedLineage struct {
	t           *testing.T
	generator   commandGenerator
	shard, twin *Shard
}

func (l *savedLineage) newShard(config Config) *Shard {
	config.Retention, config.Pool = determinismRetention, retention.NewPool(false)
	shard := New(config)
	l.t.Cleanup(shard.Release)
	return shard
}

func (l *savedLineage) applyCommand(logTime time.Duration, command []byte) {
	expectedStatus, expectedPosition, expectedValue := l.twin.Apply(logTime, command)
	status, position, value := l.shard.Apply(logTime, command)
	if status != expectedStatus || position != expectedPosition || !bytes.Equal(value, expectedValue) {
		l.t.Fatalf("generation %d answers the command %.40x with %v, %v and %.200x, expected %v, %v and %.200x",
			l.shard.GetGeneration(), command, status, position, value, expectedStatus, expectedPosition, expectedValue)
	}
}

// reload returns what a broker's next process reads of source.
func (l *savedLineage) reload(source *Shard, isSnapshot bool) *Shard {
	config := Config{Generation: source.GetGeneration(), Recreated: source.IsRecreated(), Inherits: !isSnapshot}
	loaded := l.newShard(config)
	var err error
	if isSnapshot {
		err = loaded.Restore(source.AppendSnapshot(nil))
	} else {
		var entries []byte
		for _, part := range l.listParts(source) {
			entries = append(entries, part.Entries...)
		}
		err = loaded.LoadInheritance(source.GetVersion(), entries)
	}
	if err != nil {
		l.t.Fatalf("load generation %d with isSnapshot=%t: %v", source.GetGeneration(), isSnapshot, err)
	}
	return loaded
}

func (l *savedLineage) listParts(source *Shard) (parts []wire.InheritCommand) {
	for part, entry := (wire.InheritCommand{}), 0; !part.IsLast; parts = append(parts, part) {
		part, entry = source.BuildInheritance(entry, 1+l.generator.random.IntN(2000))
	}
	return parts
}

func (l *savedLineage) newHeir(source *Shard) *Shard {
	config := Config{Generation: source.GetGeneration() + 1, Recreated: true, Inherits: true}
	if source.IsStopped() {
		config.StoppedGeneration = source.GetGeneration()
	}
	// An heir numbers the records in the order of the source's heap. Any order is valid, and a load changes it.
	slices.SortFunc(source.records.queue, func(a, b *keyedRecord) int { return strings.Compare(a.key, b.key) })
	for index, record := range source.records.queue {
		record.queueIndex = index
	}
	heir := l.newShard(config)
	heir.Apply(0, wire.AppendVersionCommand(nil, wire.PeerProtocolVersion))
	for _, part := range l.listParts(source) {
		if status, _, _ := heir.Apply(0, part.Append(nil)); status != wire.StatusAcknowledged {
			l.t.Fatalf("a part for generation %d has the status %v, expected an acknowledgment", config.Generation, status)
		}
	}
	sort.Sort(heir.records.queue)
	return heir
}

// runGeneration ends it by a shutdown or a power cut, and returns what the next one has inherited.
func (l *savedLineage) runGeneration() (inherited []string) {
	random, now := l.generator.random, time.Duration(0)
	l.generator.reference = l.twin
	maxInterval := 20 * time.Millisecond << random.IntN(6)
	// Every third generation ends before its first command.
	for range random.IntN(maxSavedStepCount*3/2) - maxSavedStepCount/2 {
		now += time.Duration(random.Int64N(int64(maxInterval)))
		l.applyCommand(now, l.generator.drawCommand())
	}
	isStopped := random.IntN(4) == 0
	if isStopped {
		l.applyCommand(now, []byte{byte(wire.CommandStop)})
		l.reload(l.shard, false) // A periodic save of a stopped state must load too.
	}
	// A loaded state may get a recorded purge, and be saved again before it has an heir.
	loaded := l.shard
	for range 1 + random.IntN(3) {
		loaded = l.reload(loaded, isStopped || random.IntN(4) == 0)
		if random.IntN(4) == 0 {
			pattern := l.generator.drawText(determinismFilters)
			loaded.PurgeArchive(pattern)
			l.twin.PurgeArchive(pattern)
		}
	}
	expected := describeInheritedState(l.twin)
	l.shard, l.twin = l.newHeir(loaded), l.newHeir(l.twin)
	if inherited = describeInheritedState(l.shard); !slices.Equal(inherited, expected) {
		l.t.Fatalf("generation %d has inherited\n%.150q\nexpected\n%.150q", l.shard.GetGeneration(), inherited, expected)
	}
	if !bytes.Equal(l.shard.AppendSnapshot(nil), l.twin.AppendSnapshot(nil)) {
		l.t.Fatalf("generation %d has another snapshot than its twin", l.shard.GetGeneration())
	}
	return inherited
}

// TestHeirOfAFileEqualsTheHeirOfItsReplica saves and loads random states as a broker does. The next generation must
// have all that is inherited, and answer each command like one that has inherited from a running replica.
func TestHeirOfAFileEqualsTheHeirOfItsReplica(t *testing.T) {
	missingKinds := slices.Clone(savedKinds)
	for seed := range *savedSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			l := savedLineage{t: t, generator: commandGenerator{random: rand.New(rand.NewPCG(seed, 2))}}
			l.shard, l.twin = l.newShard(Config{Generation: 1}), l.newShard(Config{Generation: 1})
			l.applyCommand(0, wire.AppendVersionCommand(nil, wire.PeerProtocolVersion))
			for range savedGenerationCount {
				for _, line := range l.runGeneration() {
					missingKinds = slices.DeleteFunc(missingKinds, func(kind string) bool { return strings.HasPrefix(line, kind) })
				}
			}
		})
	}
	if len(missingKinds) > 0 {
		t.Errorf("no seed has saved %v, expected every kind of state", missingKinds)
	}
}
