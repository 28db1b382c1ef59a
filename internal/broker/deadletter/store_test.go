package deadletter_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/broker/deadletter"
	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/wire"
)

type ledger struct{ byteCount int64 }

func (l *ledger) ChargeDeadLetter(_ fairshare.Principal, byteCount int64) { l.byteCount += byteCount }

func makeGroupID(name string) string { return strings.Repeat(name, wire.GroupIDBytes) }

// makeLetter takes a groupName of one character.
func makeLetter(groupName, topic string, sequence uint64, payloadBytes int) wire.DeadLetter {
	return wire.DeadLetter{
		Group: wire.DeadLetterGroup{ID: makeGroupID(groupName), Name: groupName, Filter: "#"},
		Topic: topic, Position: wire.Position{Epoch: 1, Sequence: sequence}, Principal: "service",
		Content: (&wire.Content{Payload: make([]byte, payloadBytes)}).Append(nil),
	}
}

func listTopics(store *deadletter.Store, groupName string) (topics []string) {
	for _, letter := range store.ListLetters(makeGroupID(groupName)) {
		topics = append(topics, letter.Topic)
	}
	return topics
}

func checkEqual(t *testing.T, name string, actual, expected any) {
	t.Helper()
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		t.Fatalf("%s = %v, expected %v", name, actual, expected)
	}
}

func TestQuotasRefuseAndEvictNothing(t *testing.T) {
	store := deadletter.NewStore(1, new(ledger))
	fillGroup := func(name string) (count int, refusal wire.Status) {
		for ; refusal == wire.StatusAcknowledged; count++ {
			refusal = store.Add(makeLetter(name, "a", uint64(count), wire.MaxPayloadBytes), time.Hour)
		}
		return count - 1, refusal
	}
	for _, test := range []struct {
		name            string
		expectedCount   int
		expectedRefusal wire.Status
	}{{"a", 15, wire.StatusSubjectQuota}, {"b", 15, wire.StatusSubjectQuota}, {"c", 1, wire.StatusMemoryLimit}} {
		count, refusal := fillGroup(test.name)
		checkEqual(t, "count of "+test.name, count, test.expectedCount)
		checkEqual(t, "refusal of "+test.name, refusal, test.expectedRefusal)
	}
	checkEqual(t, "dead letters", store.CountLetters(), 31)
	checkEqual(t, "a repetition", store.Add(makeLetter("a", "a", 0, wire.MaxPayloadBytes), 0), wire.StatusAcknowledged)
	store.RemoveThrough(makeGroupID("a"), store.GetLetter(0).ID)
	checkEqual(t, "after a removal", store.Add(makeLetter("a", "b", 0, wire.MaxPayloadBytes), 0), wire.StatusAcknowledged)
}

func TestPurgeMatchesTheTopicOfTheMessageOrOfItsNotification(t *testing.T) {
	for pattern, expected := range map[string]string{
		"trip/1":               "[trip/2] [trip/2]",
		"dead-letter/a/trip/2": "[trip/1] [trip/1 trip/2]",
		"dead-letter/b/#":      "[trip/1 trip/2] []",
		"other/#":              "[trip/1 trip/2] [trip/1 trip/2]",
	} {
		store := deadletter.NewStore(1, new(ledger))
		for _, topic := range []string{"trip/1", "trip/2"} {
			store.Add(makeLetter("a", topic, 1, 0), time.Hour)
			store.Add(makeLetter("b", topic, 1, 0), time.Hour)
		}
		store.Purge([]byte(pattern))
		checkEqual(t, "after a purge of "+pattern, fmt.Sprint(listTopics(&store, "a"), listTopics(&store, "b")), expected)
	}
}

func TestDeadLettersExpireOnlyWithTheirGroup(t *testing.T) {
	store := deadletter.NewStore(1, new(ledger))
	for _, name := range []string{"a", "b", "c"} {
		store.Add(makeLetter(name, name, 1, 0), time.Hour)
	}
	store.ExtendGroup(makeGroupID("c"), 2*time.Hour)
	expiries := map[string]time.Duration{makeGroupID("a"): 3 * time.Hour}
	for _, step := range []struct {
		now, expectedDeadline time.Duration
		expectedCount         int
	}{
		{time.Hour - 1, time.Hour, 3}, {time.Hour, 2 * time.Hour, 2},
		{2 * time.Hour, 3 * time.Hour, 1}, {3 * time.Hour, stream.Never, 0},
	} {
		store.Expire(step.now, func(groupID string) time.Duration { return expiries[groupID] })
		checkEqual(t, fmt.Sprint("count at ", step.now), store.CountLetters(), step.expectedCount)
		checkEqual(t, fmt.Sprint("deadline at ", step.now), store.GetDeadline(), step.expectedDeadline)
	}
}

func encodeStore(store *deadletter.Store) []byte {
	encoded := store.AppendHeader(nil)
	for index := range store.CountLetters() {
		encoded = store.AppendEntry(encoded, index, 0)
	}
	return encoded
}

// The model is one list of topics per group. The store is replaced by its decoded encoding after each step.
func TestStoreMatchesItsModel(t *testing.T) {
	for seed := range uint64(20) {
		random, charges, model := rand.New(rand.NewPCG(seed, 0)), new(ledger), make(map[string][]string)
		store := deadletter.NewStore(1, charges)
		for range 200 {
			name, topic := string(rune('a'+random.IntN(3))), fmt.Sprint("trip/", random.IntN(20))
			switch draw := random.IntN(10); {
			case draw == 0:
				store.Purge([]byte(topic))
				for name := range model {
					model[name] = slices.DeleteFunc(model[name], func(stored string) bool { return stored == topic })
				}
			case draw == 1 && len(model[name]) > 0:
				index := random.IntN(len(model[name]))
				store.RemoveThrough(makeGroupID(name), store.ListLetters(makeGroupID(name))[index].ID)
				model[name] = model[name][index+1:]
			default:
				store.Add(makeLetter(name, topic, 1, random.IntN(50)), time.Duration(random.IntN(100)))
				if !slices.Contains(model[name], topic) {
					model[name] = append(model[name], topic)
				}
			}
			encoded, restored := encodeStore(&store), deadletter.NewStore(1, charges)
			r := wire.NewReader(encoded)
			for range restored.ReadHeader(&r) {
				checkEqual(t, "error", restored.ReadEntry(&r, 0), nil)
			}
			checkEqual(t, "deadline", restored.GetDeadline(), store.GetDeadline())
			checkEqual(t, "equal encoding", bytes.Equal(encodeStore(&restored), encoded), true)
			store.Clear()
			store = restored
			checkEqual(t, "charged bytes", charges.byteCount, store.CountBytes())
			for name, topics := range model {
				checkEqual(t, fmt.Sprint("seed ", seed, ": topics of ", name), listTopics(&store, name), topics)
			}
		}
	}
}
