package broker

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// These tests fill each frame that has a variable size with the largest state that the limits permit. A name is
// repeated for each message, so the worst case is often the smallest messages on the longest topic.

var (
	longestTopic    = strings.Repeat("t", wire.MaxTopicBytes)
	smallestContent = new(wire.Content).Append(nil)
	largestContent  = (&wire.Content{
		Payload: make([]byte, wire.MaxClientBodyBytes-len(smallestContent)),
	}).Append(nil)
)

func checkFrameFits(t *testing.T, frame link.Frame) {
	t.Helper()
	if encoded := frame.Append(nil); wire.Type(encoded[0]) == wire.TypeOversized {
		t.Fatalf("a %T exceeds the limit of %d bytes", frame, wire.MaxPeerBodyBytes)
	}
}

// applyAndCheckResult expects an acknowledgment whose frame fits, and returns its position and its value.
func (s purgedShard) applyAndCheckResult(t *testing.T, command wire.Command) (wire.Position, []byte) {
	t.Helper()
	encoded := command.Append(nil)
	if _, err := checkProposal(&wire.Propose{Command: encoded}); err != nil {
		t.Fatal(err)
	}
	status, position, value := s.Apply(0, encoded)
	if status != wire.StatusAcknowledged {
		t.Fatalf("a %T has the status %q, expected an acknowledgment", command, status)
	}
	checkFrameFits(t, &wire.RelayedResult{Result: wire.Result{Value: value}})
	return position, value
}

func (s purgedShard) publishContent(t *testing.T, name string, flags wire.PublishFlags, content []byte) {
	command := wire.PublishCommand{Topic: []byte(name), Content: content}
	command.Counter, command.Flags = s.GetEndOffset()+1, flags
	s.applyAndCheckResult(t, &command)
}

func TestScanOfTheSmallestMessagesOnTheLongestTopicFitsAFrame(t *testing.T) {
	const messageCount = 20_000
	state := newPurgedShard()
	for range messageCount {
		state.publishContent(t, longestTopic, 0, smallestContent)
	}
	// A group reads one topic up to an end, and every other reader the whole shard.
	for _, rangeBytes := range []uint64{0, maxScanStepBytes} {
		request, scannedCount := scanRequest{Scan: wire.Scan{Filter: []byte("#")}}, 0
		for cursor := (wire.ShardCursor{Generation: 1}); cursor.Offset < state.GetEndOffset(); {
			request.Topic.End = wire.ShardCursor{Generation: 1, Offset: cursor.Offset + rangeBytes}
			result := new(Broker).scanState(state.Shard, cursor, &request)
			checkFrameFits(t, &result)
			cursor, scannedCount = result.Range.GetEnd(), scannedCount+bytes.Count(result.Messages, []byte(longestTopic))
		}
		if scannedCount != messageCount {
			t.Errorf("the scans with rangeBytes=%d have %d messages, expected %d", rangeBytes, scannedCount, messageCount)
		}
	}
}

func TestPagesOfTheLargestAndTheSmallestMessagesFitAFrame(t *testing.T) {
	for _, content := range [][]byte{largestContent, append(bytes.Clone(smallestContent), 'x')} {
		state := newPurgedShard()
		for index := range 8 {
			name := fmt.Sprint(index)
			state.publishContent(t, name, wire.PublishRetain, content)
			for range max(2, 200_000/len(content)) {
				state.publishContent(t, name, 0, content)
			}
			read := state.Read([]byte(name), wire.Position{}, maxFetchBytes, false, nil)
			var result wire.FetchResult
			for _, fetched := range read.Contents {
				result.Messages = wire.AppendBytes32(result.Messages, fetched)
			}
			checkFrameFits(t, &result)
		}
		end := wire.ShardCursor{Generation: 1, Offset: state.GetEndOffset()}
		for _, command := range []wire.Command{
			wire.ListRetainedCommand{Filter: []byte("#"), Before: end, IncludesSuccessors: true},
			wire.ListRetainedCommand{Filter: []byte("#"), Before: end, IsInHashOrder: true},
			wire.GetRetainedCommand{Topic: []byte("0")},
		} {
			if _, value := state.applyAndCheckResult(t, command); len(value) < len(content) {
				t.Errorf("the result of %+v has %d bytes, expected a message", command, len(value))
			}
		}
	}
}

