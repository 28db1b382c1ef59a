package broker

import (
	"bytes"
	"cmp"
	"flag"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/retention"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

var scanSeedCount = flag.Uint64("scan-seed-count", 200, "number of random histories of a shard and its reader")

var (
	historyGroupID = strings.Repeat("0", wire.GroupIDBytes)
	historyFilters = []string{"#", "a/+", "+/1", "a/1", "a/2", "b/#", "a/1/#", "c/#"}
	historyTopics  = []string{
		"a/1", "a/2", "a/1/1", "b", "b/1", "b/2",
		string(wire.FormatRedeliveryTopic(historyGroupID, []byte("a/1"))),
		string(wire.FormatRedeliveryTopic(strings.Repeat("1", wire.GroupIDBytes), []byte("a/1"))),
	}
)

// gapHistory is a shard, and a consumer group that scans it.
type gapHistory struct {
	t      *testing.T
	random *rand.Rand
	pool   *retention.Pool
	broker *Broker
	state  *topic.Shard
	// replica has the same log, and is restored from snapshots and backfilled at random times.
	replica *topic.Shard
	now     time.Duration
	counter uint64
	request wire.Scan
	// unread has the matches from request.Cursor on.
	unread          []unreadMatch
	lastMatchOffset uint64
}

type unreadMatch struct {
	topic     []byte
	position  wire.Position
	endOffset uint64
	// isCovered means that a notice has followed the message's removal.
	isCovered bool
}

// The test compares each scan with the reads of single topics, which share none of its logic for notices.
func TestGapNoticesMatchRandomRemovals(t *testing.T) {
	pool := retention.NewPool(false)
	for seed := range *scanSeedCount {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			h := &gapHistory{t: t, pool: pool, random: rand.New(rand.NewPCG(seed, 0)), broker: &Broker{cluster: wire.Cluster{ShardCount: 1}}}
			h.state, h.replica = h.createShard(), h.createShard()
			h.request = wire.Scan{Cursor: wire.ShardCursor{Generation: 1}, Filter: h.drawText(historyFilters), GroupID: []byte(historyGroupID)}
			h.applyCommand(wire.AppendVersionCommand(nil, wire.PeerProtocolVersion))
			lease := wire.RecordCommand{Operation: wire.RecordPut, Key: []byte(wire.GroupLeasePrefix + historyGroupID), Filter: h.request.Filter}
			h.applyCommand(lease.Append(nil))
			for range 500 {
				h.takeRandomStep()
			}
		})
	}
}

func (h *gapHistory) createShard() *topic.Shard {
	state := topic.New(topic.Config{Generation: 1, Retention: 20 * time.Second, Pool: h.pool})
	h.t.Cleanup(state.Release)
	return state
}

func (h *gapHistory) drawText(choices []string) []byte {
	return []byte(choices[h.random.IntN(len(choices))])
}

// drawPayload sometimes makes a message so large that a scan skips it and then reads single messages.
func (h *gapHistory) drawPayload() []byte {
	if h.random.IntN(20) == 0 {
		return bytes.Repeat([]byte{'x'}, worthwhileSkipBytes)
	}
	return []byte("payload")
}

func (h *gapHistory) applyCommand(command []byte) wire.Position {
	h.replica.Apply(h.now, command)
	status, position, _ := h.state.Apply(h.now, command)
	if status != wire.StatusAcknowledged {
		h.t.Fatalf("status of command %x = %s, expected an acknowledgment", command, status)
	}
	return position
}

func (h *gapHistory) takeRandomStep() {
	h.counter++
	switch choice := h.random.IntN(100); {
	case choice < 43:
		h.publishMessage(h.drawText(historyTopics))
	case choice < 45:
		h.restoreReplica()
	case choice < 50:
		h.backfillReplica()
	case choice < 54:
		h.applyCommand((&wire.PurgeCommand{Filter: h.drawText(historyFilters)}).Append(nil))
	case choice < 56:
		rules := []wire.RetentionRule{{Filter: string(h.drawText(historyFilters)), Retention: wire.MinRuleRetention}}
		h.applyCommand((&wire.RetentionPolicy{Version: h.counter, Rules: rules[:h.random.IntN(2)]}).Append(nil))
	case choice < 64:
		for state := h.drawShard(); state.NeedsErasure(); {
			state.ContinueErasure(topic.ErasureStepBytes)
		}
	case choice < 78:
		end := h.now + 100*time.Millisecond<<h.random.IntN(10)
		for h.state.GetNextDeadline() <= end {
			h.now = max(h.now, h.state.GetNextDeadline())
			h.state.Apply(h.now, wire.TickCommand)
			h.replica.Apply(h.now, wire.TickCommand)
		}
		h.now = end
	default:
		h.checkScan()
	}
}

func (h *gapHistory) drawShard() *topic.Shard {
	return [...]*topic.Shard{h.state, h.replica}[h.random.IntN(2)]
}

