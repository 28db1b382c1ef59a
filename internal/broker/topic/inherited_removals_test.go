package topic_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// removalHistory has pinned latest-only topics, whose names share their hashes with forgotten removals.
type removalHistory struct {
	*fixture
	topics [3]removalTopic
}

type removalTopic struct {
	name, pattern string
	// A reader of the topic is at position, and one of pattern at cursor.
	position wire.Position
	cursor   wire.ShardCursor
	// endsWithRemoval and hasRemoval describe the messages that those readers have missed.
	endsWithRemoval, hasRemoval bool
}

func (h *removalHistory) setRule() {
	rule := wire.RetentionRule{Filter: "trip/#", Retention: wire.MinRuleRetention, IsMQTTLatestOnly: true}
	h.Apply(h.now, (&wire.RetentionPolicy{Version: 1, Rules: []wire.RetentionRule{rule}}).Append(nil))
}

func (h *removalHistory) startReaders(read *removalTopic) {
	read.position, read.endsWithRemoval, read.hasRemoval = h.publish(read.name, encodeContent("read")), false, false
	read.cursor = wire.ShardCursor{Generation: h.GetGeneration(), Offset: h.GetEndOffset()}
	h.pinFilter(read.pattern, "phone", 100)
	h.Apply(h.now, wire.PinCommand{Filter: []byte(read.name), Lifetime: 1000 * testTopicLifetime}.Append(nil))
}

// checkReaders requires a removal or a gap for each missed removal, and neither without one.
func (h *removalHistory) checkReaders(read *removalTopic, description string) {
	h.t.Helper()
	hasAnswer := h.hasLatestStateGap(read.name, read.position)
	checkEqual(h.t, description+": "+read.name+" has a removal or a gap", hasAnswer, read.endsWithRemoval)
	scanned := topic.ScannedRange{
		State: h.Shard, Filter: []byte(read.pattern), Start: read.cursor, EndOffset: h.GetEndOffset(),
	}
	messages, isComplete := h.ListExpiredState(&scanned, filter.List{[]byte("trip/#")})
	// A pin keeps a forgotten removal that a later message has superseded.
	if hasAnswer = !isComplete || len(messages) > 0; read.endsWithRemoval || !read.hasRemoval {
		checkEqual(h.t, description+": "+read.pattern+" has a removal or a gap", hasAnswer, read.endsWithRemoval)
	}
}

func TestForgottenRemovalsStayExactAcrossShutdowns(t *testing.T) {
	for seed := range uint64(40) {
		random, h := rand.New(rand.NewPCG(seed, 0)), removalHistory{fixture: newFixture(t, topic.Config{})}
		h.setRule()
		for index := range h.topics {
			name := fmt.Sprint("trip/read-", index)
			h.topics[index] = removalTopic{name: name, pattern: name + "/#"}
			h.startReaders(&h.topics[index])
		}
		var steps []int
		for range 25 {
			steps = append(steps, random.IntN(8))
			switch next := &h.topics[random.IntN(len(h.topics))]; steps[len(steps)-1] {
			case 0:
				h.startReaders(next)
			case 1:
				h.publish(next.name, encodeContent("missed"))
				next.endsWithRemoval = false
			case 2, 3:
				h.tryPublish(next.name, wire.PublishRetain, encodeContent(""))
				next.endsWithRemoval, next.hasRemoval = true, true
			case 4:
				h.forgetRemovals()
			case 5:
				h.Apply(h.now, wire.AppendTouchCommand(nil, []byte(next.name)))
				checkEqual(t, "Restore error", h.Restore(h.AppendSnapshot(nil)), nil)
			default:
				h.fixture = h.restart(slices.Repeat([]string{next.name}, random.IntN(2))...)
				h.setRule()
			}
			h.advance(2 * testRetention)
			for index := range h.topics {
				h.checkReaders(&h.topics[index], fmt.Sprintf("seed %d after the steps %v", seed, steps))
			}
		}
	}
}
