package sim

import (
	"fmt"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

// addShardKeys confines some filters of each workload, and leaves the others wide. It keeps at least four shards, so
// that a filter's only shard is seldom the first.
func addShardKeys(config Config) Config {
	config.ShardKeys, _ = wire.ParseShardKeys("city/+", "ride/+", "idle", "dead-letter/+")
	config.ShardCount, config.IsUpgrading = max(config.ShardCount, 4), false
	return config
}

func TestMQTTSeedsWithShardKeys(t *testing.T) {
	runSeeds(t, max(*mqttSeedCount/3, 1), func(seed uint64) Config { return addShardKeys(DrawMQTTConfig(seed)) })
}

func TestFiltersAndGroupsWithShardKeysUnderFaults(t *testing.T) {
	scenarios := map[string]func(*Simulation){
		"partitions": runFilterScenario, "joins": runJoinScenario, "groups": runGroupScenario,
	}
	for name, scenario := range scenarios {
		for seed := range max(*filterSeedCount/2, 1) {
			t.Run(fmt.Sprint(name, "/seed=", seed), func(t *testing.T) {
				t.Parallel()
				config := addShardKeys(DrawConfig(seed))
				config.FaultsDuringStart = false
				if _, err := runScenario(config, nil, scenario); err != nil {
					t.Error(err)
				}
			})
		}
	}
}
