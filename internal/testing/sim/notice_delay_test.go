package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

// Each advance of the rule gives the reader a further notice, which must not wait for the unavailable shard every time.
func TestUnavailableShardDoesNotSlowACatchUpUnderARule(t *testing.T) {
	const tripBytes, backlogCount, interval = 8 << 10, 500, 20 * time.Millisecond
	testScenarioSeeds(t, 1, 1, func(config *Config) { config.ShardCount, config.BrokerCount = 2, 6 }, func(s *Simulation) {
		r := s.addRuleClient()
		s.setLocationRule()
		findTopic := func(kind string) string {
			for index := 0; ; index++ {
				if topic := fmt.Sprintf("city/%d/%s", index, kind); wire.HashToShard([]byte(topic), s.config.ShardCount) == 1 {
					return topic
				}
			}
		}
		publishPairs := func(count int) {
			for range count {
				for kindIndex, payloadBytes := range [...]int{0, tripBytes} {
					name := findTopic([]string{"location", "trip"}[kindIndex])
					request := producer.Request{Topic: []byte(name), Payload: []byte(name + strings.Repeat("x", payloadBytes)), Context: &rulePublish{topic: name}}
					r.process.Call(func() { _, _ = r.core.Publish(r.process.Clock.Now, &request) })
				}
				s.runFor(interval)
			}
		}
		publishPairs(backlogCount)
		stopped := s.listMembers()[:2]
		for _, n := range stopped {
			n.process.Pause()
		}
		read := r.readHistory("city/#", 10*time.Second)
		publishPairs(int(8 * time.Second / interval))
		tripCount := 0
		for delivered := range read.delivered {
			if strings.HasSuffix(delivered.topic, "trip") {
				tripCount++
			}
		}
		if tripCount < backlogCount {
			s.abortf("the reader has %d trips and %d notices after 8 s, expected the backlog of %d", tripCount, read.gapCount, backlogCount)
		}
		for _, n := range stopped {
			n.process.Resume()
		}
	})
}
