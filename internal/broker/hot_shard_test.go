package broker

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestOnlyAShardKeyThatConcentratesTopicsIsAProblem(t *testing.T) {
	const messageCount = 160
	for _, test := range []struct {
		name, format string
		topicCount   int
		expected     string
	}{
		{"many topics of one prefix", "city/7/driver/%d", messageCount, `"city/+" puts all topics of "city/7/#"`},
		{"many prefixes", "city/%d/driver", messageCount, ""},
		{"one topic", "city/7/surge/%d", 1, ""},
	} {
		f := newFixture(t, 4, Config{}, func(f *fixture) { f.cluster.ShardKeys, _ = wire.ParseShardKeys("city/+") })
		for index := range messageCount {
			f.publish(fmt.Sprintf(test.format, index%test.topicCount), 32<<10)
		}
		var texts []string
		for _, n := range f.brokers {
			for _, found := range n.broker.ListProblems() {
				texts = append(texts, found.String())
			}
		}
		if len(texts) != min(len(test.expected), 1) || !strings.Contains(strings.Join(texts, ""), test.expected) {
			t.Errorf("%s: the problems are %q, expected %q", test.name, texts, test.expected)
		}
	}
}
