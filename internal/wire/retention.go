package wire

import (
	"fmt"
	"time"
)

const (
	// MaxRetentionRuleCount bounds the rules, each of which visits the messages of every shard once.
	MaxRetentionRuleCount = 32
	// MaxStoredRuleCount includes the unset rules whose expired messages are still in a shard's stream.
	MaxStoredRuleCount = 8 * MaxRetentionRuleCount
	// MinRuleRetention outlasts a failover, so that a subscriber that keeps up gets no gap.
	MinRuleRetention = 5 * time.Second
)

// RetentionRule keeps the messages of the topics that match Filter for Retention instead of the cluster's window.
type RetentionRule struct {
	Filter    string        `json:"filter"`
	Retention time.Duration `json:"retention"`
	// IsMQTTLatestOnly makes the topics latest-only for MQTT subscriptions, apart from shared ones and those at QoS 2.
	IsMQTTLatestOnly bool `json:"mqtt_latest_only,omitzero"`
}

// RetentionPolicy is the set of a cluster's rules. Of those that match a topic, the shortest applies.
type RetentionPolicy struct {
	// Version is that of the catalog's state in which the rules last changed.
	Version uint64 `json:"version"`
	// Rules is sorted by filter.
	Rules []RetentionRule `json:"rules"`
}

// Append appends a CommandSetRetention. It ends with the index of each rule with IsMQTTLatestOnly, so a policy without
// one has the format of the previous release.
func (p *RetentionPolicy) Append(buffer []byte) []byte {
	buffer = append(AppendUint64(append(buffer, byte(CommandSetRetention)), p.Version), byte(len(p.Rules)))
	for _, rule := range p.Rules {
		buffer = AppendUint64(AppendBytes16(buffer, rule.Filter), uint64(rule.Retention))
	}
	for index, rule := range p.Rules {
		if rule.IsMQTTLatestOnly {
			buffer = append(buffer, byte(index))
		}
	}
	return buffer
}

// Decode parses a CommandSetRetention, including its kind.
func (p *RetentionPolicy) Decode(command []byte) error {
	r := NewReader(command)
	r.ReadUint8()
	p.Version, p.Rules = r.ReadUint64(), nil
	for range r.ReadUint8() {
		p.Rules = append(p.Rules, RetentionRule{Filter: r.ReadString(), Retention: time.Duration(r.ReadUint64())})
	}
	for minIndex := 0; r.HasMore(); {
		index := int(r.ReadUint8())
		if index < minIndex || index >= len(p.Rules) {
			return fmt.Errorf("%w retention command: latest-only rule has index %d, expected %d to %d",
				ErrMalformed, index, minIndex, len(p.Rules)-1)
		}
		p.Rules[index].IsMQTTLatestOnly, minIndex = true, index+1
	}
	return r.Finish("retention command")
}
