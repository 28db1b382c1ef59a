package filter

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestTopicFindsThePinOfEachFilterThatMatchesIt(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 20_000 {
		// The filter starts as a copy of the topic, so that many pairs match.
		var levels []string
		for range 1 + random.IntN(maxPinLevelCount+3) {
			levels = append(levels, [...]string{"a", "b", ""}[random.IntN(3)])
		}
		topic := []byte(strings.Join(levels, "/"))
		levels = append(levels, "a")[:1+random.IntN(len(levels)+1)]
		for range random.IntN(3) {
			levels[random.IntN(len(levels))] = [...]string{"+", "+", "b"}[random.IntN(3)]
		}
		pattern := []byte(strings.Join(levels, "/") + [...]string{"", "/#"}[random.IntN(2)])

		key, hashes := ComputePinKey(pattern), HashLevels(topic)
		foundKey, found := hashes.FindPinKey(key.GetShape())
		isRaised, isMatch := found && foundKey == key, Match(pattern, topic)
		if isRaised != isMatch && (isMatch || HasExactPinKey(pattern)) {
			t.Fatalf("topic %q finds the pin of %q: %t, expected %t", topic, pattern, isRaised, isMatch)
		}
	}
}

// Replicas of different builds must compute the same keys.
func TestPinKeyIsStable(t *testing.T) {
	const expected = 0x13cf397dffa2ccc2
	if key := ComputePinKey([]byte("phone/+/in/#")); key != expected {
		t.Errorf("ComputePinKey() = %#x, expected %#x", key, uint64(expected))
	}
}
