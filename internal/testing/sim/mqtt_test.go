package sim

import (
	"flag"
	"io"
	"testing"
)

var mqttSeedCount = flag.Uint64("mqtt-seeds", scaleDown[uint64](600), "number of seeds of TestMQTTSeeds")

func TestMQTTSeeds(t *testing.T) { runSeeds(t, *mqttSeedCount, DrawMQTTConfig) }

func TestSeedDeterminesTheRunOfMQTTClients(t *testing.T) {
	for seed := uint64(1); seed <= scaleDown[uint64](8); seed++ {
		quiet, _ := Run(DrawMQTTConfig(seed), nil)
		logged, _ := Run(DrawMQTTConfig(seed), io.Discard)
		if quiet.TraceHash != logged.TraceHash {
			t.Errorf("seed %d: trace hashes are %x and %x, expected equal ones", seed, quiet.TraceHash, logged.TraceHash)
		}
	}
}
