package broker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// proposeTogether appends the commands in one loop iteration of the leader, and counts their statuses.
func (f *fixture) proposeTogether(commands ...[]byte) map[wire.Status]int {
	clear(f.results)
	leader := f.brokers[f.routes[0].Leader-1]
	leader.Call(func() {
		for _, command := range commands {
			f.lastCounter++
			proposal := &wire.Propose{Generation: 1, Cookie: f.lastCounter, Command: command}
			if status, _ := leader.broker.appendProposal(f.gateway.links.GetSelf().ID, proposal, wire.CommandKind(command[0])); status != wire.StatusAcknowledged {
				f.results[f.lastCounter] = status
			}
		}
	})
	f.run(200 * time.Millisecond)
	counts := make(map[wire.Status]int)
	for _, status := range f.results {
		counts[status]++
	}
	return counts
}

func makeCommands(count int, makeCommand func(index int) []byte) (commands [][]byte) {
	for index := range count {
		commands = append(commands, makeCommand(index))
	}
	return commands
}

func (f *fixture) makeRetainedPublish(name string, content wire.Content) []byte {
	f.lastCounter++
	header := wire.PublishHeader{Counter: f.lastCounter, LowestCounter: f.lastCounter, Flags: wire.PublishRetain}
	return (&wire.PublishCommand{Producer: 1, PublishHeader: header, Topic: []byte(name), Content: content.Append(nil)}).Append(nil)
}

func TestLargeResultsAreLimitedByTheSendQueue(t *testing.T) {
	const readCount, valueBytes = 200, 256 << 10
	for name, read := range map[string]wire.Command{
		"retained message": wire.GetRetainedCommand{Topic: []byte("zones")},
		"retained page":    wire.ListRetainedCommand{Filter: []byte("#"), Before: wire.ShardCursor{Generation: 2}},
		"record":           &wire.RecordCommand{Operation: wire.RecordGet, Key: []byte("session")},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1, Config{MemoryLimitBytes: 64 << 20})
			record := wire.RecordCommand{Operation: wire.RecordPut, Key: []byte("session"), Value: make([]byte, valueBytes)}
			f.proposeTogether(f.makeRetainedPublish("zones", wire.Content{Payload: make([]byte, valueBytes)}), record.Append(nil))
			counts := f.proposeTogether(makeCommands(readCount, func(int) []byte { return read.Append(nil) })...)
			answerCount, maxCount := counts[wire.StatusAcknowledged], int(f.config.MemoryLimitBytes/backlogDivisor/valueBytes)
			if answerCount == 0 || answerCount > maxCount || counts[wire.StatusBusy] != readCount-answerCount {
				t.Errorf("statuses = %v, expected 1 to %d answers and the rest busy", counts, maxCount)
			}
			if counts := f.proposeTogether(read.Append(nil)); counts[wire.StatusAcknowledged] != 1 {
				t.Errorf("the retry has the status %v, expected an answer", counts)
			}
		})
	}
}

func TestRemovalsAboveTheShareStoreNoMoreThanTheyFree(t *testing.T) {
	f := newFixture(t, 1, Config{MemoryLimitBytes: 8 << 20})
	f.proposeTogether(f.makeRetainedPublish("state", wire.Content{Payload: []byte("online")}))
	for payloadBytes := 256 << 10; payloadBytes > 0; {
		fill := f.makeRetainedPublish(fmt.Sprint("fill/", f.lastCounter), wire.Content{Payload: make([]byte, payloadBytes)})
		if f.proposeTogether(fill)[wire.StatusAcknowledged] == 0 {
			payloadBytes /= 4
		}
	}
	large := wire.Content{Headers: wire.Headers{}.Add("context", strings.Repeat("c", 30<<10))}
	if counts := f.proposeTogether(f.makeRetainedPublish("state", large)); counts[wire.StatusSubjectQuota] != 1 {
		t.Errorf("a removal with large headers has the status %v, expected a refusal", counts)
	}
	small := wire.Content{Headers: wire.Headers{}.Add("traceparent", strings.Repeat("t", 55))}
	counts := f.proposeTogether(makeCommands(100, func(int) []byte { return f.makeRetainedPublish("state", small) })...)
	if counts[wire.StatusAcknowledged] != 1 {
		t.Errorf("100 pipelined removals of one message have the statuses %v, expected one acknowledgment", counts)
	}
}

func TestRemovalPassesAtTheTopicQuota(t *testing.T) {
	f := newFixture(t, 1, Config{TopicQuotaBytes: 1000})
	for f.proposeTogether(f.makeRetainedPublish("state", wire.Content{Payload: []byte("1")}))[wire.StatusAcknowledged] == 1 {
	}
	for _, expected := range []wire.Status{wire.StatusAcknowledged, wire.StatusTopicQuota} {
		removal := f.makeRetainedPublish("state", wire.Content{Headers: wire.Headers{}.Add("reason", "the driver has signed off")})
		if counts := f.proposeTogether(removal); counts[expected] != 1 {
			t.Errorf("the removal has the status %v, expected %q", counts, expected)
		}
	}
}

func TestOverlappingFiltersOfOnePrincipalAreLimited(t *testing.T) {
	f := newFixture(t, 1, Config{})
	refusalCount := 0
	f.gateway.links.Handle(wire.TypeFilterProgress, func(link.Session, []byte) error { return nil })
	f.gateway.links.Handle(wire.TypeFilterRefusal, func(link.Session, []byte) error { refusalCount++; return nil })
	var lastID uint32
	const levelCount = 256
	isAccepted := func(subject string, wildcardIndex int, lastLevel string) bool {
		lastID++
		previousCount, principal := refusalCount, fairshare.NewPrincipal([]byte(subject), 0)
		text := strings.Repeat("a/", wildcardIndex) + "+/" + strings.Repeat("a/", levelCount-2-wildcardIndex) + lastLevel
		update := wire.UpdateFilterFeed{ID: lastID, Filter: []byte(text), Added: wire.Spans(nil).Add(wire.Span{})}
		f.send(f.gateway, 2, &wire.ChargedFilterFeed{Principal: principal.Append(nil), IsNew: true, Update: update})
		return refusalCount == previousCount
	}
	const shapeCount = filter.MaxCostLevelCount / levelCount
	for index := range shapeCount + 1 {
		if isAccepted("heavy", index, "x") != (index < shapeCount) {
			t.Fatalf("shape %d: expected exactly %d to be accepted", index, shapeCount)
		}
	}
	if !isAccepted("heavy", 1, "y") || !isAccepted("light", shapeCount, "x") {
		t.Error("a filter of a known shape, or one of another principal, was refused")
	}
	f.send(f.gateway, 2, &wire.UpdateFilterFeed{ID: 1, Removed: wire.Spans(nil).Add(wire.Span{})})
	if !isAccepted("heavy", shapeCount, "x") {
		t.Error("a removed filter still counts")
	}
}
