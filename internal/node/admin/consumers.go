package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

const (
	// ConsumersPath answers a POST of ConsumersRequest with a ConsumerList.
	ConsumersPath = "/v1/consumers"
	// backlogsPath is for peers. It answers a POST of BacklogRequest with a ConsumerList.
	backlogsPath = "/v1/consumer-backlogs"

	// jsonEscapeBytes is the most that JSON takes for one byte of a string, and consumerJSONBytes for the rest of a Consumer.
	jsonEscapeBytes   = 6
	consumerJSONBytes = 512
	// shardListJSONBytes is the most that BacklogRequest.Shards takes.
	shardListJSONBytes = control.MaxShardCount * len("16384,")
)

// ConsumerType tells consumer groups from checkpoints.
type ConsumerType string

// The values of ConsumerType.
const (
	ConsumerGroup      ConsumerType = "group"
	ConsumerCheckpoint ConsumerType = "checkpoint"
)

// Consumer is a consumer group or a checkpoint, as the brokers store it.
type Consumer struct {
	Type ConsumerType `json:"type"`
	// ID is hexadecimal.
	ID string `json:"id"`
	// Name and Filter are empty if only 4feb343 has written the consumer, or their shard was lost. It then has no Backlog.
	Name    string `json:"name"`
	Filter  string `json:"filter"`
	Subject string `json:"subject,omitempty"`
	// LacksCursor means that the shards that have answered hold only a checkpoint's name.
	LacksCursor bool `json:"lacks_cursor,omitempty"`
	// CursorShards has the shards that hold a checkpoint's cursor.
	CursorShards ShardProgression `json:"cursor_shards,omitzero"`
	// Progress passes the cursors of a consumer with a home between nodes, in base64. The cluster's list omits it.
	Progress string `json:"progress,omitempty"`
	Backlog
}

// Backlog describes the stored messages after a consumer's committed cursors.
type Backlog struct {
	PendingCount uint64 `json:"pending_count"`
	// LagMillis is the age of the oldest pending message.
	LagMillis int64 `json:"lag_ms"`
	// WindowRatio is that age, on the shard where the ratio is highest, divided by the retention window of the
	// message's topic. At 1, messages expire before they are handled.
	WindowRatio float64 `json:"window_ratio"`
	// DeadLetterCount counts the dead letters that are neither redelivered nor discarded.
	DeadLetterCount uint64 `json:"dead_letter_count"`
}

// Add includes the backlog on other shards.
func (b *Backlog) Add(other Backlog) {
	b.PendingCount += other.PendingCount
	b.DeadLetterCount += other.DeadLetterCount
	b.LagMillis = max(b.LagMillis, other.LagMillis)
	b.WindowRatio = max(b.WindowRatio, other.WindowRatio)
}

// GetLag returns LagMillis as a duration.
func (b *Backlog) GetLag() time.Duration { return time.Duration(b.LagMillis) * time.Millisecond }

// ConsumersRequest selects the consumers whose name or ID is Name, or all if that is empty.
type ConsumersRequest struct {
	Name string `json:"name,omitempty"`
	// Topic, unless it is empty, selects the consumers that receive it, and restricts their backlogs to it.
	Topic string `json:"-"`
}

// Validate accepts every request.
func (ConsumersRequest) Validate() error { return nil }

// BacklogRequest names the consumers whose backlogs a broker is to measure.
type BacklogRequest struct {
	Consumers []Consumer `json:"consumers"`
	// Shards, unless it is nil, is the sorted list of shards to which each Consumer.Progress is restricted.
	Shards ShardList `json:"shards,omitzero"`
}

// HasCursors reports whether the consumers' progress covers a shard.
func (r BacklogRequest) HasCursors(id wire.ShardID) bool {
	_, found := slices.BinarySearch(r.Shards, id)
	return found || r.Shards == nil
}

// Validate checks the filters.
func (r BacklogRequest) Validate() (err error) {
	for _, consumer := range r.Consumers {
		err = cmp.Or(err, filter.Validate(consumer.Filter))
	}
	return err
}

// ConsumerList is the answer of one broker, for the shards that it leads, or of all.
type ConsumerList struct {
	Consumers []Consumer `json:"consumers"`
	// The answer covers AnsweredShardCount shards. A cluster's answer lacks MissingShardCount.
	AnsweredShardCount int `json:"answered_shard_count"`
	MissingShardCount  int `json:"missing_shard_count"`
	// LedShards has the shards that one broker has read as their leader. A cluster's answer omits it.
	LedShards []wire.ShardID `json:"led_shards,omitempty"`
	// ReplicaShards has the shards of which one broker has a replica. Only its list of names has it.
	ReplicaShards ShardList `json:"replica_shards,omitzero"`
	// replicaShardsByAddress collects ReplicaShards in a cluster's answer.
	replicaShardsByAddress map[string][]wire.ShardID
}

