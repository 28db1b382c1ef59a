package topic

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/clustertime"
	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

var determinismSeedCount = flag.Uint64("determinism-seeds", 24, "number of seeds of TestRestoredReplicasApplyIdentically")

const (
	determinismStepCount = 1200
	determinismRetention = 20 * time.Second
)

var (
	determinismTopics  = []string{"a", "a/1", "a/2", "a/1/x", "b/1", "b/2", "c"}
	determinismFilters = []string{"#", "a/#", "a/+", "+/1", "b/#", "a/1", "+", "+/#"}
)

// commandGenerator draws commands of every kind. It reads reference, so that conditional writes can succeed.
type commandGenerator struct {
	random        *rand.Rand
	reference     *Shard
	counter       uint64
	policyVersion uint64
}

func (g *commandGenerator) drawText(values []string) []byte {
	return []byte(values[g.random.IntN(len(values))])
}

func (g *commandGenerator) drawContent() []byte {
	payload := make([]byte, g.random.IntN(1<<g.random.IntN(14)))
	for index := range payload {
		payload[index] = byte(index / 7 % 3)
	}
	content := wire.Content{UnixMicro: 1, Publisher: g.drawText([]string{"", "p", "q"}), Payload: payload}
	if g.random.IntN(2) == 0 {
		content.Headers = content.Headers.Add(wire.MessageExpiryHeader, strconv.Itoa(1+g.random.IntN(12)))
	}
	return content.Append(nil)
}

func (g *commandGenerator) drawRecordCommand() []byte {
	operations := []wire.RecordOperation{
		wire.RecordPut, wire.RecordPut, wire.RecordPut, wire.RecordSwap, wire.RecordRenew, wire.RecordDelete, wire.RecordGet,
		wire.RecordGetOrStart, wire.RecordGetOrStart, wire.RecordEvictLease, wire.RecordGetWithAge, wire.RecordGetOrFence, wire.RecordDeleteFenced,
	}
	command := wire.RecordCommand{Operation: operations[g.random.IntN(len(operations))], Request: g.random.Uint64N(50)}
	command.Key = g.drawText([]string{"will/1", "will/2", "will/3", "will/4", wire.GroupLeasePrefix + "g", wire.GroupLeasePrefix + "h"})
	command.TimeToLiveMillis = g.random.Uint64N(1 << (7 + g.random.IntN(6)))
	if g.random.IntN(5) > 0 {
		command.Expected = g.reference.getRecordVersion(g.reference.records.byKey[string(command.Key)])
	} else if g.random.IntN(2) == 0 {
		command.Expected = g.reference.makeFence(g.random.Uint64N(g.reference.records.lastVersion + 1))
	}
	if g.random.IntN(2) == 0 {
		command.Filter = g.drawText(determinismFilters)
	}
	const leaseCursorOffset = 24
	command.Value = wire.AppendPosition(make([]byte, leaseCursorOffset), g.reference.getStreamEnd().ConvertToPosition())
	if bytes.HasPrefix(command.Key, []byte("will/")) {
		command.WillTopic, command.Value = g.drawText(determinismTopics), g.drawContent()
		command.WillFlags = wire.PublishRetain * wire.PublishFlags(g.random.IntN(2))
		if g.random.IntN(2) == 0 {
			fence := wire.WillFence{Producer: g.random.Uint64N(3), Counter: g.counter + 1, Session: g.random.Uint64N(3)}
			command.WillFlags, command.Value = command.WillFlags|wire.WillFenced, fence.Append(command.Value)
		}
	}
	if g.random.IntN(2) == 0 {
		command.Hold = wire.Hold{Node: wire.NodeID(1 + g.random.IntN(2)), Serial: 1 + g.random.Uint64N(6)}
	}
	return command.Append(nil)
}

func (g *commandGenerator) drawHoldCommand() []byte {
	if g.random.IntN(3) == 0 {
		return wire.RecordBatch(nil).Add(encodedCommand(g.drawRecordCommand())).
			Add(encodedCommand(g.drawRecordCommand()))
	}
	list := wire.HoldList{
		Kind: wire.CommandHolderLost + wire.CommandKind(g.random.IntN(2)), Node: wire.NodeID(1 + g.random.IntN(2)),
		LastSerial: g.random.Uint64N(7),
	}
	for serial := range uint64(7) {
		if g.random.IntN(4) > 0 {
			list.Serials = append(list.Serials, serial)
		}
	}
	return list.Append(nil)
}

