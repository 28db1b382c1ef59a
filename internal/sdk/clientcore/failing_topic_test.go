package clientcore

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/producer"
	"github.com/hivelane/hivelane/internal/wire"
)

// The server answers only the attempts of the healthy topic's shard.
func TestUnansweredShardDoesNotHoldBackAnother(t *testing.T) {
	const shardCount, healthyTopic = 4, "healthy"
	healthyShard := wire.HashToShard([]byte(healthyTopic), shardCount)
	for _, failingTopicCount := range []int{1, 1000} {
		acknowledgedCount := 0
		core, connection := connectCore(func(event Event) {
			if event.Kind == EventPublished && event.Err == nil {
				acknowledgedCount++
			}
		})
		var failingTopics []string
		for index := 0; len(failingTopics) < failingTopicCount; index++ {
			if topic := fmt.Sprint("failing/", index); wire.HashToShard([]byte(topic), shardCount) != healthyShard {
				failingTopics = append(failingTopics, topic)
			}
		}
		var now time.Duration
		runFor := func(duration time.Duration) {
			for end := now + duration; now < end; {
				deadline := core.Poll(now)
				if !connection.HasOutput() {
					now = min(deadline, end)
					continue
				}
				for output := connection.AppendOutput(now, nil); len(output) > 0; {
					frameType, body, frameBytes, _ := wire.SplitFrame(output, wire.MaxClientBodyBytes)
					output = output[frameBytes:]
					if frame := new(wire.Publish); frameType == wire.TypePublish && frame.Decode(body) == nil && string(frame.Topic) == healthyTopic {
						connection.HandleData(now, (&wire.PublishResult{Counter: frame.Counter, Attempt: frame.Attempt}).Append(nil))
					}
				}
			}
		}
		publish := func(topic string) {
			if _, err := core.Publish(now, &producer.Request{Topic: []byte(topic)}); err != nil {
				t.Fatal(err)
			}
		}
		for index := range 2000 {
			publish(failingTopics[index%failingTopicCount])
		}
		runFor(100 * time.Millisecond)
		for expected := 1; expected <= 3; expected++ {
			publish(healthyTopic)
			if runFor(25 * time.Millisecond); acknowledgedCount != expected {
				t.Fatalf("%d failing topics: acknowledgedCount = %d, expected %d", failingTopicCount, acknowledgedCount, expected)
			}
		}
	}
}