// CheckComplete fails if the list lacks a shard.
func (l *ConsumerList) CheckComplete() error {
	if l.MissingShardCount > 0 {
		return fmt.Errorf("the leaders of %d shards did not answer or are changing, "+
			"or their surviving messages are on a broker without a replica, so the list is incomplete",
			l.MissingShardCount)
	}
	return nil
}

// Consumers lists consumers and runs commands on groups. Any node answers for the cluster.
type Consumers struct {
	Topology *Topology
	// ListStored and MeasureBacklogs read the shards that this node leads.
	ListStored      func(ctx context.Context, request ConsumersRequest) (*ConsumerList, error)
	MeasureBacklogs func(ctx context.Context, request BacklogRequest) (*ConsumerList, error)
	// RunCommand runs a command whose group is resolved, on this node's gateway.
	RunCommand func(ctx context.Context, command GroupCommand) (*GroupCommandResult, error)
}

// AddPeerRoutes serves the other nodes.
func (c *Consumers) AddPeerRoutes(mux *http.ServeMux) {
	mux.Handle("POST "+ConsumersPath, newPeerRequestHandler(c.ListStored))
	mux.Handle("POST "+backlogsPath, newPeerRequestHandler(c.MeasureBacklogs))
	c.addGroupCommandRoutes(mux)
}

func (c *Consumers) addAdminRoutes(mux *http.ServeMux) {
	mux.Handle("POST "+ConsumersPath, newRequestHandler(c.List))
	mux.Handle("POST "+GroupCommandPath, newRequestHandler(c.forwardCommand))
	mux.Handle("POST "+DeadLettersPath, newRequestHandler(c.listDeadLetters))
}

// List returns the cluster's consumers with their backlogs. That takes two rounds, since only one shard has a
// consumer's filter.
func (c *Consumers) List(ctx context.Context, request ConsumersRequest) (*ConsumerList, error) {
	list, err := c.listNames(ctx, request)
	if err != nil {
		return nil, err
	}
	measuredConsumers := list.Consumers
	if request.Topic != "" {
		list.Consumers = slices.DeleteFunc(list.Consumers, func(consumer Consumer) bool {
			return consumer.Filter == "" || !filter.Match([]byte(consumer.Filter), []byte(request.Topic))
		})
		measuredConsumers = slices.Clone(list.Consumers)
		for index := range measuredConsumers {
			measuredConsumers[index].Filter = request.Topic
		}
	}
	byID := make(map[string]*Consumer)
	for index := range list.Consumers {
		byID[list.Consumers[index].ID] = &list.Consumers[index]
	}
	isMeasured, shardCount := make(map[string]bool), list.AnsweredShardCount+list.MissingShardCount
	for _, part := range splitBacklogRequest(measuredConsumers) {
		measured, err := c.askBrokers(ctx, backlogsPath, newRequestBuilder(part, list.replicaShardsByAddress, shardCount))
		if err != nil {
			return nil, err
		}
		list.MissingShardCount = max(list.MissingShardCount, measured.MissingShardCount)
		for _, consumer := range measured.Consumers {
			if isMeasured[consumer.ID] {
				consumer.DeadLetterCount = 0 // The first part of its progress has counted all.
			}
			if listed := byID[consumer.ID]; listed != nil {
				listed.Add(consumer.Backlog)
			}
		}
		for _, consumer := range part.Consumers {
			isMeasured[consumer.ID] = true
		}
	}
	for index := range list.Consumers {
		list.Consumers[index].Progress = ""
	}
	return list, nil
}

func (c *Consumers) listNames(ctx context.Context, request ConsumersRequest) (*ConsumerList, error) {
	list, err := c.askBrokers(ctx, ConsumersPath, func([]string) any { return request })
	if err != nil {
		return nil, err
	}
	selectConsumers(list, request)
	return list, nil
}