func (g *commandGenerator) drawDeadLetterCommand() []byte {
	groupID := strings.Repeat(string(g.drawText([]string{"a", "b"})), wire.GroupIDBytes)
	if g.random.IntN(4) == 0 {
		lease := wire.RecordCommand{
			Operation: wire.RecordPut, Key: []byte(wire.GroupLeasePrefix + groupID), TimeToLiveMillis: g.random.Uint64N(20_000),
		}
		return lease.Append(nil)
	}
	command := wire.DeadLetterCommand{
		Request: g.random.Uint64N(500), End: g.reference.getStreamEnd(), GroupID: groupID, Bound: wire.MaxDeadLetterID,
		Letter: wire.DeadLetter{
			Group: wire.DeadLetterGroup{ID: groupID}, Topic: string(g.drawText(determinismTopics)),
			Position: wire.Position{Sequence: g.random.Uint64N(5)}, Content: g.drawContent(),
		},
	}
	if g.random.IntN(3) == 0 {
		command.Operation = wire.DeadLetterOperation(g.random.IntN(int(wire.DeadLetterSettle) + 1))
		for sequence := range uint64(5) {
			digest := wire.ComputeMessageDigest([]byte(command.Letter.Topic), wire.Position{Sequence: sequence})
			command.Digests = wire.AppendUint64(command.Digests, digest)
		}
	}
	return command.Append(nil)
}

func (g *commandGenerator) drawGroupCommand() []byte {
	command := wire.GroupCommand{
		Operation: wire.GroupOperation(g.random.IntN(int(wire.GroupEvict) + 1)),
		GroupID:   strings.Repeat(string(g.drawText([]string{"a", "b"})), wire.GroupIDBytes),
		Worker:    g.random.Uint64N(3), Attachment: g.random.Uint64N(3), Sequence: g.random.Uint64N(100),
		Timeout: time.Duration(g.random.Uint64N(3000)) * time.Millisecond, Shards: []wire.ShardReport{{}},
		Calls:   []wire.GroupCall{{Key: wire.TopicKey(g.random.Uint64N(3))}},
		Results: []wire.CallResult{{Digests: g.drawContent()}},
		Fence:   wire.Position{Epoch: uint64(g.reference.GetGeneration()), Sequence: g.random.Uint64N(100)},
	}
	return command.Append(nil)
}

// drawBlockingReport returns a report that blocks a topic, or one of the commands that must precede it.
func (g *commandGenerator) drawBlockingReport() []byte {
	g.counter++
	command := wire.GroupCommand{
		Operation: wire.GroupJoin, GroupID: strings.Repeat("c", wire.GroupIDBytes), Worker: 1, Attachment: 1,
		Sequence: g.counter, Timeout: time.Minute, Shards: []wire.ShardReport{{}},
	}
	groups := &g.reference.groups
	if !groups.Contains(command.GroupID) {
		command.Operation = wire.GroupCreate
		command.Fence = wire.Position{Epoch: uint64(g.reference.GetGeneration()), Sequence: groups.GetRevision()}
	}
	report, end := &command.Shards[0], g.reference.getStreamEnd()
	report.Token, report.Cursor = g.random.Uint64N(groups.GetRevision()+1), end
	report.Topics = report.Topics.Add(&wire.BlockedTopic{Key: wire.TopicKey(g.counter), LastEnd: end, Failure: []byte{1}})
	return command.Append(nil)
}

// drawSessionCommand writes a record that is no will. Its value, with any QoS 2 receipts, is opaque to a shard.
func (g *commandGenerator) drawSessionCommand() []byte {
	command := wire.RecordCommand{
		Operation: wire.RecordPut, Key: fmt.Append(nil, "mqtt/", g.random.IntN(8)), Owner: g.drawText([]string{"", "p"}),
		Value: g.drawContent(), WillFlags: wire.RecordMarksExpiry, TimeToLiveMillis: g.random.Uint64N(20_000),
	}
	return command.Append(nil)
}

