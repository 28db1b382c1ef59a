package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/gateway/reader"
)

func drawSaveConfig(random *rand.Rand) broker.SaveConfig {
	return broker.SaveConfig{
		Mode:     chooseOne(random, broker.SaveState, broker.SaveAll, broker.SaveAll),
		Interval: chooseOne(random, 500*time.Millisecond, 2*time.Second, broker.DefaultSaveInterval),
	}
}

// With at most f crashes, no fault of a disk may have an effect. Beyond f, no file may cause a wrong answer.
func TestSeedsWithFaultyDisks(t *testing.T) {
	runSeeds(t, *seedCount/4, func(seed uint64) Config {
		random, config := rand.New(rand.NewPCG(seed, 2)), DrawConfig(seed)
		config.Broker.Save, config.DiskFaultInterval = drawSaveConfig(random),
			chooseOne(random, 0, 200*time.Millisecond, time.Second)
		config.PermitLoss = config.PermitLoss || (config.MaxPause == 0 && config.RunawayKind == "" && random.IntN(2) == 0)
		return config
	})
}

// addShutdowns leaves out the faults that could cost an archive its last copy.
func addShutdowns(config Config) Config {
	random := rand.New(rand.NewPCG(config.Seed, 2))
	config.Broker.Save, config.ShutdownCount = drawSaveConfig(random), 1+random.IntN(2)
	config.IsUpgrading, config.FaultsDuringStart, config.PermitLoss, config.MaxPause = false, false, false, 0
	config.RunawayKind, config.Broker.MemoryLimitBytes, config.TriggerProbability = "", 0, 0
	config.FaultPhase = min(config.FaultPhase, reader.UnreachableTimeout/2)
	config.FaultKinds = slices.DeleteFunc(config.FaultKinds, func(kind FaultKind) bool {
		return !slices.Contains([]FaultKind{FaultPause, FaultIsolate, FaultIsolateOneWay, FaultClockStep, FaultDelay}, kind)
	})
	if len(config.FaultKinds) == 0 && config.FaultInterval > 0 {
		config.FaultKinds = []FaultKind{FaultPause}
	}
	return config
}

func TestSeedsWithShutdowns(t *testing.T) {
	runSeeds(t, *seedCount/8, func(seed uint64) Config { return addShutdowns(DrawConfig(seed)) })
}

func TestMQTTSeedsWithShutdowns(t *testing.T) {
	runSeeds(t, *mqttSeedCount/10, func(seed uint64) Config { return addShutdowns(DrawMQTTConfig(seed)) })
}
