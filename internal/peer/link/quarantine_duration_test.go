package link

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/sim/simnet"
)

func TestQuarantineDoublesOnlyIfNoOtherHostTookItOver(t *testing.T) {
	for _, test := range []struct {
		earlierIndexes []int
		expected       string
	}{{[]int{0}, "a"}, {[]int{0, 1}, ""}} {
		f := newFixture()
		nodes := f.startNodesOn([]string{"a", "b", "c", "d", "e"}, nil)
		for _, indexes := range [][]int{test.earlierIndexes, {0}} {
			for _, index := range indexes {
				nodes[index].Output.Delay = 200 * time.Millisecond
				f.run(3 * time.Second)
				nodes[index].Output = simnet.Bottleneck{}
			}
			f.run(minQuarantineDuration * 3 / 2)
		}
		expectQuarantined(t, nodes[4:], test.expected)
	}
}