func (g *commandGenerator) drawCheckpointCommand() []byte {
	change := wire.CheckpointChange{Mode: wire.CheckpointMode(g.random.IntN(int(wire.CheckpointDelete) + 1))}
	change.Generation, change.Cursors = g.reference.GetGeneration(), []wire.RevisedCursor{{
		Span:     wire.MakeCursorSpan(wire.ShardID(g.random.IntN(3)), g.reference.getStreamEnd(), 0),
		Revision: g.reference.getCheckpointRevision() - g.random.Uint64N(2),
	}}
	command := wire.RecordCommand{
		Operation: wire.RecordChangeCheckpoint, Key: fmt.Append(nil, wire.CheckpointRecordPrefix, g.random.IntN(3)),
		Value: change.Append(nil), TimeToLiveMillis: g.random.Uint64N(200_000),
	}
	return command.Append(nil)
}

func (g *commandGenerator) drawPolicy() []byte {
	g.policyVersion++
	policy := wire.RetentionPolicy{Version: g.policyVersion}
	for _, index := range g.random.Perm(len(determinismFilters))[:g.random.IntN(3)] {
		lifetime := wire.MinRuleRetention + time.Duration(g.random.IntN(8))*time.Second
		policy.Rules = append(policy.Rules, wire.RetentionRule{
			Filter: determinismFilters[index], Retention: lifetime, IsMQTTLatestOnly: lifetime%(2*time.Second) == 0,
		})
	}
	return policy.Append(nil)
}

func (g *commandGenerator) drawPublish() []byte {
	g.counter++
	header := wire.PublishHeader{Counter: g.counter, LowestCounter: g.counter - g.random.Uint64N(min(g.counter, 60))}
	if g.random.IntN(10) == 0 {
		header.Counter = header.LowestCounter
	}
	if g.random.IntN(3) == 0 {
		header.Flags = wire.PublishRetain
	}
	command := wire.PublishCommand{Producer: g.random.Uint64N(3), PublishHeader: header, Topic: g.drawText(determinismTopics), Content: g.drawContent()}
	if header.Flags == wire.PublishRetain && g.counter%3 == 0 {
		command.ExpectedRetained = wire.AbsentRetained
		if g.counter%2 == 0 {
			command.ExpectedRetained = g.reference.findLiveRetained(command.Topic).Position
		}
	}
	if g.counter%4 == 0 {
		command.RememberedSeconds = uint32(g.counter % 400)
		command.Fence = wire.ConnectionFence{Producer: g.counter % 5, FirstCounter: header.LowestCounter, LastCounter: g.counter}
	}
	return command.Append(nil)
}

func (g *commandGenerator) drawPinCommand() []byte {
	pin := wire.PinCommand{Filter: g.drawText(determinismFilters)}
	pin.Lifetime = time.Duration(1+g.random.IntN(20)) * time.Second
	if g.random.IntN(4) == 0 {
		return pin.Append(nil)
	}
	command := wire.PinFiltersCommand(nil).Add(wire.FilterPin{
		Key: uint64(filter.ComputePinKey(pin.Filter)), Lifetime: pin.Lifetime, Principal: fmt.Append(nil, g.random.IntN(3)),
	})
	command.SetLimit(g.random.IntN(4))
	return command
}

func (g *commandGenerator) drawCommand() []byte {
	switch draw := g.random.IntN(200); {
	case draw < 50:
		return g.drawRecordCommand()
	case draw < 58:
		return g.drawPinCommand()
	case draw < 59:
		return (&wire.PurgeCommand{Filter: g.drawText(determinismFilters)}).Append(nil)
	case draw < 61:
		return g.drawPolicy()
	case draw < 63:
		return wire.AppendSetQuotaCommand(nil, 30_000*g.random.Int64N(2))
	case draw < 66:
		return wire.AppendTouchCommand(nil, g.drawText(determinismTopics))
	case draw < 68:
		return wire.AppendChargedTouchCommand(nil, []byte("p"), g.drawText(determinismTopics))
	case draw < 80:
		before := g.reference.getStreamEnd()
		before.Offset = g.random.Uint64N(before.Offset + 1)
		command := wire.ListRetainedCommand{Filter: g.drawText(determinismFilters), Before: before}
		command.IsInHashOrder = before.Offset%2 == 0
		return command.Append(nil)
	case draw < 83:
		return (&wire.RecordCommand{Operation: wire.RecordGetRetained, Key: g.drawText(determinismTopics)}).Append(nil)
	case draw < 85:
		return (&wire.RecordCommand{Operation: wire.RecordListRetained, Key: g.drawText(determinismFilters)}).Append(nil)
	case draw < 86:
		return wire.FindPastEndCommand{Age: time.Second}.Append(nil)
	case draw < 87:
		return wire.AppendWallClockCommand(nil, 1e15+g.random.Int64N(1e9),
			clustertime.Time{Epoch: 1, Elapsed: time.Duration(g.random.Int64N(1e12))})
	case draw < 88:
		return wire.AppendComparisonCommand(nil, wire.StateDigest{})
	case draw < 92:
		return wire.TickCommand
	case draw < 104:
		return g.drawDeadLetterCommand()
	case draw < 110:
		return g.drawGroupCommand()
	case draw < 122:
		return g.drawHoldCommand()
	case draw < 126:
		return g.drawBlockingReport()
	case draw < 130:
		return g.drawSessionCommand()
	case draw < 134:
		return g.drawCheckpointCommand()
	}
	return g.drawPublish()
}

