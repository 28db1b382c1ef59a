package gateway

import (
	"slices"

	"github.com/hivelane/hivelane/internal/base/telemetry"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

// Traffic is counted where it enters and leaves a client's connection. The counts therefore cover every protocol and
// kind of subscription, and leave out retries, messages that only wait, and the gateway's own records and notices.

// Samplers estimate the sources of load while an operator watches.
type Samplers struct {
	PublishedTopics, DeliveredTopics, Publishers telemetry.LoadSampler
	watches                                      []*TopicWatch
}

// TopicWatch samples the publishers of one topic, and counts its refusals.
type TopicWatch struct {
	ingress.RefusalWatch
	publishers telemetry.LoadSampler
}

// StartWatch opens a window for topic, which FinishWatch must close.
func (g *Gateway) StartWatch(topic string) *TopicWatch {
	watch := &TopicWatch{RefusalWatch: ingress.RefusalWatch{Topic: topic}}
	watch.publishers.StartWindow()
	g.Samplers.watches = append(g.Samplers.watches, watch)
	if g.Ingress != nil {
		g.Ingress.StartWatch(&watch.RefusalWatch)
	}
	return watch
}

// FinishWatch returns the topic's publishes by client, and the refused ones by reason.
func (g *Gateway) FinishWatch(watch *TopicWatch) (publishers, refusals map[string]telemetry.Load) {
	g.Samplers.watches = slices.DeleteFunc(g.Samplers.watches, func(other *TopicWatch) bool { return other == watch })
	if g.Ingress != nil {
		g.Ingress.StopWatch(&watch.RefusalWatch)
	}
	refusals = map[string]telemetry.Load{}
	for status, count := range watch.Counts {
		if reason := wire.Status(status).String(); count > 0 {
			refusals[reason] = telemetry.Load{Name: reason, MessageCount: count}
		}
	}
	return watch.publishers.FinishWindow(), refusals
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
		if watch.Topic != string(topic) {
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
	if status.IsRefusal() {
		c.gateway.statistics.RefusedPublishCount++
	}
}

// CountRefusedPublish counts the gateway's own answer to a publish, if that is a refusal.
func (c *Client) CountRefusedPublish(topic []byte, status wire.Status) {
	if !status.IsRefusal() {
		return
	}
	c.gateway.statistics.RefusedPublishCount++
	for _, watch := range c.gateway.Samplers.watches {
		if watch.Topic == string(topic) {
			watch.Counts[status]++
		}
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