func TestLargestRecordFitsACommandAndAResult(t *testing.T) {
	state, key := newPurgedShard(), make([]byte, wire.MaxRecordKeyBytes)
	state.applyAndCheckResult(t, &wire.RecordCommand{
		Operation: wire.RecordPut, Key: key, Value: largestContent, WillTopic: []byte(longestTopic),
		Owner: make([]byte, wire.MaxRecordOwnerBytes),
	})
	if _, value := state.applyAndCheckResult(t, &wire.RecordCommand{Key: key}); !bytes.Equal(value, largestContent) {
		t.Errorf("the record has %d bytes, expected %d", len(value), len(largestContent))
	}
}

// A heartbeat can have the report of a shard with 4,096 interrupted topics, a result of that size, and all calls.
func TestLargestHeartbeatAndItsUpdateFitTheirFrames(t *testing.T) {
	const shardCount, topicCount, failureBytes = 16_384, 4096, 170
	state, id := newPurgedShard(), strings.Repeat("a", wire.GroupIDBytes)
	_, fence, _ := state.Apply(0, (&wire.GroupCommand{Operation: wire.GroupInspect, GroupID: id}).Append(nil))
	creation := wire.GroupCommand{Operation: wire.GroupCreate, GroupID: id, Fence: fence, Filter: longestTopic}
	for shard := range wire.ShardID(shardCount) {
		creation.Shards = append(creation.Shards, wire.ShardReport{Shard: shard})
	}
	state.applyAndCheckResult(t, &creation)
	heartbeat := wire.GroupCommand{
		Operation: wire.GroupJoin, GroupID: id, Worker: 1, Attachment: 1, Sequence: 1, Timeout: time.Minute,
	}
	_, value := state.applyAndCheckResult(t, &heartbeat)
	grant := wire.DecodeGroupUpdate(value).Grants[0]

	var topics wire.BlockedTopics
	for index := range wire.TopicKey(topicCount) {
		topics = topics.Add(&wire.BlockedTopic{Key: 2*index + 1, Failure: make([]byte, failureBytes)})
	}
	for index := range wire.TopicKey(wire.MaxGroupCallCount) {
		heartbeat.Calls = append(heartbeat.Calls, wire.GroupCall{Shard: grant.Shard, Key: 2*index + 1})
	}
	heartbeat.Operation, heartbeat.Sequence, heartbeat.Flags = wire.GroupHeartbeat, 2, wire.GroupHasCalls
	heartbeat.Shards = []wire.ShardReport{{
		Shard: grant.Shard, Token: grant.Token, ShardProgress: wire.ShardProgress{Topics: topics},
	}}
	heartbeat.Results = []wire.CallResult{{Shard: grant.Shard, Topics: topics}}
	if _, value = state.applyAndCheckResult(t, &heartbeat); len(value) < 2*len(topics) {
		t.Errorf("the update has %d bytes, expected the report and the result of %d bytes each", len(value), len(topics))
	}
}

func TestLargestCommandIsReplicated(t *testing.T) {
	f := newFixture(t, 1, Config{})
	command := append([]byte{byte(wire.CommandGroup)}, make([]byte, maxCommandBytes-1)...)
	f.send(f.gateway, 1, &wire.Propose{Generation: 1, Cookie: 1 << 20, Command: command})
	if status := f.publish("trip", 1); status != wire.StatusAcknowledged || f.results[1<<20] != wire.StatusInvalid {
		t.Fatalf("the command and a publish have the statuses %q and %q, expected both to be applied",
			f.results[1<<20], status)
	}
}
