package sim

import (
	"flag"
	"io"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

var mqttSeedCount = flag.Uint64("mqtt-seeds", scaleDown[uint64](600), "number of seeds of TestMQTTSeeds")

func TestMQTTSeeds(t *testing.T) { runSeeds(t, *mqttSeedCount, DrawMQTTConfig) }

func TestMQTTSeedsWithLatestOnly(t *testing.T) {
	runSeeds(t, *mqttSeedCount/4, func(seed uint64) Config {
		config := DrawMQTTConfig(seed)
		config.IsUpgrading, config.MQTT.LatestOnlyProbability = false, []float64{0, 0.5, 1}[seed%3]
		config.MQTT.LatestOnlyRule = []string{"ride/+/0", "ride/#", "ride/0/+", "ride/+/0", ""}[seed/3%5]
		if seed%11 < 4 {
			config.ShardKeys, _ = wire.ParseShardKeys("ride/+")
		}
		if seed%13 == 0 {
			return addShutdowns(config)
		}
		return config
	})
}

func TestSeedDeterminesTheRunOfMQTTClients(t *testing.T) {
	for seed := uint64(1); seed <= scaleDown[uint64](8); seed++ {
		quiet, _ := Run(DrawMQTTConfig(seed), nil)
		logged, _ := Run(DrawMQTTConfig(seed), io.Discard)
		if quiet.TraceHash != logged.TraceHash {
			t.Errorf("seed %d: trace hashes are %x and %x, expected equal ones", seed, quiet.TraceHash, logged.TraceHash)
		}
	}
}
