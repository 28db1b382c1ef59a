package sim

import "testing"

func TestFollowerOfAnIdleShardAppliesTheLastEntry(t *testing.T) {
	t.Parallel()
	if _, err := Run(DrawConfig(30019733), nil); err != nil {
		t.Fatal(err)
	}
}