func (h *gapHistory) restoreReplica() {
	h.replica = h.createShard()
	snapshot, _ := h.state.NewSnapshotWriter().AppendPart(nil, 1<<16)
	reader := h.replica.NewSnapshotReader()
	if err := cmp.Or(reader.ReadPart(snapshot), reader.Install()); err != nil {
		h.t.Fatal(err)
	}
}

// backfillReplica copies the end of the newest missing range.
func (h *gapHistory) backfillReplica() {
	offset, length := h.replica.FindMissingRange(h.replica.GetEndOffset())
	if length == 0 {
		return
	}
	partBytes := min(length, 1+h.random.Int64N(200<<h.random.IntN(5)))
	offset += uint64(length - partBytes)
	data, _ := h.state.AppendRaw(nil, offset, int(partBytes))
	zeroBytesBefore, zeroBytesAfter := h.state.CountAdjoiningZeros(offset, partBytes)
	h.replica.WriteRaw(offset, data, zeroBytesBefore, zeroBytesAfter)
}

func (h *gapHistory) publishMessage(name []byte) {
	isMatch := topic.Selector{Filter: h.request.Filter, GroupID: h.request.GroupID}.Matches(name)
	if groupID, _ := wire.SplitRedeliveryTopic(name); string(groupID) == historyGroupID && !isMatch {
		return // A group has redeliveries only of its own matches.
	}
	if isMatch {
		h.lastMatchOffset = h.state.GetEndOffset()
	}
	header := wire.PublishHeader{Counter: h.counter, LowestCounter: h.counter}
	content := wire.Content{Payload: h.drawPayload()}
	position := h.applyCommand((&wire.PublishCommand{Producer: 1, PublishHeader: header, Topic: name, Content: content.Append(nil)}).Append(nil))
	if isMatch {
		h.unread = append(h.unread, unreadMatch{topic: name, position: position, endOffset: h.state.GetEndOffset()})
	}
}

// checkScan takes a random prefix of one result, as a sink that becomes full does.
func (h *gapHistory) checkScan() {
	h.checkQuietOffset()
	result := h.broker.scanState(h.drawShard(), h.request.Cursor, &scanRequest{Scan: h.request})
	if result.Status != wire.FetchServed {
		return
	}
	if result.Gap != wire.GapNone && result.Range.GetStart() != h.request.Cursor {
		h.checkNotice(result.Gap)
	}
	h.request.Check = result.Check
	h.skipTo(result.Range.StartOffset)
	for frames := result.Messages; len(frames) > 0; {
		if h.random.IntN(2) == 0 {
			return
		}
		var message wire.FilterMessage
		_, body, frameBytes, _ := wire.SplitFrame(frames, wire.MaxPeerBodyBytes)
		if err := message.Decode(body); err != nil {
			h.t.Fatal(err)
		}
		h.skipTo(message.Span.EndOffset - 1)
		if len(h.unread) == 0 || h.unread[0].endOffset != message.Span.EndOffset || h.isRemoved(&h.unread[0]) {
			h.t.Fatalf("the scan has %s at %v, expected the first stored one of %+v", message.Topic, message.Position, h.unread)
		}
		h.unread, h.request.Cursor.Offset, frames = h.unread[1:], message.Span.EndOffset, frames[frameBytes:]
	}
	h.skipTo(result.Range.EndOffset)
}

// checkQuietOffset checks that no match follows the offset, whether it is stored, removed or missing.
func (h *gapHistory) checkQuietOffset() {
	query := topic.NewFilterQuery(h.request.Filter)
	if offset := h.drawShard().FindQuietOffset(&query); offset <= h.lastMatchOffset && h.lastMatchOffset != 0 {
		h.t.Fatalf("quiet offset of %s = %d, expected one above %d", h.request.Filter, offset, h.lastMatchOffset)
	}
}

func (h *gapHistory) isRemoved(match *unreadMatch) bool {
	read := h.state.Read(match.topic, wire.Position{Epoch: match.position.Epoch, Sequence: match.position.Sequence - 1}, 1, false, nil)
	return read.Gap != wire.GapNone || len(read.Contents) == 0
}

func (h *gapHistory) checkNotice(reason wire.GapReason) {
	hasRemovedMatch := false
	for index := range h.unread {
		if match := &h.unread[index]; h.isRemoved(match) {
			match.isCovered, hasRemovedMatch = true, true
		}
	}
	if !hasRemovedMatch {
		h.t.Fatalf("gap of %s at offset=%d is %s, expected none", h.request.Filter, h.request.Cursor.Offset, reason)
	}
}

func (h *gapHistory) skipTo(offset uint64) {
	for ; len(h.unread) > 0 && h.unread[0].endOffset <= offset; h.unread = h.unread[1:] {
		if match := h.unread[0]; !match.isCovered {
			h.t.Fatalf("the scan of %s skips %s at %v without a notice", h.request.Filter, match.topic, match.position)
		}
	}
	h.request.Cursor.Offset = offset
}
