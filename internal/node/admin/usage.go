package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

const (
	// UsagePath answers a UsageRequest with a Usage.
	UsagePath = "/v1/usage"
	// MaxUsageRowCount limits each list of a Usage.
	MaxUsageRowCount = 1000
)

// UsageRequest selects and groups the stored bytes.
type UsageRequest struct {
	// Filter, unless it is empty, leaves out other topics and the state that has no topic.
	Filter string `json:"filter"`
	// Depth is the number of levels in a prefix.
	Depth int `json:"depth"`
}

// Validate checks the request's fields.
func (r UsageRequest) Validate() error {
	if r.Depth < 1 {
		return fmt.Errorf("depth is %d, expected at least 1", r.Depth)
	}
	if r.Filter == "" {
		return nil
	}
	return filter.Validate(r.Filter)
}

// UsageRow is what one replica of each shard stores for a topic prefix or a principal.
type UsageRow struct {
	Name               string `json:"name,omitempty"`
	Bytes              int64  `json:"bytes"`
	MessageBytes       int64  `json:"message_bytes"`
	RetainedBytes      int64  `json:"retained_bytes"`
	TopicBytes         int64  `json:"topic_bytes"`
	DeduplicationBytes int64  `json:"deduplication_bytes"`
	// RecordBytes are sessions, wills, checkpoints and pins.
	RecordBytes int64 `json:"record_bytes"`
	// Key identifies a principal. A broker may not know the Name of one.
	Key uint32 `json:"key,omitempty"`
}

// Add adds the bytes of other.
func (r *UsageRow) Add(other UsageRow) {
	r.Name, r.Key = cmp.Or(r.Name, other.Name), cmp.Or(r.Key, other.Key)
	r.Bytes += other.Bytes
	r.MessageBytes += other.MessageBytes
	r.RetainedBytes += other.RetainedBytes
	r.TopicBytes += other.TopicBytes
	r.DeduplicationBytes += other.DeduplicationBytes
	r.RecordBytes += other.RecordBytes
}

// Usage is an estimate from samples. Its lists are in order of descending size.
type Usage struct {
	// SampledShardCount is below ShardCount if a shard had no leader that answered, or two.
	ShardCount        int        `json:"shard_count"`
	SampledShardCount int        `json:"sampled_shard_count"`
	Total             UsageRow   `json:"total"`
	Prefixes          []UsageRow `json:"prefixes"`
	Principals        []UsageRow `json:"principals"`
	// LedShards has the shards that one broker has sampled as their leader. A cluster's answer omits it.
	LedShards []wire.ShardID `json:"led_shards,omitempty"`
}

// UsageTable sums rows by key in bounded memory.
type UsageTable[Key comparable] map[Key]UsageRow

// Add adds row to that of key. A table that has grown large forgets its smallest rows.
func (t UsageTable[Key]) Add(key Key, row UsageRow) {
	row.Add(t[key])
	t[key] = row
	if len(t) < 8*MaxUsageRowCount {
		return
	}
	smallestBytes := t.ListLargest()[MaxUsageRowCount-1].Bytes
	maps.DeleteFunc(t, func(_ Key, row UsageRow) bool { return row.Bytes <= smallestBytes && len(t) > MaxUsageRowCount })
}

// ListLargest returns up to MaxUsageRowCount rows.
func (t UsageTable[Key]) ListLargest() []UsageRow {
	rows := slices.AppendSeq([]UsageRow{}, maps.Values(t))
	slices.SortFunc(rows, func(a, b UsageRow) int {
		return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Key, b.Key))
	})
	return rows[:min(len(rows), MaxUsageRowCount)]
}

func (s *Storage) readClusterUsage(ctx context.Context, request UsageRequest) (*Usage, error) {
	reports, shardCount, err := callBrokers[Usage](ctx, s.Topology, UsagePath, request)
	if err != nil {
		return nil, err
	}
	usage, prefixes, principals := &Usage{ShardCount: shardCount}, UsageTable[string]{}, UsageTable[uint32]{}
	var coverage shardCoverage
	for _, report := range reports {
		coverage.addAnswer(report.SampledShardCount, report.LedShards)
		usage.Total.Add(report.Total)
		for _, row := range report.Prefixes {
			prefixes.Add(row.Name, row)
		}
		for _, row := range report.Principals {
			principals.Add(row.Key, row)
		}
	}
	_, usage.SampledShardCount = coverage.countShards(shardCount)
	usage.Prefixes, usage.Principals = prefixes.ListLargest(), principals.ListLargest()
	for index := range usage.Principals {
		row := &usage.Principals[index]
		row.Name = cmp.Or(row.Name, s.DescribeKey(row.Key))
	}
	return usage, nil
}
