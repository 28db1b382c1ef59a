package wire

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

const (
	// MaxShardKeyCount and MaxShardKeyBytes bound the comparisons that precede the hash of each topic.
	MaxShardKeyCount = 16
	MaxShardKeyBytes = 128
)

// ShardKeys is a cluster's set of shard keys. A key is a pattern of literal levels and "+", such as "trip/+". If the
// first levels of a topic match a key, only those levels select its shard. So all topics of "trip/42/#" share one.
//
// No topic matches two keys, and no key matches a name that starts with "$". The zero value is empty, and equal sets
// compare equal: the value has the sorted keys, each after a byte with its size.
// Only ParseShardKeys makes one.
type ShardKeys string

// ParseShardKeys returns the set of patterns, or an error if one is invalid or two overlap.
func ParseShardKeys(patterns ...string) (ShardKeys, error) {
	patterns = slices.Compact(slices.Sorted(slices.Values(patterns)))
	if len(patterns) > MaxShardKeyCount {
		return "", fmt.Errorf("there are %d shard keys, expected at most %d", len(patterns), MaxShardKeyCount)
	}
	var keys ShardKeys
	for index, pattern := range patterns {
		if err := validateShardKey(pattern); err != nil {
			return "", err
		}
		for _, other := range patterns[:index] {
			if canMatchSameTopic(other, pattern) {
				return "", fmt.Errorf("the shard keys %q and %q overlap: a topic may match only one", other, pattern)
			}
		}
		keys += ShardKeys(append([]byte{byte(len(pattern))}, pattern...))
	}
	return keys, nil
}

func validateShardKey(pattern string) error {
	if len(pattern) == 0 || len(pattern) > MaxShardKeyBytes {
		return fmt.Errorf("shard key %.128q has %d bytes, expected 1 to %d", pattern, len(pattern), MaxShardKeyBytes)
	}
	for level := range strings.SplitSeq(pattern, "/") {
		if level != "+" && strings.ContainsAny(level, "+#") {
			return fmt.Errorf(`shard key %q has the level %q, expected a literal or "+"; a key covers all levels below `+
				`its own, so "trip/+" is the key for "trip/42/#"`, pattern, level)
		}
	}
	if strings.Contains(pattern, ",") || strings.TrimSpace(pattern) != pattern {
		return fmt.Errorf("shard key %q has a comma, or starts or ends with a space", pattern)
	}
	if strings.HasSuffix(pattern, "/") {
		return fmt.Errorf(`shard key %q ends with "/", expected a last level such as in "trip/+"`, pattern)
	}
	if err := ValidateFilterText([]byte(pattern)); err != nil {
		return fmt.Errorf("shard key: %w", err)
	}
	return nil
}

// canMatchSameTopic reports whether two keys agree in all levels of the shorter one.
func canMatchSameTopic(first, second string) bool {
	firstLevels, secondLevels := strings.Split(first, "/"), strings.Split(second, "/")
	for index := range min(len(firstLevels), len(secondLevels)) {
		if a, b := firstLevels[index], secondLevels[index]; a != b && a != "+" && b != "+" {
			return false
		}
	}
	return true
}

// IsZero reports whether the set is empty.
func (k ShardKeys) IsZero() bool { return k == "" }

// List returns the sorted keys.
func (k ShardKeys) List() (keys []string) {
	for k != "" {
		key, rest := k.cutFirstKey()
		keys, k = append(keys, key), rest
	}
	return keys
}

// cutFirstKey needs a set that is not empty. It accepts a truncated key, since the SDK gets the set from the network.
func (k ShardKeys) cutFirstKey() (key string, rest ShardKeys) {
	end := min(1+int(k[0]), len(k))
	return string(k[1:end]), k[end:]
}

// String returns the keys for a message to an operator.
func (k ShardKeys) String() string {
	if k.IsZero() {
		return "none"
	}
	return strings.Join(k.List(), ",")
}

// MarshalJSON encodes the result of List.
func (k ShardKeys) MarshalJSON() ([]byte, error) { return json.Marshal(k.List()) }

// UnmarshalJSON is the inverse of MarshalJSON.
func (k *ShardKeys) UnmarshalJSON(encoded []byte) (err error) {
	var patterns []string
	if err = json.Unmarshal(encoded, &patterns); err == nil {
		*k, err = ParseShardKeys(patterns...)
	}
	return err
}

// Match returns the key that the first levels of name match, and those levels. key is empty if there is none.
func (k ShardKeys) Match(name []byte) (key string, prefix []byte) {
	if len(name) == 0 || name[0] == '$' {
		return "", nil
	}
	for k != "" {
		key, k = k.cutFirstKey()
		if prefixBytes := matchShardKey(key, name); prefixBytes >= 0 {
			return key, name[:prefixBytes]
		}
	}
	return "", nil
}

// matchShardKey returns the size of the first levels of name if they match key, and otherwise -1.
func matchShardKey(key string, name []byte) int {
	end := 0
	for index := range len(key) {
		switch {
		case key[index] == '+':
			for end < len(name) && name[end] != '/' {
				end++
			}
		case end < len(name) && name[end] == key[index]:
			end++
		default:
			return -1
		}
	}
	if end < len(name) && name[end] != '/' {
		return -1
	}
	return end
}

// HashToShard returns the shard of a record's key, or of a topic that matches no shard key. Any other topic needs
// Cluster.FindShard. Changing the hash would move every topic.
func HashToShard(name []byte, shardCount int) ShardID {
	return FindShardOfHash(xxhash.Sum64(name), shardCount)
}

// FindShardOfHash is HashToShard for the XXH64 of a name.
func FindShardOfHash(hash uint64, shardCount int) ShardID {
	return ShardID(hash >> 32 * uint64(shardCount) >> 32)
}

// FindShard returns the shard that holds topic.
func (c *Cluster) FindShard(topic []byte) ShardID {
	if !c.ShardKeys.IsZero() {
		if key, prefix := c.ShardKeys.Match(topic); key != "" {
			topic = prefix
		}
	}
	return HashToShard(topic, c.ShardCount)
}

// FindFilterShard returns the shard of all topics that match filter, if a shard key confines it to one. Any other
// filter is wide: it reads every shard.
func (c *Cluster) FindFilterShard(filter []byte) (shard ShardID, isConfined bool) {
	key, prefix := c.ShardKeys.Match(filter)
	if key == "" || bytes.ContainsAny(prefix, "+#") {
		return 0, false
	}
	return HashToShard(prefix, c.ShardCount), true
}

// NarrowPartition returns the shards of a valid partition that filter reads: one or none if it is confined.
func (c *Cluster) NarrowPartition(filter []byte, partition Partition) Partition {
	shard, isConfined := c.FindFilterShard(filter)
	switch count := uint32(c.ShardCount); {
	case !isConfined:
		return partition
	case partition.Contains(shard):
		return Partition{Index: uint32(shard), Count: count}
	default:
		return Partition{Index: count, Count: count + 1}
	}
}
