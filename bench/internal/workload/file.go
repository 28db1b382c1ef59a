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

	"github.com/pelletier/go-toml/v2"
)

// Values of the keys scale_dimension, arrival, action and target.
const (
	ScaleTopics      = "topics"
	ScaleSubscribers = "subscribers"
	ScalePublishers  = "publishers"
	ScalePhones      = "phones"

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

const byteOrderMark = "\ufeff"

// File is a workload file with defaults applied. docs/workloads.md describes each key.
type File struct {
	Timeline
	ShardKeys        []string          `toml:"shard_keys"`
	RealPhones       *RealPhones       `toml:"real_phones"`
	TopicClasses     []TopicClass      `toml:"topic_class"`
	SubscriberGroups []SubscriberGroup `toml:"subscriber_group"`
	Faults           []Fault           `toml:"fault"`
}

// Timeline holds the top-level keys.
type Timeline struct {
	Seed                   int64   `toml:"seed"`
	WarmupSeconds          float64 `toml:"warmup_s"`
	DurationSeconds        float64 `toml:"duration_s"`
	DrainSeconds           float64 `toml:"drain_s"`
	ResponseTimeoutSeconds float64 `toml:"response_timeout_s"`
	RetentionSeconds       float64 `toml:"retention_s"`
}

// RealPhones is the [real_phones] table.
type RealPhones struct {
	SessionExpirySeconds  int     `toml:"session_expiry_s"`
	WillDelaySeconds      int     `toml:"will_delay_s"`
	ReconnectDelaySeconds float64 `toml:"reconnect_delay_s"`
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
	PartitionCount     int          `toml:"partition_count"`
	ScaleDimension     string       `toml:"scale_dimension"`
	LifetimeSeconds    float64      `toml:"lifetime_s"`
	PublishersPerTopic int          `toml:"publishers_per_topic"`
	ConnectionCount    int          `toml:"connection_count"`
	PublishRate        float64      `toml:"publish_rate_per_s"`
	ZipfExponent       float64      `toml:"zipf_exponent"`
	Arrival            string       `toml:"arrival"`
	BurstSize          int          `toml:"burst_size"`
	PayloadBytes       Distribution `toml:"-"`
}

// SubscriberGroup is a [[subscriber_group]] table.
type SubscriberGroup struct {
	Ramp
	Name                string       `toml:"name"`
	TopicClass          string       `toml:"topic_class"`
	SubscribersPerTopic Distribution `toml:"-"`
	ConnectionCount     int          `toml:"connection_count"`
	ChurnRate           float64      `toml:"churn_rate_per_s"`
	ReconnectRate       float64      `toml:"reconnect_rate_per_s"`
	OfflineSeconds      Distribution `toml:"-"`
	ReadLimit           float64      `toml:"read_limit_per_s"`
	FilterPattern       string       `toml:"filter_pattern"`
	PhonesOf            []string     `toml:"phones_of"`
	MembersPerPartition int          `toml:"members_per_partition"`
}

// Fault is a [[fault]] table.
type Fault struct {
	AtSeconds       *float64     `toml:"at_s"`
	Action          string       `toml:"action"`
	Target          string       `toml:"target"`
	DurationSeconds Distribution `toml:"-"`
	TargetCount     int          `toml:"target_count"`
	ReplicaOf       string       `toml:"replica_of"`
	Fraction        float64      `toml:"fraction"`
}

// ParseFile decodes and validates the text of a workload file.
func ParseFile(text string) (*File, error) {
	text = strings.TrimPrefix(text, byteOrderMark)
	// Only this pass can name the line of a value that has the wrong type.
	if err := toml.Unmarshal([]byte(text), &File{}); err != nil {
		if decodeErr, hasPosition := errors.AsType[*toml.DecodeError](err); hasPosition {
			line, _ := decodeErr.Position()
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		return nil, err
	}
	document := struct {
		Timeline
		ShardKeys        []string         `toml:"shard_keys"`
		RealPhones       *RealPhones      `toml:"real_phones"`
		TopicClasses     []map[string]any `toml:"topic_class"`
		SubscriberGroups []map[string]any `toml:"subscriber_group"`
		Faults           []map[string]any `toml:"fault"`
	}{Timeline: Timeline{
		Seed: 1, WarmupSeconds: 10, DurationSeconds: 60, DrainSeconds: 30, ResponseTimeoutSeconds: 10, RetentionSeconds: 600,
	}}
	if err := decodeStrictly(text, "", &document); err != nil {
		return nil, err
	}
	classes, classErr := decodeTables("topic_class", document.TopicClasses, TopicClass{
		NamePattern: "{name}/{index}/{generation}", TopicCount: 1, ScaleDimension: ScaleTopics, PublishersPerTopic: 1,
		PublishRate: 1, Arrival: ArrivalPoisson, BurstSize: 10, PayloadBytes: newConstant(200), PartitionCount: 1,
	}, func(class *TopicClass) distributionKeys {
		return distributionKeys{"payload_bytes": &class.PayloadBytes}
	})
	groups, groupErr := decodeTables("subscriber_group", document.SubscriberGroups, SubscriberGroup{
		SubscribersPerTopic: newConstant(1), OfflineSeconds: newConstant(5),
	}, func(group *SubscriberGroup) distributionKeys {
		return distributionKeys{"subscribers_per_topic": &group.SubscribersPerTopic, "offline_s": &group.OfflineSeconds}
	})
	faults, faultErr := decodeTables("fault", document.Faults, Fault{
		DurationSeconds: newConstant(0), TargetCount: 1, Fraction: 1,
	}, func(fault *Fault) distributionKeys { return distributionKeys{"duration_s": &fault.DurationSeconds} })
	if err := errors.Join(classErr, groupErr, faultErr); err != nil {
		return nil, err
	}
	file := &File{
		Timeline: document.Timeline, ShardKeys: document.ShardKeys, RealPhones: document.RealPhones,
		TopicClasses: classes, SubscriberGroups: groups, Faults: faults,
	}
	if err := file.validate(); err != nil {
		return nil, err
	}
	return file, nil
}

// distributionKeys maps the keys of a table that take a distribution to their fields.
type distributionKeys map[string]*Distribution

// decodeTables encodes each table again and decodes it over defaults, which the library has no notion of.
func decodeTables[T any](name string, rawTables []map[string]any, defaults T, listDistributions func(*T) distributionKeys) ([]T, error) {
	tables := make([]T, len(rawTables))
	for i, raw := range rawTables {
		tables[i] = defaults
		for key, distribution := range listDistributions(&tables[i]) {
			if value, isSet := raw[key]; isSet {
				if err := distribution.parseValue(value); err != nil {
					return nil, fmt.Errorf("table %d: %s.%s: %w", i+1, name, key, err)
				}
				delete(raw, key)
			}
		}
		text, err := toml.Marshal(raw)
		if err == nil {
			err = decodeStrictly(string(text), name+".", &tables[i])
		}
		if err != nil {
			return nil, fmt.Errorf("table %d: %w", i+1, err)
		}
	}
	return tables, nil
}

func decodeStrictly(text, keyPrefix string, value any) error {
	err := toml.NewDecoder(strings.NewReader(text)).DisallowUnknownFields().Decode(value)
	unknown, hasUnknownKeys := errors.AsType[*toml.StrictMissingError](err)
	if !hasUnknownKeys {
		return err
	}
	var keys []string
	for _, keyErr := range unknown.Errors {
		keys = append(keys, keyPrefix+strings.Join(keyErr.Key(), "."))
	}
	return fmt.Errorf("unknown key %s", strings.Join(keys, ", "))
}
