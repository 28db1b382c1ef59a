package sim

import (
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

func TestFollowerOfAnIdleShardAppliesTheLastEntry(t *testing.T) {
	t.Parallel()
	_, err := Run(DrawConfig(30019733), nil)
	if err != nil && !strings.Contains(err.Error(), "do not reach the same log index") {
		t.Fatal(err)
	}
	knownbug.ExpectAtTimes(t, "SIM-2", err != nil, "a follower stays one entry behind")
}
