package verify

import (
	"context"
	"fmt"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/wire"
)

// A shard publishes wills, and expires retained messages and the pins of wildcard sessions, by its log time. This traffic
// puts all three on a few shards, whose replicas must do so at the same entries.

const (
	// Each of statusTopicCount topics has a device with a persistent wildcard session.
	statusTopicCount = 2
	// timerSeconds is the Will Delay Interval and the Message Expiry Interval.
	timerSeconds = 1
)

// statusTopic receives wills, and messages whose positions depend on when those are published.
type statusTopic struct {
	// filter matches only name. retainedName is on the same shard, and has no subscriber, since its messages expire early.
	name, filter, retainedName string
}

func (r *Run) newStatusTopic(index int) statusTopic {
	prefix := r.FormatTopic("status", index)
	topic := statusTopic{name: prefix + "/state", filter: prefix + "/+"}
	// A shard is a range of hashes, so topics that share one of the most shards nearly always share one of fewer.
	// The common prefix has that effect under a shard key.
	shard := wire.HashToShard([]byte(topic.name), control.MaxShardCount)
	for candidate := 0; ; candidate++ {
		topic.retainedName = fmt.Sprint(prefix, "/location/", candidate)
		if wire.HashToShard([]byte(topic.retainedName), control.MaxShardCount) == shard {
			return topic
		}
	}
}

func (t *traffic) startWillClients(ctx context.Context) error {
	var topics []statusTopic
	var requests []SubscribeRequest
	for index := range statusTopicCount {
		topics = append(topics, t.run.newStatusTopic(index))
		requests = append(requests, SubscribeRequest{Topic: topics[index].name, Start: wire.StartEarliest, IsSlow: true})
	}
	conn, err := t.run.Connect(ctx, t.run.config.SubscribeServers)
	if err != nil {
		return err
	}
	for _, request := range requests {
		if _, err := t.run.Subscribe(ctx, conn, request); err != nil {
			return err
		}
	}
	for _, server := range t.run.config.SubscribeServers {
		t.run.workers.Go(func() { t.subscribeThroughServer(server, requests) })
	}
	for index, topic := range topics {
		d := newDevice(t, deviceCount+index)
		d.topic, d.filter, d.retainedTopic = topic.name, topic.filter, topic.retainedName
		t.run.listeners.Go(d.runConnections)
	}
	for index := range t.WillClientCount {
		d := newDevice(t, deviceCount+statusTopicCount+index)
		t.run.workers.Go(func() {
			for Sleep(t.run.generating, time.Duration(d.random.Int64N(int64(maxVisitDelay)))) == nil {
				// A failed connection is a fault's normal effect.
				_ = d.abandonConnection(topics[d.random.IntN(len(topics))])
			}
		})
	}
	return nil
}

// subscribeThroughServer compares the replicas, since a gateway reads from the one on its host. It leaves out a server
// that has no egress role, or is down throughout.
func (t *traffic) subscribeThroughServer(server string, requests []SubscribeRequest) {
	conn, err := t.run.Connect(t.run.generating, []string{server})
	if err != nil {
		return
	}
	probe, err := conn.Subscribe(t.run.generating, requests[0].Topic)
	if err != nil {
		return
	}
	probe.Close()
	for _, request := range requests {
		_, _ = t.run.Subscribe(t.run.operations, conn, request) // The record has each failure.
	}
}

// abandonConnection connects with a will, and closes the socket without a DISCONNECT. Its client ID is never
// used again, which would cancel the will.
func (d *device) abandonConnection(topic statusTopic) error {
	ctx, cancel := context.WithTimeout(d.run.operations, deviceTimeout)
	defer cancel()
	servers := d.run.config.MQTTServers
	conn, err := d.dial(ctx, servers[d.random.IntN(len(servers))])
	if err != nil {
		return err
	}
	defer conn.Close()
	will := history.MessageID{Publisher: d.run.publisherCount.Add(1), Counter: 1}
	request := d.buildConnect(false)
	request.ClientID = d.run.FormatTopic("will", int(will.Publisher))
	request.Properties.SessionExpiryInterval = new(uint32(2 * timerSeconds))
	request.WillMessage = &paho.WillMessage{Topic: topic.name, QoS: 1, Payload: history.AppendPayload(nil, will, d.PayloadBytes)}
	request.WillProperties = &paho.WillProperties{WillDelayInterval: new(uint32(timerSeconds))}
	d.run.recorder.add(history.Event{Kind: history.WillSent, Topic: topic.name, Message: will})
	mqtt := paho.NewClient(paho.ClientConfig{Conn: packets.NewThreadSafeConn(conn), PacketTimeout: deviceTimeout})
	if _, err := mqtt.Connect(ctx, request); err != nil {
		return err
	}
	defer func() {
		conn.Close()
		<-mqtt.Done()
		d.run.recorder.add(history.Event{Kind: history.WillDue, Message: will})
	}()
	return Sleep(d.run.generating, time.Duration(d.random.Int64N(int64(2*maxVisitDelay))))
}
