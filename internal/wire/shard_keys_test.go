package wire

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"
)

func newKeyedCluster(t testing.TB, patterns ...string) *Cluster {
	keys, err := ParseShardKeys(patterns...)
	if err != nil {
		t.Fatal(err)
	}
	return &Cluster{ShardCount: 16384, ShardKeys: keys}
}

func TestInvalidShardKeysAreRefused(t *testing.T) {
	var excessive []string
	for index := range MaxShardKeyCount + 1 {
		excessive = append(excessive, fmt.Sprintf("key%d/+", index))
	}
	for _, test := range []struct {
		patterns []string
		expected string
	}{
		{[]string{""}, "has 0 bytes"},
		{[]string{strings.Repeat("x", MaxShardKeyBytes+1)}, "has 129 bytes"},
		{[]string{"trip/#"}, `has the level "#"`},
		{[]string{"trip+"}, `has the level "trip+"`},
		{[]string{"trip/"}, `ends with "/"`},
		{[]string{" trip/+"}, "with a space"},
		{[]string{"$share/+"}, "reserved"},
		{[]string{"trip\n/+"}, "control character"},
		{[]string{"trip/+", "trip/+/leg/+"}, "overlap"},
		{[]string{"trip/+", "+/7"}, "overlap"},
		{excessive, "at most 16"},
	} {
		if _, err := ParseShardKeys(test.patterns...); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("ParseShardKeys(%q) = %v, expected an error with %q", test.patterns, err, test.expected)
		}
	}
}

func TestTopicIsHashedByTheLevelsOfItsShardKey(t *testing.T) {
	cluster := newKeyedCluster(t, "trip/+", "city/+/driver/+", "config", "tenant/+/+")
	for topic, expected := range map[string]string{
		"trip/42": "trip/42", "trip/42/status": "trip/42", "trip/42/a/b": "trip/42", "trip//a": "trip/", "trip": "trip",
		"trips/42/a": "trips/42/a", "city/7/driver/9/location": "city/7/driver/9", "city/7/rider/9/a": "city/7/rider/9/a",
		"config/a": "config", "configuration/a": "configuration/a", "tenant/a": "tenant/a", "tenant/a/b/c": "tenant/a/b",
	} {
		if cluster.FindShard([]byte(topic)) != HashToShard([]byte(expected), cluster.ShardCount) {
			t.Errorf("FindShard(%q) is not the hash of %q", topic, expected)
		}
	}
	if key, _ := newKeyedCluster(t, "+/+").ShardKeys.Match([]byte(TakeoverTopicPrefix + "1")); key != "" {
		t.Errorf("a reserved name matches the key %q", key)
	}
}

func TestOnlyAFilterWithLiteralLevelsThroughoutAKeyIsConfined(t *testing.T) {
	cluster := newKeyedCluster(t, "trip/+")
	for filter, expected := range map[string]bool{
		"trip/42/#": true, "trip/42/+/a": true, "trip/42": true,
		"trip/+": false, "trip/#": false, "trip/+/status": false, "+/42/#": false, "#": false, "driver/42/#": false,
	} {
		shard, isConfined := cluster.FindFilterShard([]byte(filter))
		if isConfined != expected || (isConfined && shard != cluster.FindShard([]byte("trip/42/status"))) {
			t.Errorf("FindFilterShard(%q) = %d, %t, expected isConfined=%t", filter, shard, isConfined, expected)
		}
	}
}

func TestShardKeysAreEqualAfterEncodingInAnyOrder(t *testing.T) {
	var decoded Cluster
	encoded, err := json.Marshal(newKeyedCluster(t, "trip/+", "driver/+", "trip/+"))
	if err != nil || json.Unmarshal(encoded, &decoded) != nil || decoded != *newKeyedCluster(t, "driver/+", "trip/+") {
		t.Errorf("%s is decoded as %+v (error: %v)", encoded, decoded, err)
	}
}

func BenchmarkFindShard(b *testing.B) {
	for _, keys := range [][]string{nil, {"trip/+"}, {"courier/+", "driver/+", "rider/+", "trip/+"}} {
		b.Run(fmt.Sprint("keys=", len(keys)), func(b *testing.B) {
			cluster, topic := newKeyedCluster(b, keys...), []byte("trip/1234567/location")
			for b.Loop() {
				cluster.FindShard(topic)
			}
		})
	}
}
