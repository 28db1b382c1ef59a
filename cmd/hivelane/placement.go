package main

import (
	"cmp"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/catalog/placement"
	"github.com/hivelane/hivelane/internal/node"
)

// maxPlacementBrokers bounds the pair counters, whose size is quadratic in the number of brokers.
const maxPlacementBrokers = 4096

// fleet is the size of a hypothetical cluster.
type fleet struct {
	brokerCount, machineCount, zoneCount, shardCount, replicaCount, previousBrokerCount int
}

type placementOutput struct {
	Shards         []shardPlacement  `json:"shards"`
	BrokerMachines []int             `json:"broker_machines"`
	BrokerZones    []int             `json:"broker_zones"`
	Quality        placement.Quality `json:"quality"`
	// MovedReplicaCount is set with --from-brokers.
	MovedReplicaCount *int `json:"moved_replica_count,omitempty"`
}

type shardPlacement struct {
	Replicas []int `json:"replicas"`
}

func newPlacementCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "placement --brokers N",
		Short: "Compute the placement for a fleet, without a cluster",
		Long: `Compute the placement that a cluster of the given size would have, and how evenly it spreads load.

Brokers are assigned to machines, and machines to zones, round-robin. With --json, each shard lists
its brokers in order of leader preference.`,
		Example: "  hivelane placement --brokers 60 --machines 20\n  hivelane placement --brokers 70 --machines 20 --from-brokers 60",
		Args:    cobra.NoArgs,
	}
	var size fleet
	flags := command.Flags()
	flags.IntVar(&size.brokerCount, "brokers", 0, "`number` of brokers (required)")
	flags.IntVar(&size.machineCount, "machines", 0, "`number` of machines (default one per broker)")
	flags.IntVar(&size.zoneCount, "zones", 1, "`number` of zones")
	flags.IntVar(&size.shardCount, "shards", node.DefaultShardCount, "`number` of shards")
	flags.IntVar(&size.replicaCount, "replicas", node.DefaultReplicaCount, "`number` of replicas of each shard")
	flags.IntVar(&size.previousBrokerCount, "from-brokers", 0, "start from the placement for this `number` of brokers and count the replicas that move")
	asJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := size.validate(); err != nil {
			return err
		}
		output, err := size.computePlacement()
		if err != nil {
			return err
		}
		if *asJSON {
			return printJSON(command.OutOrStdout(), output)
		}
		return printPlacement(command.OutOrStdout(), output)
	}
	return command
}

func (f *fleet) validate() error {
	f.previousBrokerCount = cmp.Or(f.previousBrokerCount, f.brokerCount)
	f.machineCount = cmp.Or(f.machineCount, max(f.brokerCount, f.previousBrokerCount))
	for _, limit := range []struct {
		flag           string
		value, maximum int
	}{
		{"brokers", f.brokerCount, maxPlacementBrokers},
		{"from-brokers", f.previousBrokerCount, maxPlacementBrokers},
		{"machines", f.machineCount, maxPlacementBrokers},
		{"zones", f.zoneCount, f.machineCount},
		{"shards", f.shardCount, control.MaxShardCount},
		{"replicas", f.replicaCount, control.MaxReplicaCount},
	} {
		if limit.value < 1 || limit.value > limit.maximum {
			return newUsageError("--%s must be from 1 to %d, not %d", limit.flag, limit.maximum, limit.value)
		}
	}
	if f.replicaCount%2 == 0 {
		return newUsageError("--replicas must be odd, not %d", f.replicaCount)
	}
	return nil
}

func (f *fleet) computePlacement() (*placementOutput, error) {
	output := &placementOutput{}
	input := placement.Input{ShardCount: f.shardCount, ReplicaCount: f.replicaCount, Rebalance: true}
	for index := range max(f.brokerCount, f.previousBrokerCount) {
		machine := index % f.machineCount
		input.Brokers = append(input.Brokers, placement.Broker{Machine: strconv.Itoa(machine), Zone: strconv.Itoa(machine % f.zoneCount)})
		if index < f.brokerCount {
			output.BrokerMachines, output.BrokerZones = append(output.BrokerMachines, machine), append(output.BrokerZones, machine%f.zoneCount)
		}
	}
	computeFor := func(brokerCount int, previous placement.Placement) (placement.Placement, error) {
		for index := range input.Brokers {
			input.Brokers[index].Excluded = index >= brokerCount
		}
		step := input
		step.Previous = previous
		if previous == nil {
			// An excluded broker would still hold a lane of its machine.
			step.Brokers = input.Brokers[:brokerCount]
		}
		return placement.Compute(step)
	}
	// The placement from scratch also checks that the final fleet has enough machines.
	groups, err := computeFor(f.brokerCount, nil)
	if err != nil {
		return nil, err
	}
	if f.previousBrokerCount != f.brokerCount {
		previous, err := computeFor(f.previousBrokerCount, nil)
		if err != nil {
			return nil, fmt.Errorf("--from-brokers %d: %w", f.previousBrokerCount, err)
		}
		if groups, err = computeFor(f.brokerCount, previous); err != nil {
			return nil, err
		}
		output.MovedReplicaCount = new(placement.CountMoves(previous, groups))
	}
	for _, group := range groups {
		output.Shards = append(output.Shards, shardPlacement{Replicas: group})
	}
	output.Quality = placement.MeasureQuality(groups, f.brokerCount)
	return output, nil
}

func printPlacement(writer io.Writer, output *placementOutput) error {
	quality := output.Quality
	table := newTableWriter(writer)
	fmt.Fprintf(table, "Replicas per broker:\t%d to %d\n", quality.MinReplicaCount, quality.MaxReplicaCount)
	fmt.Fprintf(table, "Leaderships per broker:\t%d to %d\n", quality.MinLeaderCount, quality.MaxLeaderCount)
	fmt.Fprintf(table, "Groups that two brokers share:\tat most %d (%.1f%% of a broker's)\n", quality.MaxSharedGroupCount, 100*quality.MaxSharedFraction)
	fmt.Fprintf(table, "Brokers that share a group with one broker:\tat least %d\n", quality.MinScatterWidth)
	fmt.Fprintf(table, "Leaderships that a survivor gains in a crash:\tat most %d\n", quality.MaxSuccessorCount)
	if output.MovedReplicaCount != nil {
		fmt.Fprintf(table, "Replicas moved:\t%d\n", *output.MovedReplicaCount)
	}
	return table.Flush()
}