// selectConsumers merges the brokers' entries for each consumer, and keeps those that request names.
func selectConsumers(list *ConsumerList, request ConsumersRequest) {
	byID := make(map[string]Consumer)
	for _, consumer := range list.Consumers {
		merged, found := byID[consumer.ID]
		lacksCursor := consumer.LacksCursor && (!found || merged.LacksCursor)
		cursorShards := merged.CursorShards.Merge(consumer.CursorShards)
		if merged.Name == "" || len(consumer.Progress) > len(merged.Progress) {
			merged = consumer
		}
		merged.LacksCursor, merged.CursorShards = lacksCursor, cursorShards
		byID[consumer.ID] = merged
	}
	maps.DeleteFunc(byID, func(id string, consumer Consumer) bool {
		// A delayed save can write the name of a deleted checkpoint, although the shards refuse its cursors.
		isDeleted := consumer.LacksCursor && list.MissingShardCount == 0
		return isDeleted || request.Name != "" && request.Name != consumer.Name && request.Name != id
	})
	list.Consumers = slices.SortedFunc(maps.Values(byID), func(a, b Consumer) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Filter, b.Filter), cmp.Compare(a.ID, b.ID))
	})
}

// newRequestBuilder gives each host only the cursors of its replicas, so that the bytes sent do not grow with the
// hosts. Those of its led shards would not do, since a follower can be elected meanwhile, or count an archive.
func newRequestBuilder(
	request BacklogRequest, shardsByAddress map[string][]wire.ShardID, shardCount int,
) func(addresses []string) any {
	getSummaries := sync.OnceValue(func() (summaries []ProgressSummary) {
		for _, consumer := range request.Consumers {
			summaries = append(summaries, DecodeProgressSummary(consumer.Progress))
			runtime.Gosched() // Hundreds of groups would keep the event loop from its only processor.
		}
		return summaries
	})
	return func(addresses []string) any {
		shards := []wire.ShardID{}
		for _, address := range addresses {
			if shardsByAddress[address] == nil {
				return request
			}
			shards = append(shards, shardsByAddress[address]...)
		}
		slices.Sort(shards)
		if shards = slices.Compact(shards); len(shards) == shardCount {
			return request
		}
		restricted := BacklogRequest{Consumers: slices.Clone(request.Consumers), Shards: shards}
		for index, summary := range getSummaries() {
			restricted.Consumers[index].Progress = summary.encodeShards(restricted.Shards)
			runtime.Gosched()
		}
		return restricted
	}
}

// askBrokers concatenates the brokers' answers. buildRequest gets the addresses of one host's brokers.
func (c *Consumers) askBrokers(
	ctx context.Context, path string, buildRequest func(addresses []string) any,
) (*ConsumerList, error) {
	status, err := c.Topology.getStatus(ctx)
	if err != nil {
		return nil, err
	}
	shardCount, brokers := status.ShardCount, selectNodes(status, c.Topology.mayLead)
	buildCall := func(addresses []string) nodeCall {
		return selectPeerEncoding(status).newCall(path, buildRequest(addresses), storageCallTimeout)
	}
	merged := &ConsumerList{replicaShardsByAddress: make(map[string][]wire.ShardID)}
	var coverage shardCoverage
	for index, encoded := range c.Topology.callHosts(ctx, brokers, buildCall) {
		var answer ConsumerList
		if encoded.decode(&answer) != nil {
			continue
		}
		merged.replicaShardsByAddress[brokers[index].Address] = answer.ReplicaShards
		merged.Consumers = append(merged.Consumers, answer.Consumers...)
		coverage.addAnswer(answer.AnsweredShardCount, answer.LedShards)
	}
	coveredCount, singleCount := coverage.countShards(shardCount)
	merged.AnsweredShardCount, merged.MissingShardCount = coveredCount, shardCount-coveredCount
	if path == backlogsPath {
		// Unlike a name, a backlog counts twice if two leaders report it.
		merged.MissingShardCount = shardCount - singleCount
	}
	return merged, nil
}

// splitBacklogRequest divides the consumers that have a filter into requests within maxRequestBytes. A request has
// at most one part of a consumer's progress.
func splitBacklogRequest(consumers []Consumer) (requests []BacklogRequest) {
	remainingBytes := 0
	for _, consumer := range consumers {
		if consumer.Filter == "" {
			continue
		}
		textBytes := consumerJSONBytes + jsonEscapeBytes*(len(consumer.Name)+len(consumer.Filter)+len(consumer.Subject))
		for index, progress := range splitProgress(consumer.Progress) {
			consumer.Progress = progress
			if index > 0 || textBytes+len(progress) > remainingBytes {
				requests = append(requests, BacklogRequest{})
				remainingBytes = maxRequestBytes - shardListJSONBytes
			}
			last := &requests[len(requests)-1]
			last.Consumers = append(last.Consumers, consumer)
			remainingBytes -= textBytes + len(progress)
		}
	}
	return requests
}
