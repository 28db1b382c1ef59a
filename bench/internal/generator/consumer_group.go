package generator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/hivelane/hivelane/bench/internal/audit"
	"github.com/hivelane/hivelane/bench/internal/target"
	"github.com/hivelane/hivelane/bench/internal/workload"
)

// member is one member of the consumer group of a partition. The generator's mutex guards it.
type member struct {
	group     *group
	partition int
	// subscriptions has what the member has received of each topic.
	subscriptions map[int]*memberSubscription
}

type memberSubscription struct {
	subscription
	topicName string
}

func (gr *group) addMemberConnection(index int) {
	g := gr.generator
	var members []*member
	for client := index; client < gr.ClientCount; client += gr.ConnectionCount {
		partition := client / gr.MembersPerPartition
		members = append(members, &member{group: gr, partition: partition, subscriptions: map[int]*memberSubscription{}})
	}
	gr.members = append(gr.members, members...)
	var joins []serviceCall
	for _, m := range members {
		joins = append(joins, func(ctx context.Context, connection target.ServiceConnection) error {
			return connection.JoinGroup(ctx, gr.FormatFilter(m.partition), fmt.Sprintf("%s-%s", gr.Name, g.plan.RunID), m)
		})
	}
	g.addServiceConnection(g.newDialer(g.config.Addresses.Subscribe, gr.owned, index, false), gr.recordFailure, joins...)
}

type serviceCall func(ctx context.Context, connection target.ServiceConnection) error

// addServiceConnection makes the setup open a connection with the whole SDK, and wait for each of calls.
func (g *Generator) addServiceConnection(d *dialer, reportFailure func(error), calls ...serviceCall) {
	d.usesSDK = true
	g.scheduleStart(workload.AtSetup, func(scheduled time.Duration) {
		g.connectingCount++
		g.goroutines.Go(func() {
			connection, isSupported := d.connect(g.ctx, scheduled, reportFailure).(target.ServiceConnection)
			if !isSupported {
				reportFailure(errors.New("the target has no filters and no consumer groups"))
				return
			}
			for _, call := range calls {
				ctx, cancel := context.WithTimeout(g.ctx, g.plan.ResponseTimeout)
				if err := call(ctx, connection); err != nil {
					reportFailure(err)
				}
				cancel()
			}
			g.recordEvent(func(time.Duration) { g.connectingCount-- })
		})
	})
}

// HandleTopicMessage implements target.TopicHandler.
func (m *member) HandleTopicMessage(topicName string, position target.Position, payload []byte) {
	gr, g, class := m.group, m.group.generator, m.group.Class
	now := g.readTime()
	message, isIntact := decodePayload(payload)
	topic := int(message.publisher) / max(class.PublishersPerTopic, 1)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isFinished {
		return
	}
	var current *memberSubscription
	if isIntact && topic < class.TopicCount && topic%class.PartitionCount == m.partition {
		current = m.getSubscription(topic, now)
	}
	if current == nil || current.topicName != topicName {
		gr.statistics.CorruptCount++
		return
	}
	gr.recordDelivery(&current.subscription, &delivery{message, position, now, workload.Never, nil})
}

func (m *member) getSubscription(topic int, now time.Duration) *memberSubscription {
	current, gr := m.subscriptions[topic], m.group
	if current == nil {
		plan := gr.generator.plan
		expectedCount := gr.Class.GetTopicRate(topic) * max(plan.End-max(now, plan.Begin), 0).Seconds()
		records := allocateLog(expectedCount, audit.BytesPerDelivery)
		current = &memberSubscription{topicName: gr.Class.FormatTopic(topic, 0), subscription: subscription{
			log:         audit.SubscriptionLog{Group: gr.Index, Topic: topic, Records: records},
			confirmTime: plan.Begin,
		}}
		m.subscriptions[topic] = current
		gr.generator.subscriptionLogs = append(gr.generator.subscriptionLogs, &current.log)
	}
	return current
}

// HandleTopicGap implements target.TopicHandler. The audit counts the messages that a notice covers as lost.
func (m *member) HandleTopicGap(isInitial bool) {
	if !isInitial {
		m.group.generator.recordEvent(func(time.Duration) { m.group.statistics.MemberGapCount++ })
	}
}

// HandleFailure implements target.TopicHandler. The other members take over the topics.
func (m *member) HandleFailure(err error) {
	m.group.recordFailure(fmt.Errorf("member of partition %d ended: %w", m.partition, err))
}

// addWatermarks includes the topics of which the member has received nothing.
func (m *member) addWatermarks(watermarks *Watermarks) {
	class := m.group.Class
	for topic := m.partition; topic < class.TopicCount; topic += class.PartitionCount {
		var highest target.Position
		if current := m.subscriptions[topic]; current != nil {
			highest = current.highest
		}
		watermarks.addGroupCursor(GroupTopicKey{m.group.Index, TopicKey{Class: class.Index, Topic: topic}}, highest)
	}
}
