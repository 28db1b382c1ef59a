package egress

import (
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
)

func hasPointer(candidate reflect.Type) bool {
	switch candidate.Kind() {
	case reflect.Array:
		return hasPointer(candidate.Elem())
	case reflect.Struct:
		for field := range candidate.Fields() {
			if hasPointer(field.Type) {
				return true
			}
		}
		return false
	default:
		return candidate.Kind() > reflect.Complex128
	}
}

func TestTopicFillsWholeCacheLinesWithoutPointers(t *testing.T) {
	if record := reflect.TypeFor[topic](); record.Size() != 256 || topicPrefetchBytes != 128 || hasPointer(record) {
		t.Fatalf("a topic has %d bytes, topicPrefetchBytes=%d and hasPointer=%t, expected 256, 128 and false",
			record.Size(), topicPrefetchBytes, hasPointer(record))
	}
}

func TestSubscriptionHasNoPointer(t *testing.T) {
	if hasPointer(reflect.TypeFor[Subscription]()) {
		t.Fatal("a Subscription has a pointer, so the collector scans every one")
	}
}

func TestTopicTableFindsShortAndLongNamesWithEqualHashes(t *testing.T) {
	table, random := newTopicTable(), rand.New(rand.NewPCG(1, 1))
	table.hashName = func(name []byte) uint64 { return uint64(len(name) % 3) }
	expected := make(map[string]*topic)
	for range 5000 {
		name := strings.Repeat(string(rune('a'+random.IntN(4))), inlineNameBytes-4+random.IntN(9))
		found := table.findName([]byte(name))
		if found != expected[name] || (found != nil && string(table.getName(found)) != name) {
			t.Fatalf("findName(%q) = %p, expected %p with that name", name, found, expected[name])
		}
		if found == nil {
			expected[name] = table.addName([]byte(name))
		} else {
			table.removeName(found)
			delete(expected, name)
		}
	}
	if table.count != len(expected) || table.openCount != len(expected) {
		t.Fatalf("count=%d and openCount=%d, expected %d", table.count, table.openCount, len(expected))
	}
}