// drawInheritance returns the commands with which a generation inherits from a random earlier one.
func (g *commandGenerator) drawInheritance() (commands [][]byte) {
	earlier := New(Config{Generation: 1, Retention: determinismRetention, Pool: g.reference.config.Pool})
	defer earlier.Release()
	earlier.Apply(0, wire.AppendVersionCommand(nil, wire.PeerProtocolVersion))
	for step := range 200 {
		earlier.Apply(time.Duration(step)*time.Millisecond, g.drawCommand())
	}
	for part, entry := (wire.InheritCommand{}), 0; !part.IsLast; {
		part, entry = earlier.BuildInheritance(entry, 200)
		commands = append(commands, part.Append(nil))
	}
	return append(commands, []byte{byte(wire.CommandStartArchives)})
}

// The replicas of a replicaComparison.
const (
	neverRestoredIndex = iota
	neverBackfilledIndex
	slowlyBackfilledIndex
	completeIndex
	comparedReplicaCount
)

// replicaComparison applies one log to replicas that differ in everything local.
type replicaComparison struct {
	t      *testing.T
	random *rand.Rand
	shards [comparedReplicaCount]*Shard
	now    time.Duration
	// snapshot is that of the replica that is never restored.
	snapshot []byte
}

func (c *replicaComparison) applyCommand(logTime time.Duration, command []byte) {
	reference := c.shards[neverRestoredIndex]
	expectedStatus, expectedPosition, expectedValue := reference.Apply(logTime, command)
	expectedValue, c.snapshot = bytes.Clone(expectedValue), reference.AppendSnapshot(nil)
	for index := neverRestoredIndex + 1; index < comparedReplicaCount; index++ {
		shard := c.shards[index]
		status, position, value := shard.Apply(logTime, command)
		if !bytes.Equal(shard.AppendSnapshot(nil), c.snapshot) {
			c.t.Fatalf("replica %d has another snapshot after the command %.40x at %s", index, command, logTime)
		}
		if shard.ComputeDigest() != reference.ComputeDigest() {
			c.t.Fatalf("replica %d has another digest after the command %.40x at %s", index, command, logTime)
		}
		// The caller repeats a read that is answered "busy".
		isExempt := status == wire.StatusBusy && shard.CountMissingBytes() > 0
		if !isExempt && (status != expectedStatus || position != expectedPosition || !bytes.Equal(value, expectedValue)) {
			c.t.Fatalf("replica %d answers the command %.40x at %s with %v, %v and %d bytes, expected %v, %v and %d bytes",
				index, command, logTime, status, position, len(value), expectedStatus, expectedPosition, len(expectedValue))
		}
	}
}

func (c *replicaComparison) copyMissingRange(target *Shard) {
	source := c.shards[c.random.IntN(comparedReplicaCount)]
	offset, length := source.FindHeldRange(target.FindMissingRange(target.GetEndOffset()))
	if length == 0 {
		return
	}
	partBytes := 1 + c.random.Int64N(min(length, 20_000))
	offset += uint64(length - partBytes)
	data, _ := source.AppendRaw(nil, offset, int(partBytes))
	zeroBytesBefore, zeroBytesAfter := source.CountAdjoiningZeros(offset, partBytes)
	target.WriteRaw(offset, data, zeroBytesBefore, zeroBytesAfter)
}

