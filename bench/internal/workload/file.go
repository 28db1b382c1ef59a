// Package workload parses workload files and expands them into plans.
//
// A Plan is a pure function of the file, the seed and the scale. Every generator process and the
// auditor compute the same plan independently, so no schedule crosses a process boundary.
// Files and plans are immutable and safe for concurrent use.
package workload

import (
	"errors"
	"fmt"
	"strings"

	"github.com/BurntSushi/toml"
)

// Values of the keys scale_dimension, arrival, action and target.
const (
	ScaleTopics      = "topics"
	ScaleSubscribers = "subscribers"
	ScalePublishers  = "publishers"

	ArrivalPoisson      = "poisson"
	ArrivalPeriodic     = "periodic"
	ArrivalSynchronized = "synchronized"
	ArrivalBurst        = "burst"

	ActionKill       = "kill"
	ActionRestart    = "restart"
	ActionPause      = "pause"
	ActionIsolate    = "isolate"
	ActionDisconnect = "disconnect"

	TargetBroker  = "broker"
	TargetIngress = "ingress"
	TargetEgress  = "egress"
	TargetMachine = "machine"
)

// Limits of payload_bytes. The minimum is the size of the generator's payload header.
const (
	MinPayloadBytes = 32
	MaxPayloadBytes = 1 << 20
)

// File is a workload file with defaults applied. docs/benchmark.md describes each key.
type File struct {
	Timeline
	TopicClasses     []TopicClass
	SubscriberGroups []SubscriberGroup
	Faults           []Fault
}

// Timeline holds the top-level keys.
type Timeline struct {
	Seed             int64   `toml:"seed"`
	WarmupSeconds    float64 `toml:"warmup_s"`
	DurationSeconds  float64 `toml:"duration_s"`
	DrainSeconds     float64 `toml:"drain_s"`
	RetentionSeconds float64 `toml:"retention_s"`
}

// Ramp holds the keys that delay the start of a table's clients.
type Ramp struct {
	StartSeconds *float64 `toml:"start_s"`
	RampSeconds  float64  `toml:"ramp_s"`
}

// TopicClass is a [[topic_class]] table.
type TopicClass struct {
	Ramp
	Name               string       `toml:"name"`
	NamePattern        string       `toml:"name_pattern"`
	TopicCount         int          `toml:"topic_count"`
	ScaleDimension     string       `toml:"scale_dimension"`
	LifetimeSeconds    float64      `toml:"lifetime_s"`
	PublishersPerTopic int          `toml:"publishers_per_topic"`
	ConnectionCount    int          `toml:"connection_count"`
	PublishRate        float64      `toml:"publish_rate_per_s"`
	ZipfExponent       float64      `toml:"zipf_exponent"`
	Arrival            string       `toml:"arrival"`
	BurstSize          int          `toml:"burst_size"`
	PayloadBytes       Distribution `toml:"payload_bytes"`
}

// SubscriberGroup is a [[subscriber_group]] table.
type SubscriberGroup struct {
	Ramp
	Name                string       `toml:"name"`
	TopicClass          string       `toml:"topic_class"`
	SubscribersPerTopic Distribution `toml:"subscribers_per_topic"`
	ConnectionCount     int          `toml:"connection_count"`
	ChurnRate           float64      `toml:"churn_rate_per_s"`
	ReconnectRate       float64      `toml:"reconnect_rate_per_s"`
	OfflineSeconds      Distribution `toml:"offline_s"`
	ReadLimit           float64      `toml:"read_limit_per_s"`
}

// Fault is a [[fault]] table.
type Fault struct {
	AtSeconds       *float64     `toml:"at_s"`
	Action          string       `toml:"action"`
	Target          string       `toml:"target"`
	DurationSeconds Distribution `toml:"duration_s"`
	TargetCount     int          `toml:"target_count"`
	ReplicaOf       string       `toml:"replica_of"`
	Fraction        float64      `toml:"fraction"`
}

// ParseFile decodes and validates the text of a workload file.
func ParseFile(text string) (*File, error) {
	document := struct {
		Timeline
		TopicClasses     []toml.Primitive `toml:"topic_class"`
		SubscriberGroups []toml.Primitive `toml:"subscriber_group"`
		Faults           []toml.Primitive `toml:"fault"`
	}{Timeline: Timeline{Seed: 1, WarmupSeconds: 10, DurationSeconds: 60, DrainSeconds: 30, RetentionSeconds: 600}}
	metadata, err := toml.Decode(text, &document)
	if err != nil {
		return nil, err
	}
	classes, classErr := decodeTables(&metadata, document.TopicClasses, TopicClass{
		NamePattern: "{name}/{index}/{generation}", TopicCount: 1, ScaleDimension: ScaleTopics, PublishersPerTopic: 1,
		PublishRate: 1, Arrival: ArrivalPoisson, BurstSize: 10, PayloadBytes: newConstant(200),
	})
	groups, groupErr := decodeTables(&metadata, document.SubscriberGroups, SubscriberGroup{
		SubscribersPerTopic: newConstant(1), OfflineSeconds: newConstant(5),
	})
	faults, faultErr := decodeTables(&metadata, document.Faults, Fault{
		DurationSeconds: newConstant(0), TargetCount: 1, Fraction: 1,
	})
	if err := errors.Join(classErr, groupErr, faultErr); err != nil {
		return nil, err
	}
	var unknownKeys []string
	for _, key := range metadata.Undecoded() {
		unknownKeys = append(unknownKeys, key.String())
	}
	if len(unknownKeys) > 0 {
		return nil, fmt.Errorf("unknown key %s", strings.Join(unknownKeys, ", "))
	}
	file := &File{Timeline: document.Timeline, TopicClasses: classes, SubscriberGroups: groups, Faults: faults}
	if err := file.validate(); err != nil {
		return nil, err
	}
	return file, nil
}

func decodeTables[T any](metadata *toml.MetaData, primitives []toml.Primitive, defaults T) ([]T, error) {
	tables := make([]T, len(primitives))
	for i, primitive := range primitives {
		tables[i] = defaults
		if err := metadata.PrimitiveDecode(primitive, &tables[i]); err != nil {
			return nil, err
		}
	}
	return tables, nil
}
