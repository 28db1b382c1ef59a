package topic_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/wire"
)

// listByHash returns the topics of all pages of pattern, and the number of those pages.
func (f *fixture) listByHash(t *testing.T, pattern string, afterKey []byte) (names []string, pageCount int) {
	for command := (wire.ListRetainedCommand{Filter: []byte(pattern), AfterTopic: afterKey, IsInHashOrder: true}); ; {
		command.Before = wire.ShardCursor{Generation: testGeneration + 1}
		status, _, value := f.Apply(f.now, command.Append(nil))
		checkEqual(t, "status", status, wire.StatusAcknowledged)
		var list wire.RetainedList
		checkEqual(t, "Decode error", list.Decode(value), nil)
		for _, message := range list.Messages {
			names = append(names, string(message.Topic))
		}
		if pageCount, command.AfterTopic = pageCount+1, list.ContinueAfter; len(list.ContinueAfter) == 0 {
			return names, pageCount
		}
	}
}

func TestPagesInHashOrderFollowTheChangesOfTheSet(t *testing.T) {
	f, random, isStored := newFixture(t, topic.Config{}), rand.New(rand.NewPCG(1, 1)), map[string]bool{}
	makeKey := func(name string) []byte { return wire.MakeRetainedKey([]byte(name), true) }
	for round := range 4 {
		for range 4000 {
			name, content := fmt.Sprint("city/", random.IntN(3), "/", random.IntN(4000)), wire.Content{}
			if isStored[name] = random.IntN(5) > 0; isStored[name] {
				content.Payload = []byte("x")
			}
			status, _ := f.tryPublish(name, wire.PublishRetain, content.Append(nil))
			checkEqual(t, "publish status", status, wire.StatusAcknowledged)
		}
		if round == 2 {
			f.purge("city/2/#")
			for name := range isStored {
				isStored[name] = isStored[name] && !strings.HasPrefix(name, "city/2/")
			}
		}
		for _, prefix := range []string{"city/", "city/1/", "city/2/"} {
			var expected []string
			for name := range isStored {
				if isStored[name] && strings.HasPrefix(name, prefix) {
					expected = append(expected, name)
				}
			}
			slices.SortFunc(expected, func(a, b string) int { return bytes.Compare(makeKey(a), makeKey(b)) })
			names, pageCount := f.listByHash(t, prefix+"#", nil)
			checkEqual(t, "the topics are complete and in order", slices.Equal(names, expected), true)
			checkEqual(t, "the pages are full", pageCount <= len(expected)/1024+1, true)
			if middle := len(expected) / 2; middle > 0 {
				names, _ = f.listByHash(t, prefix+"#", makeKey(expected[middle]))
				checkEqual(t, "the topics after the middle", slices.Equal(names, expected[middle+1:]), true)
			}
		}
	}
	names, _ := f.listByHash(t, "#", []byte(wire.AfterAllTopics))
	checkEqual(t, "topics after AfterAllTopics", len(names), 0)
}
