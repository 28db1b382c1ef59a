package sim

import (
	"fmt"
	"testing"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/gateway/filterfeed"
	"github.com/hivelane/hivelane/internal/wire"
)

// discardingSink only makes a feed large.
type discardingSink struct{}

func (discardingSink) HandleFilterMessage(wire.FilterMessage) bool   { return true }
func (discardingSink) HandleFilterProgress(wire.FilterProgress) bool { return true }
func (discardingSink) HandleFilterFailure(*filterfeed.RequestError)  {}

// With one shard, the services of runFilterScenario share these feeds, and so get their messages from sweeps.
func TestFilterSweepsUnderFaults(t *testing.T) {
	for seed := range (*filterSeedCount + 7) / 8 {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			config := DrawConfig(seed)
			config.FaultsDuringStart, config.ShardCount = false, 1
			_, err := runScenario(config, nil, func(s *Simulation) {
				for _, n := range s.selectNodes(wire.RoleEgress) {
					n.process.Call(func() {
						request := wire.SubscribeFilter{Filter: []byte("city/1/#"), Partition: wire.AllShards}
						for range stream.MaxInlineFanOut + 1 {
							if _, err := n.engine.Filters.Subscribe(discardingSink{}, "", &request); err != nil {
								s.failf("subscribe to %q: %v", request.Filter, err)
							}
						}
					})
				}
				runFilterScenario(s)
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}
