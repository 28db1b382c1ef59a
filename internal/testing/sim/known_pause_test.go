package sim

import (
	"io"
	"os"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

// measurePause runs one seed as testScenario does, and returns its longest pause. Every violation fails the test,
// including a pause above Config.MaxPause, which therefore bounds how much worse a known bug may become.
func measurePause(t *testing.T, seed uint64, configure func(config *Config), scenario func(s *Simulation)) time.Duration {
	t.Helper()
	var logOutput io.Writer
	if *replaySeed != 0 {
		seed, logOutput = *replaySeed, os.Stdout
	}
	config := NewDefaultConfig(seed)
	config.ShardCount = 1
	configure(&config)
	result, err := runScenario(config, logOutput, func(s *Simulation) {
		s.waitUntilRepaired()
		s.runFor(time.Second)
		scenario(s)
		s.checkLiveness()
	})
	if err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
	return result.Report.MaxPause
}

// measureLongestPause is measurePause for the seeds of testScenario.
func measureLongestPause(t *testing.T, configure func(config *Config), scenario func(s *Simulation)) (longest time.Duration) {
	t.Helper()
	for index := range *scenarioSeedCount {
		longest = max(longest, measurePause(t, *firstScenarioSeed+index, configure, scenario))
	}
	return longest
}

// maxLoadSeed bounds the search for a bug that nine of ten seeds of a load test show.
const maxLoadSeed = 6

// searchPause returns the first pause above failover.MaxPause among the seeds up to maxSeed, or else the longest.
// Any change of the timing selects other seeds, so maxSeed must be several times the distance between two such seeds.
func searchPause(t *testing.T, maxSeed uint64, measure func(*testing.T, uint64) time.Duration) (longest time.Duration) {
	t.Helper()
	for seed := uint64(1); seed <= maxSeed && longest <= failover.MaxPause; seed++ {
		longest = max(longest, measure(t, seed))
	}
	return longest
}

// searchScenarioPause is searchPause for a scenario of measurePause.
func searchScenarioPause(
	t *testing.T, maxSeed uint64, configure func(config *Config), scenario func(s *Simulation),
) time.Duration {
	t.Helper()
	return searchPause(t, maxSeed, func(t *testing.T, seed uint64) time.Duration {
		return measurePause(t, seed, configure, scenario)
	})
}

// measureKnownPause is measureLongestPause for a bug that a third or more of the seeds show. If its seeds show
// none, it searches further ones.
func measureKnownPause(t *testing.T, configure func(config *Config), scenario func(s *Simulation)) time.Duration {
	t.Helper()
	const maxSeed = 32
	if longest := measureLongestPause(t, configure, scenario); longest > failover.MaxPause {
		return longest
	}
	return searchScenarioPause(t, maxSeed, configure, scenario)
}

func expectKnownPause(t *testing.T, id string, pause time.Duration) {
	t.Helper()
	knownbug.Expect(t, id, pause > failover.MaxPause, "a pause of %s, against the promised %s", pause, failover.MaxPause)
}
