// Package filter validates topic filters and matches them against topic names.
//
// As in MQTT, "+" matches one level, and a final "#" matches the parent level and any number of
// levels below it. No filter matches a name that starts with "$", except that a redelivery
// (wire.FormatRedeliveryTopic) counts as its original topic. A Trie is not safe for concurrent use.
package filter

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/hivelane/hivelane/internal/wire"
)

// HasWildcard reports whether name is meant as a filter.
func HasWildcard(name string) bool { return strings.ContainsAny(name, "+#") }

// Validate checks a filter. One without a wildcard is valid. The error wraps wire.ErrInvalidTopic.
func Validate(filter string) error {
	if !HasWildcard(filter) {
		return wire.ValidateTopic([]byte(filter))
	}
	for rest, hasMore := filter, true; hasMore; {
		var level string
		level, rest, hasMore = strings.Cut(rest, "/")
		if level != "+" && (level != "#" || hasMore) && HasWildcard(level) {
			return fmt.Errorf(`%w %.200q: "+" must be a whole level, and "#" the whole last level`, wire.ErrInvalidTopic, filter)
		}
	}
	return wire.ValidateFilterText([]byte(filter))
}

// cutLevel is inlined. Levels are short, so the calls of bytes.Cut would take longer than this loop.
func cutLevel(name []byte) (level, rest []byte, hasMore bool) {
	for index, character := range name {
		if character == '/' {
			return name[:index], name[index+1:], true
		}
	}
	return name, nil, false
}

// IsReserved reports whether no filter matches topic, which is no redelivery.
func IsReserved(topic []byte) bool { return len(topic) > 0 && topic[0] == '$' }

// Match reports whether a valid filter matches topic. If topic is itself a filter, it reports whether
// filter matches every name that topic does.
func Match(filter, topic []byte) bool {
	_, topic = wire.SplitRedeliveryTopic(topic)
	if IsReserved(topic) {
		return false
	}
	for {
		filterLevel, filterRest, filterHasMore := cutLevel(filter)
		if string(filterLevel) == "#" {
			return true
		}
		topicLevel, topicRest, topicHasMore := cutLevel(topic)
		switch {
		case string(topicLevel) == "#", string(filterLevel) != "+" && !bytes.Equal(filterLevel, topicLevel):
			return false
		case !topicHasMore:
			return !filterHasMore || string(filterRest) == "#"
		case !filterHasMore:
			return false
		}
		filter, topic = filterRest, topicRest
	}
}

// CanMatchShard reports whether a topic that matches pattern can belong to shard.
func CanMatchShard(pattern string, shard wire.ShardID, cluster *wire.Cluster) bool {
	if !HasWildcard(pattern) {
		return cluster.FindShard([]byte(pattern)) == shard
	}
	onlyShard, isConfined := cluster.FindFilterShard([]byte(pattern))
	return !isConfined || onlyShard == shard
}
