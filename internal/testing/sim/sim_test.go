package sim

import (
	"flag"
	"io"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

var (
	firstSeed       = flag.Uint64("first-seed", 1, "first seed of TestSeeds")
	seedCount       = flag.Uint64("seeds", scaleDown[uint64](300), "number of seeds of TestSeeds")
	seedStep        = flag.Uint64("seed-step", 1, "distance between the seeds of TestSeeds; with 16, they all have the first one's residue, which can select a shape")
	replaySeed      = flag.Uint64("seed", 0, "run only this seed, and print its log")
	maxFailureCount = flag.Int64("max-failures", 10, "number of failed seeds after which TestSeeds stops")
)

// scaleDown shortens a test under the race detector, which is ten times slower and has nothing to find
// in a single goroutine. `make test` also runs this package without it.
func scaleDown[T int | uint64](count T) T {
	if isRaceEnabled {
		return max(count/30, 1)
	}
	return count
}

func TestSeeds(t *testing.T) { runSeeds(t, *seedCount, DrawConfig) }

func runSeeds(t *testing.T, runCount uint64, drawConfig func(seed uint64) Config) {
	runSeedsWith(t, runCount, (*Simulation).runWorkloads, drawConfig)
}

func runSeedsWith(t *testing.T, runCount uint64, scenario func(s *Simulation), drawConfig func(seed uint64) Config) {
	if *replaySeed != 0 {
		config := drawConfig(*replaySeed)
		_, err := runScenario(config, os.Stdout, scenario)
		if t.Logf("%+v", config); err != nil {
			t.Fatal(err)
		}
		return
	}
	var startedCount atomic.Uint64
	var failureCount, acknowledgedCount, faultCount, virtualTime atomic.Int64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for failureCount.Load() < *maxFailureCount {
				index := startedCount.Add(1) - 1
				if index >= runCount {
					return
				}
				seed := *firstSeed + index**seedStep
				result, err := runScenario(drawConfig(seed), nil, scenario)
				if err != nil {
					failureCount.Add(1)
					t.Errorf("seed %d: %v\nreplay: go test ./internal/testing/sim -run '^%s$' -v -seed %d", seed, err, t.Name(), seed)
				}
				acknowledgedCount.Add(int64(result.Report.AcknowledgedCount))
				faultCount.Add(int64(len(result.Report.Faults)))
				virtualTime.Add(int64(result.Duration))
			}
		})
	}
	workers.Wait()
	t.Logf("%d seeds, %d failed: %d acknowledged publishes, %d faults, %s of virtual time", min(startedCount.Load(), runCount),
		failureCount.Load(), acknowledgedCount.Load(), faultCount.Load(), time.Duration(virtualTime.Load()).Round(time.Second))
}

func TestSeedDeterminesTheRunWithOrWithoutLogging(t *testing.T) {
	var previousHash uint64
	for seed := uint64(1); seed <= scaleDown[uint64](15)+1; seed++ {
		quiet, _ := Run(DrawConfig(seed), nil)
		logged, _ := Run(DrawConfig(seed), io.Discard)
		if quiet.TraceHash != logged.TraceHash || quiet.TraceHash == previousHash {
			t.Errorf("seed %d: trace hashes are %x and %x, expected equal ones that differ from the previous seed's %x", seed, quiet.TraceHash, logged.TraceHash, previousHash)
		}
		previousHash = quiet.TraceHash
	}
}
