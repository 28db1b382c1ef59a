package fifo

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestQueueMatchesSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var queue Queue[int]
	var expected []int
	for value := range 10_000 {
		if len(expected) == 0 || random.IntN(100) < 55 {
			queue.Push(value)
			expected = append(expected, value)
			continue
		}
		if index := random.IntN(len(expected)); queue.Get(index) != expected[index] || queue.Len() != len(expected) {
			t.Fatalf("Get(%d) = %d of %d values, expected %d of %d", index, queue.Get(index), queue.Len(), expected[index], len(expected))
		}
		if actual := queue.Pop(); actual != expected[0] {
			t.Fatalf("Pop() = %d, expected %d", actual, expected[0])
		}
		expected = expected[1:]
	}
	if actual := slices.Collect(queue.All); !slices.Equal(actual, expected) {
		t.Errorf("All yields %v, expected %v", actual, expected)
	}
}