// changeLocalState restores, backfills and erases at random.
func (c *replicaComparison) changeLocalState(index int, erasureInterval int) {
	shard := c.shards[index]
	if index != neverRestoredIndex && c.random.IntN(30*index) == 0 {
		if c.random.IntN(2) == 0 {
			shard.Release()
		}
		missingBytes, endOffset := shard.CountMissingBytes(), shard.GetEndOffset()
		if err := shard.Restore(c.snapshot); err != nil {
			c.t.Fatal(err)
		}
		if endOffset > 0 && shard.CountMissingBytes() != missingBytes {
			c.t.Fatalf("replica %d lacks %d bytes after a snapshot of its own state, expected %d", index, shard.CountMissingBytes(), missingBytes)
		}
	}
	if index == slowlyBackfilledIndex {
		c.copyMissingRange(shard)
	}
	for index == completeIndex && shard.CountMissingBytes() > 0 {
		c.copyMissingRange(shard)
	}
	if c.random.IntN(erasureInterval) == 0 {
		shard.ContinueErasure(1 + c.random.IntN(20_000))
	}
}

func encodeReads(shard *Shard) (encoded []byte) {
	for _, name := range determinismTopics {
		result := shard.Read([]byte(name), wire.Position{}, 1<<30, false, nil)
		encoded = append(fmt.Append(encoded, result.Status, result.Gap, result.Cursor, result.Head), bytes.Join(result.Contents, nil)...)
	}
	result := shard.Scan(shard.GetStartOffset(), 1<<30, false, func(message *Message) {
		if message.Content != nil {
			encoded = append(fmt.Append(encoded, message.Offset, message.Position), message.Content...)
		}
	})
	return fmt.Append(encoded, result)
}

func compareReplicas(t *testing.T, seed uint64) {
	c := replicaComparison{t: t, random: rand.New(rand.NewPCG(seed, 1))}
	// The seed selects a new generation, an inheriting one, or one that is upgraded in the last third.
	inherits, isUpgrading := seed%3 == 1, seed%3 == 2
	for index := range c.shards {
		c.shards[index] = New(Config{Generation: 2, Retention: determinismRetention, Pool: retention.NewPool(false), Inherits: inherits, Recreated: inherits})
		defer c.shards[index].Release()
	}
	generator := commandGenerator{random: c.random, reference: c.shards[neverRestoredIndex]}
	scripted := map[int][]byte{0: wire.AppendVersionCommand(nil, wire.PeerProtocolVersion)}
	if isUpgrading {
		scripted[0], scripted[determinismStepCount*2/3] = wire.AppendVersionCommand(nil, wire.MinPeerProtocolVersion), scripted[0]
	}
	if inherits {
		for index, command := range generator.drawInheritance() {
			scripted[1+index] = command
		}
	}
	maxInterval := 20 * time.Millisecond << c.random.IntN(5)
	for step := range determinismStepCount {
		interval := time.Duration(c.random.Int64N(int64(maxInterval)))
		if c.random.IntN(700) == 0 {
			interval += time.Duration(c.random.IntN(200)) * time.Second
		}
		command, isScripted := scripted[step]
		if !isScripted {
			command = generator.drawCommand()
		}
		c.now += interval
		c.applyCommand(c.now, command)
		for index, shard := range c.shards {
			c.changeLocalState(index, 1+40*((index+int(seed/3))%comparedReplicaCount))
			if step%50 == 0 && shard.CountMissingBytes() == 0 && !bytes.Equal(encodeReads(shard), encodeReads(c.shards[neverRestoredIndex])) {
				t.Fatalf("the complete replica %d serves other messages at step %d", index, step)
			}
		}
	}
}

// TestRestoredReplicasApplyIdentically restores replicas from snapshots at random entries, and compares their states,
// results and messages with those of a replica that has applied every entry.
func TestRestoredReplicasApplyIdentically(t *testing.T) {
	for seed := range *determinismSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			compareReplicas(t, seed)
		})
	}
}

// encodedCommand is a wire.Command that has been encoded already.
type encodedCommand []byte

func (c encodedCommand) Append(buffer []byte) []byte { return append(buffer, c...) }
