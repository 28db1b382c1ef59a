package topic_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// drawName returns 1 to 10 levels, which exceeds the depth of the index. Most names share their first levels.
func drawName(random *rand.Rand, lastLevels ...string) string {
	levels := strings.Split("a/b//c/d/e/f/g/h", "/")[:random.IntN(10)]
	if len(levels) > 0 && random.IntN(2) == 0 {
		levels[random.IntN(len(levels))] = "x"
	}
	if len(levels) > 1 && random.IntN(2) == 0 {
		return strings.Join(levels, "/")
	}
	return strings.Join(append(levels, lastLevels[random.IntN(len(lastLevels))]), "/")
}

// Topics are created and expire at random, which adds and removes the first, inner and last slots of the lists.
func TestMatchFinderFindsTheFirstStoredMatch(t *testing.T) {
	random, f := rand.New(rand.NewPCG(1, 0)), newFixture(t, topic.Config{})
	groupID := strings.Repeat("0", wire.GroupIDBytes)
	for range 3000 {
		name := drawName(random, "y", "z")
		if random.IntN(4) == 0 {
			name = string(wire.FormatRedeliveryTopic(groupID, []byte(name)))
		}
		f.publish(name, []byte("payload"))
		f.advance(time.Duration(random.IntN(4)) * time.Second)

		pattern, expected := []byte(drawName(random, "#", "+", "y")), f.GetEndOffset()
		f.Scan(f.GetStartOffset(), 1<<30, false, func(message *topic.Message) {
			if filter.Match(pattern, message.Topic) {
				expected = min(expected, message.Offset)
			}
		})
		finder := f.NewMatchFinder(topic.Selector{Filter: pattern, GroupID: []byte(groupID)}, nil, f.GetStartOffset())
		if finder == nil && len(pattern) > 1 {
			t.Fatalf("%q has no finder among %d topics, expected one", pattern, f.CountTopics())
		}
		if finder != nil {
			checkEqual(t, "first match of "+string(pattern), finder.SkipToMatch(f.GetStartOffset(), false), expected)
		}
	}
}

func TestMatchFinderWalksTheTopicsOfASparseFilterWithoutANarrowPrefix(t *testing.T) {
	const topicCount = 1000
	f := newFixture(t, topic.Config{})
	for index := range 3 * topicCount {
		f.publish(fmt.Sprintf("city/%d/location", index%topicCount), make([]byte, 200))
	}
	expected := f.GetEndOffset()
	f.publish("city/7/alarm", []byte("payload"))
	for _, pattern := range []string{"city/+/alarm", "+/7/alarm"} {
		finder := f.NewMatchFinder(topic.Selector{Filter: []byte(pattern)}, nil, f.GetStartOffset())
		if finder == nil {
			t.Fatalf("%q has no finder, expected one", pattern)
		}
		checkEqual(t, "first match of "+pattern, finder.SkipToMatch(f.GetStartOffset(), false), expected)
	}
	// Reading the stream is faster for dense matches, and for few messages.
	for pattern, offset := range map[string]uint64{"city/+/location": f.GetStartOffset(), "city/+/alarm": expected} {
		if f.NewMatchFinder(topic.Selector{Filter: []byte(pattern)}, nil, offset) != nil {
			t.Errorf("%q has a finder from offset %d, expected none", pattern, offset)
		}
	}
}
