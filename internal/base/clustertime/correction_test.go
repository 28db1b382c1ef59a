package clustertime_test

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/clustertime"
)

// The votes arrive in any order, and the first f are from wrong clocks.
func TestCorrectionOnlyRisesAndEndsAtTheCorrectClocks(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		drawOffset := func() time.Duration { return time.Duration(random.IntN(200)-100) * time.Minute }
		faultCount, expected := random.IntN(4), drawOffset()
		var clock clustertime.Clock
		previous := -24 * time.Hour
		for count, machine := range random.Perm(2*faultCount + 1 + random.IntN(3)) {
			offset := expected + time.Duration(random.IntN(800)-400)*time.Millisecond
			if machine < faultCount {
				offset = drawOffset()
			}
			if clock.AddVote(strconv.Itoa(machine), offset, faultCount); count < faultCount {
				continue
			}
			current := clock.GetTime(0).Correction
			if current < previous || current > expected || (count >= 2*faultCount && current != expected) {
				t.Fatalf("seed %d: vote %d changes the correction from %s to %s, expected a rise to %s",
					seed, count, previous, current, expected)
			}
			previous = current
		}
	}
}

func TestVotesOutlastTheAdoptionOfAnOlderEpoch(t *testing.T) {
	const unixMicro = 1e15
	var clock clustertime.Clock
	clock.Advance(0, unixMicro)
	clock.AddVote("a", 0, 1)
	clock.AddVote("b", 0, 1)
	if correction := clock.GetCorrection(); correction != (clustertime.Correction{}) {
		t.Fatalf("GetCorrection = %v while all clocks agree, expected none", correction)
	}
	clock.Merge(0, clustertime.Time{Epoch: unixMicro - time.Hour.Microseconds(), Elapsed: time.Minute})
	clock.AddVote("c", 0, 1)
	if agreed := clock.GetTime(0).GetAgreedUnixMicro(); agreed != unixMicro {
		t.Fatalf("GetAgreedUnixMicro = %d, expected %d", agreed, int64(unixMicro))
	}
}
