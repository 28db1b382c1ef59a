package topic_test

import (
	"crypto/sha256"
	"fmt"
	"hash"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// TestShardEqualsThePreviousReleaseUntilItIsUpgraded compares digests of everything that a replica
// computes. The expected ones come from this file, run unchanged in a checkout of the previous release
// (commit 9bf675b9). A failure means that a mixed group would diverge: make the change depend on
// Shard.GetVersion, and never take the digests from this build.
func TestShardEqualsThePreviousReleaseUntilItIsUpgraded(t *testing.T) {
	for _, test := range []struct {
		name                               string
		config                             topic.Config
		run                                func(*transcript)
		expectedResults, expectedSnapshots string
	}{
		{
			"short window", topic.Config{Generation: 7, Retention: 2 * time.Second},
			(*transcript).runRandomCommands, "73621a61335c6f50", "94dd8d2b7fb87009",
		},
		{
			"long window", topic.Config{Generation: 8, Retention: 10 * time.Minute},
			(*transcript).runRandomCommands, "68afc11a50de199b", "0828a4bea2c3506d",
		},
		{
			"re-created", topic.Config{Generation: 9, Retention: time.Minute, Recreated: true},
			(*transcript).runRandomCommands, "a406b89746f0cf11", "e50018fc63d76033",
		},
		{
			"consumer groups", topic.Config{Generation: 11, Retention: time.Minute},
			(*transcript).runGroupCommands, "df6a1ef2b2cc2eb0", "5f6702699b0f6f1e",
		},
		{
			"limits", topic.Config{Generation: 10, Retention: time.Minute},
			(*transcript).runIntoLimits, "b7e81cfc8869b83f", "41655c0f1d0e3c68",
		},
	} {
		t.Run(test.name, func(t *testing.T) {
			tr := &transcript{t: t, random: rand.New(rand.NewPCG(uint64(test.config.Generation), 0)), results: sha256.New(), snapshots: sha256.New()}
			test.config.Pool, test.config.Observer = retention.NewPool(false), tr
			tr.shard = topic.New(test.config)
			// Each generation starts with a leader's tick, which a snapshot can follow, and then this command.
			tr.apply(wire.TickCommand)
			tr.cycleSnapshot()
			tr.apply(wire.AppendVersionCommand(nil, 6))
			test.run(tr)
			results, snapshots := fmt.Sprintf("%.8x", tr.results.Sum(nil)), fmt.Sprintf("%.8x", tr.snapshots.Sum(nil))
			if results != test.expectedResults || snapshots != test.expectedSnapshots {
				t.Errorf("digests of results and snapshots are %q, %q, expected %q, %q", results, snapshots, test.expectedResults, test.expectedSnapshots)
			}
		})
	}
}

// transcript drives a shard and hashes its answers.
type transcript struct {
	t                  *testing.T
	random             *rand.Rand
	shard              *topic.Shard
	now                time.Duration
	results, snapshots hash.Hash
	counter            uint64
	// versions holds recent results of record commands, so that conditional writes can succeed.
	versions [12]recordVersion
}

func (tr *transcript) HandleMessage(message *topic.Message) {
	fmt.Fprintln(tr.results, message.Position.Epoch, message.Position.Sequence, message.Offset, message.EndOffset)
	tr.results.Write(message.Topic)
	tr.results.Write(message.Content)
}

func (tr *transcript) HandleTopicExpiry(uint32) {}

// recordVersion is assignable to wire.RecordCommand.Expected in both releases.
type recordVersion = struct{ Epoch, Sequence uint64 }

func (tr *transcript) apply(command []byte) (wire.Status, wire.Position) {
	status, position, value := tr.shard.Apply(tr.now, command)
	fmt.Fprintln(tr.results, uint8(status), position.Epoch, position.Sequence, int64(tr.shard.NextDeadline()), tr.shard.StartOffset())
	fmt.Fprintln(tr.results, tr.shard.ComputeDigest())
	tr.results.Write(value)
	tr.shard.ForgetStop() // A malformed command can have the kind wire.CommandStop.
	return status, position
}

// cycleSnapshot continues from the restored state, so that the digests cover the reader too.
func (tr *transcript) cycleSnapshot() {
	snapshot := tr.shard.AppendSnapshot(nil)
	tr.snapshots.Write(snapshot)
	if err := tr.shard.Restore(snapshot); err != nil {
		tr.t.Fatal(err)
	}
}

func drawValue[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func (tr *transcript) drawTopic() []byte {
	return fmt.Appendf(nil, "%s/%d", drawValue(tr.random, "trip", "trip", "trip", "city/7", "city/7", "city/7", "$hivelane", "c1/\u0085"), tr.random.IntN(6))
}

func (tr *transcript) drawFilter() string {
	return drawValue(tr.random, "#", "trip/+", "city/#", "+/3", "trip/1", "city/7/2", "#/invalid")
}

func (tr *transcript) drawContent(flags wire.PublishFlags) []byte {
	content := wire.Content{
		UnixMicro: 1.7e15 + tr.now.Microseconds(), Flags: flags, Publisher: []byte(drawValue(tr.random, "", "alice", "bob")),
		Payload: make([]byte, drawValue(tr.random, 0, 1, 40, 3000)),
	}
	if tr.random.IntN(2) == 0 {
		content.Headers = content.Headers.Add("$message_expiry", strconv.Itoa(drawValue(tr.random, 0, 1, 30, 3600)))
	}
	if tr.random.IntN(8) == 0 {
		content.Headers = content.Headers.Add(drawValue(tr.random, "$origin", "note"), "line\nfeed")
	}
	return content.Append(nil)
}

func (tr *transcript) drawPublish() []byte {
	tr.counter++
	command := wire.PublishCommand{Producer: tr.random.Uint64N(4), Topic: tr.drawTopic()}
	command.Counter = tr.counter - min(tr.counter, drawValue[uint64](tr.random, 0, 0, 0, 3, 50))
	command.PreviousCounter = drawValue(tr.random, 0, 0, 0, command.Counter/2, command.Counter-1)
	command.LowestCounter = drawValue(tr.random, 0, command.Counter/2, command.Counter)
	command.RetryAgeMillis = drawValue[uint32](tr.random, 0, 0, 0, 5, 60_000, 145_000, 400_000)
	command.Flags = wire.PublishFlags(drawValue(tr.random, 0, 0, 1, 1, 2, 3, tr.random.IntN(256)))
	command.Content = tr.drawContent(command.Flags)
	return command.Append(nil)
}

func (tr *transcript) applyRandomRecord() {
	keyIndex := tr.random.IntN(len(tr.versions))
	command := wire.RecordCommand{
		// The previous release has 16 operations, and must stay the only meaning of the others.
		Operation: wire.RecordOperation(drawValue(tr.random, 1, 2, tr.random.IntN(8), tr.random.IntN(16),
			tr.random.IntN(16), tr.random.IntN(256))),
		Request:          tr.random.Uint64N(20),
		Expected:         drawValue(tr.random, recordVersion{}, tr.versions[keyIndex], tr.versions[keyIndex]),
		TimeToLiveMillis: drawValue[uint64](tr.random, 0, 50, 3000, 600_000, 1<<50),
		Key:              fmt.Appendf(nil, "%s/%d", []string{"mqtt/session", "mqtt/will", "checkpoint"}[keyIndex%3], keyIndex),
		Owner:            []byte([]string{"", "mqtt/alice"}[keyIndex%2]), MaxOwnedCount: drawValue[uint32](tr.random, 0, 0, 3),
		Value: tr.drawContent(0),
	}
	switch {
	case command.Operation == wire.RecordGetRetained:
		command.Key = tr.drawTopic()
	case command.Operation == wire.RecordListRetained || command.Operation >= wire.RecordListRetainedBefore:
		command.Key, command.Value = []byte(tr.drawFilter()), drawValue(tr.random, nil, tr.drawTopic())
	case tr.random.IntN(3) == 0:
		command.WillTopic, command.WillFlags = tr.drawTopic(), wire.PublishFlags(drawValue(tr.random, 0, 1, 3, tr.random.IntN(256)))
	}
	if tr.random.IntN(8) == 0 {
		command.Filter = []byte(tr.drawFilter())
	}
	_, tr.versions[keyIndex] = tr.apply(command.Append(nil))
}

func (tr *transcript) readRandomTopic() {
	result := tr.shard.Read(tr.drawTopic(), wire.Position{}, 4<<10, false, nil)
	fmt.Fprintln(tr.results, uint8(result.Status), uint8(result.Gap), result.Cursor.Epoch, result.Cursor.Sequence, result.Head.Sequence)
	tr.results.Write(slices.Concat(result.Contents...))
}

func (tr *transcript) applyRandomRemoval(step int) {
	if tr.random.IntN(2) == 0 {
		tr.apply((&wire.PurgeCommand{FirstSlot: drawValue[uint32](tr.random, 0, 0, 3), Filter: []byte(tr.drawFilter())}).Append(nil))
		return
	}
	policy := wire.RetentionPolicy{Version: uint64(drawValue(tr.random, step, step, step/2))}
	for range tr.random.IntN(4) {
		lifetime := drawValue(tr.random, wire.MinRuleRetention, 7*time.Second, 30*time.Second)
		policy.Rules = append(policy.Rules, wire.RetentionRule{Filter: tr.drawFilter(), Retention: lifetime})
	}
	tr.apply(policy.Append(nil))
}

// readErasedStream covers the bytes that a backfill copies to another replica.
func (tr *transcript) readErasedStream() {
	eraseAll(tr.shard)
	raw, _ := tr.shard.AppendRaw(nil, tr.shard.StartOffset(), int(tr.shard.RetainedBytes()))
	tr.results.Write(raw)
	fmt.Fprintln(tr.results, tr.shard.CountPurges())
}

func (tr *transcript) runRandomCommands() {
	// The kinds from firstMalformedKind on also get the body of a publish. The previous release has 14 kinds.
	const stepCount, firstMalformedKind = 20_000, 7
	for step := range stepCount {
		tr.now += drawValue(tr.random, 0, time.Millisecond, 30*time.Millisecond, 400*time.Millisecond)
		switch choice := tr.random.IntN(100); {
		case step%2500 == 2499:
			tr.now += drawValue(tr.random, time.Minute, 20*time.Minute, 400*24*time.Hour)
		case step%100 == 50:
			tr.applyRandomRemoval(step)
		case step%100 == 70:
			tr.apply(wire.AppendUint64([]byte{byte(wire.CommandSetWallClock)}, uint64(1.7e15+tr.now.Microseconds())))
		case step%100 == 90:
			tr.readErasedStream()
		case choice < 45:
			tr.apply(tr.drawPublish())
		case choice < 75:
			tr.applyRandomRecord()
		case choice < 77:
			tr.apply(wire.AppendChargedTouchCommand(nil, []byte("alice"), tr.drawTopic()))
		case choice < 80:
			tr.apply(wire.AppendTouchCommand(nil, drawValue(tr.random, nil, tr.drawTopic(), tr.drawTopic())))
		case choice < 85:
			tr.apply(wire.TickCommand)
		case choice < 86:
			tr.apply(wire.AppendSetQuotaCommand(nil, drawValue[int64](tr.random, 0, 0, 20_000)))
		case choice < 89:
			command := tr.drawPublish()
			tr.apply(command[:tr.random.IntN(len(command))])
		case choice < 93:
			command := tr.drawPublish()
			command[0] = byte(firstMalformedKind + tr.random.IntN(drawValue(tr.random, 7, 256-firstMalformedKind)))
			tr.apply(command[:drawValue(tr.random, 1, 9, len(command))])
		case choice < 99:
			tr.readRandomTopic()
		default:
			tr.cycleSnapshot()
		}
	}
}

func (tr *transcript) drawDeadLetterCommand(groupID string) []byte {
	// The previous release has 6 operations.
	command := wire.DeadLetterCommand{
		Operation: wire.DeadLetterOperation(drawValue(tr.random, 0, 0, tr.random.IntN(6))),
		Request:   tr.random.Uint64N(5000), HasCoordinator: true, GroupID: groupID, Bound: wire.MaxDeadLetterID,
		Letter: wire.DeadLetter{
			Group: wire.DeadLetterGroup{ID: groupID}, Topic: string(tr.drawTopic()),
			Position: wire.Position{Sequence: tr.random.Uint64N(5)}, Content: tr.drawContent(0),
		},
	}
	return command.Append(nil)
}

func (tr *transcript) drawGroupCommand(groupID string, step uint64) []byte {
	// The previous release has 11 operations and 4 flags.
	command := wire.GroupCommand{
		Operation: wire.GroupOperation(drawValue(tr.random, 1, 2, tr.random.IntN(11))), GroupID: groupID,
		Flags: wire.GroupFlags(drawValue(tr.random, 0, 2, tr.random.IntN(16))), Worker: tr.random.Uint64N(3),
		Attachment: 1 + tr.random.Uint64N(2), Sequence: step, Shards: []wire.ShardReport{{}, {Shard: 1}},
		Timeout: time.Duration(tr.random.Uint64N(3000)) * time.Millisecond,
		Calls:   []wire.GroupCall{{Key: wire.TopicKey(tr.random.Uint64N(3))}},
		Fence:   wire.Position{Epoch: uint64(tr.shard.GetGeneration()), Sequence: step},
	}
	for index := range command.Shards {
		report := &command.Shards[index]
		report.Token, report.Cursor.Offset = tr.shard.GetGroups().GetRevision()-tr.random.Uint64N(6), step
		report.ResultRevision, report.IsReleased = report.Token, tr.random.IntN(4) == 0
	}
	if tr.random.IntN(4) == 0 {
		command.Results = []wire.CallResult{{Topics: wire.BlockedTopics(nil).Add(&wire.BlockedTopic{Key: 1})}}
	}
	return command.Append(nil)
}

// runGroupCommands covers the coordinator and the dead letters.
func (tr *transcript) runGroupCommands() {
	for step := range uint64(10_000) {
		tr.now += drawValue(tr.random, 0, time.Millisecond, 30*time.Millisecond, 400*time.Millisecond)
		groupID := fmt.Sprintf("%0*d", wire.GroupIDBytes, tr.random.IntN(3))
		switch choice := tr.random.IntN(100); {
		case step%2500 == 2499:
			tr.now += drawValue(tr.random, time.Hour, 8*24*time.Hour)
		case choice < 60:
			tr.apply(tr.drawGroupCommand(groupID, step))
		case choice < 98:
			tr.apply(tr.drawDeadLetterCommand(groupID))
		default:
			tr.cycleSnapshot()
		}
	}
}

// runIntoLimits fills the shard with retained messages and records, by owner and in total, and lets them expire.
func (tr *transcript) runIntoLimits() {
	for _, valueBytes := range []int{200_000, 1} {
		for _, owner := range []string{"alice", "bob", ""} {
			content := (&wire.Content{Publisher: []byte(owner), Headers: wire.Headers{}.Add("$message_expiry", "1"), Payload: make([]byte, valueBytes)}).Append(nil)
			for status := wire.StatusAcknowledged; status == wire.StatusAcknowledged; {
				tr.counter++
				header := wire.PublishHeader{Counter: tr.counter, LowestCounter: tr.counter, Flags: wire.PublishRetain}
				status, _ = tr.apply((&wire.PublishCommand{PublishHeader: header, Topic: fmt.Appendf(nil, "price/%08d", tr.counter), Content: content}).Append(nil))
			}
			for status := wire.StatusAcknowledged; status == wire.StatusAcknowledged; {
				tr.counter++
				key := fmt.Appendf(nil, "mqtt/session/%08d", tr.counter)
				status, _ = tr.apply((&wire.RecordCommand{Operation: wire.RecordPut, Key: key, Owner: []byte(owner), TimeToLiveMillis: 1000, Value: content}).Append(nil))
			}
		}
		for tr.now += time.Hour; tr.shard.NextDeadline() <= tr.now; {
			tr.apply(wire.TickCommand)
		}
		tr.cycleSnapshot()
	}
}
