package gateway

import (
	"slices"

	"github.com/hivelane/hivelane/internal/base/telemetry"
	"github.com/hivelane/hivelane/internal/wire"
)

// Traffic is counted where it enters and leaves a client's connection. The counts therefore cover every protocol and
// kind of subscription, and leave out retries, messages that only wait, and the gateway's own records and notices.

// Samplers estimate the sources of load while an operator watches.
type Samplers struct {
	PublishedTopics, DeliveredTopics, Publishers telemetry.LoadSampler
	watches                                      []*TopicWatch
}

// TopicWatch samples the publishers of one topic.
type TopicWatch struct {
	topic      string
	publishers telemetry.LoadSampler
}

// StartWatch opens a window for topic, which FinishWatch must close.
func (s *Samplers) StartWatch(topic string) *TopicWatch {
	watch := &TopicWatch{topic: topic}
	watch.publishers.StartWindow()
	s.watches = append(s.watches, watch)
	return watch
}

// FinishWatch returns the topic's publishes by client.
func (s *Samplers) FinishWatch(watch *TopicWatch) map[string]telemetry.Load {
	s.watches = slices.DeleteFunc(s.watches, func(other *TopicWatch) bool { return other == watch })
	return watch.publishers.FinishWindow()
}

// CountPublish is called once for each publish, whatever its outcome and the number of its attempts.
func (c *Client) CountPublish(topic []byte, payloadBytes int) {
	g := c.gateway
	c.publishCount++
	c.countDemand()
	g.statistics.PublishCount++
	g.statistics.PublishedBytes += uint64(payloadBytes)
	if weight := g.Samplers.Publishers.Sample(1); weight > 0 {
		g.Samplers.Publishers.Add(c.formatLabel(), weight, payloadBytes)
	}
	if weight := g.Samplers.PublishedTopics.Sample(1); weight > 0 {
		g.Samplers.PublishedTopics.Add(string(topic[:min(len(topic), wire.MaxTopicBytes)]), weight, payloadBytes)
	}
	for _, watch := range g.Samplers.watches {
		if watch.topic != string(topic) {
			continue
		}
		if weight := watch.publishers.Sample(1); weight > 0 {
			watch.publishers.Add(c.formatLabel(), weight, payloadBytes)
		}
	}
}

// CountResult counts the answer of ingress to an attempt of a publish.
func (c *Client) CountResult(status wire.Status) {
	c.gateway.statistics.ResultCounts[status]++
	c.CountRefusedPublish(status)
}

// CountRefusedPublish does nothing unless status ends a publish with a refusal.
func (c *Client) CountRefusedPublish(status wire.Status) {
	if status.IsRefusal() {
		c.gateway.statistics.RefusedPublishCount++
	}
}

// CountDelivery counts a message that is written to the connection. It calls getTopic only for a sample, since
// reading a subscription's topic can be a cache miss.
func (c *Client) CountDelivery(byteCount int, getTopic func() string) {
	g := c.gateway
	c.deliveryCount++
	c.countDemand()
	g.statistics.DeliveryCount++
	g.statistics.DeliveredBytes += uint64(byteCount)
	if weight := g.Samplers.DeliveredTopics.Sample(1); weight > 0 {
		g.Samplers.DeliveredTopics.Add(getTopic(), weight, byteCount)
	}
}
