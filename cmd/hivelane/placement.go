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
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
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
	MovedReplicaCount *int             `json:"moved_replica_count,omitempty"`
	ShardKeys         wire.ShardKeys   `json:"shard_keys,omitzero"`
	Topics            []topicPlacement `json:"topics,omitempty"`
}

// topicPlacement locates a topic or a filter.
type topicPlacement struct {
	Topic    string `json:"topic"`
	ShardKey string `json:"shard_key,omitempty"`
	// Shard is nil for a filter that reads all shards.
	Shard *wire.ShardID `json:"shard"`
}

type shardPlacement struct {
	Replicas []int `json:"replicas"`
}

func newPlacementCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "placement --brokers N [TOPIC | FILTER]...",
		Short: "Compute the placement for a fleet, without a cluster",
		Long: `Compute the placement that a cluster of the given size would have, and how evenly it spreads load.

Brokers are assigned to machines, and machines to zones, round-robin. With --json, each shard lists
its brokers in order of leader preference.

For each TOPIC or FILTER, the command shows the shard and its brokers. That tests a choice of shard keys.`,
		Example: `  hivelane placement --brokers 60 --machines 20
  hivelane placement --brokers 70 --machines 20 --from-brokers 60
  hivelane placement --brokers 6 --shard-key 'trip/+' trip/42/status 'trip/42/#' 'trip/+/status'`,
	}
	var size fleet
	flags := command.Flags()
	flags.IntVar(&size.brokerCount, "brokers", 0, "`number` of brokers (required)")
	flags.IntVar(&size.machineCount, "machines", 0, "`number` of machines (default one per broker)")
	flags.IntVar(&size.zoneCount, "zones", 1, "`number` of zones")
	flags.IntVar(&size.shardCount, "shards", node.DefaultShardCount, "`number` of shards")
	flags.IntVar(&size.replicaCount, "replicas", node.DefaultReplicaCount, "`number` of replicas of each shard")
	flags.IntVar(&size.previousBrokerCount, "from-brokers", 0, "start from the placement for this `number` of brokers and count the replicas that move")
	var keys wire.ShardKeys
	addShardKeyFlag(flags, &keys, "")
	asJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := size.validate(); err != nil {
			return err
		}
		topics, err := locateTopics(&wire.Cluster{ShardCount: size.shardCount, ShardKeys: keys}, arguments)
		if err != nil {
			return usageError{err}
		}
		output, err := size.computePlacement()
		if err != nil {
			return err
		}
		output.ShardKeys, output.Topics = keys, topics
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

func locateTopics(cluster *wire.Cluster, names []string) (topics []topicPlacement, err error) {
	for _, name := range names {
		if err := filter.Validate(name); err != nil {
			return nil, err
		}
		located := topicPlacement{Topic: name}
		if shard, isConfined := cluster.FindFilterShard([]byte(name)); isConfined {
			located.Shard = &shard
			located.ShardKey, _ = cluster.ShardKeys.Match([]byte(name))
		} else if !filter.HasWildcard(name) {
			located.Shard = new(cluster.FindShard([]byte(name)))
		}
		topics = append(topics, located)
	}
	return topics, nil
}

func printPlacement(writer io.Writer, output *placementOutput) error {
	quality := output.Quality
	table := newTableWriter(writer)
	fmt.Fprintf(table, "Replicas per broker:\t%d to %d\n", quality.MinReplicaCount, quality.MaxReplicaCount)
	fmt.Fprintf(table, "Leaderships per broker:\t%d to %d\n", quality.MinLeaderCount, quality.MaxLeaderCount)
	fmt.Fprintf(table, "Shards that two brokers share:\tat most %d (%.1f%% of a broker's)\n",
		quality.MaxSharedGroupCount, 100*quality.MaxSharedFraction)
	fmt.Fprintf(table, "Brokers that share a shard with one broker:\tat least %d\n", quality.MinScatterWidth)
	fmt.Fprintf(table, "Leaderships that a survivor gains in a crash:\tat most %d\n", quality.MaxSuccessorCount)
	if output.MovedReplicaCount != nil {
		fmt.Fprintf(table, "Replicas moved:\t%d\n", *output.MovedReplicaCount)
	}
	if !output.ShardKeys.IsZero() {
		fmt.Fprintf(table, "Shard keys:\t%s\n", output.ShardKeys)
	}
	if len(output.Topics) > 0 {
		fmt.Fprintln(table, "\nTOPIC\tSHARD KEY\tSHARD\tBROKERS")
	}
	for _, topic := range output.Topics {
		location := "all\tall"
		if topic.Shard != nil {
			location = fmt.Sprintf("%d\t%v", *topic.Shard, output.Shards[*topic.Shard].Replicas)
		}
		fmt.Fprintf(table, "%q\t%s\t%s\n", topic.Topic, cmp.Or(topic.ShardKey, "-"), location)
	}
	return table.Flush()
}
