package verify

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// connectionCount is the number of publishers, and of connections for the permanent subscriptions.
	connectionCount = 8
	// surgeTopicCount topics get surgeShare of the publishes, from every publisher to every connection.
	surgeTopicCount = 4
	surgeShare      = 0.05
	// maxConcurrentSubscribes bounds the goroutines that open the permanent subscriptions.
	maxConcurrentSubscribes = 64
	// maxRereadTopicCount bounds the trips whose retained messages Finish reads.
	maxRereadTopicCount = 200
	// maxPublishLag bounds the burst with which a publisher makes up for a stall of this process.
	maxPublishLag = time.Second
)

// Workload is ride-hailing traffic. Each trip has one publisher and two subscribers, a few surge
// topics are shared by all, a dispatcher reads all trips through a filter, and riders and MQTT
// devices join, leave and resume meanwhile.
type Workload struct {
	TripCount int
	// PublishRate is in messages per second. The publishers keep it whatever the cluster's speed.
	PublishRate  int
	PayloadBytes int
	// RiderCount is the number of clients that join and resume all the time.
	RiderCount int
	// GroupWorkerCount is the number of workers that share all trips as a consumer group.
	GroupWorkerCount int
	// WillClientCount is the number of MQTT clients that keep leaving wills. It needs MQTTServers.
	WillClientCount int
	// ConditionalWriterCount is the number of clients that race to read and replace retained messages.
	ConditionalWriterCount int
	// UsesNarrowFilters makes each trip's second subscriber, joining riders and half of the devices subscribe to
	// TOPIC/#. Without ShardKeys, each of those filters is wide.
	UsesNarrowFilters bool
	Seed              uint64
}

// Validate reports a value that is out of range.
func (w *Workload) Validate() error {
	switch {
	case w.TripCount < 1:
		return fmt.Errorf("topic count is %d, expected at least 1", w.TripCount)
	case w.PublishRate < 1 || w.PublishRate > int(time.Second):
		return fmt.Errorf("publish rate is %d, expected 1 to %d", w.PublishRate, int(time.Second))
	case w.PayloadBytes < 0 || w.PayloadBytes > wire.MaxPayloadBytes:
		return fmt.Errorf("payload size is %d bytes, expected 0 to %d", w.PayloadBytes, wire.MaxPayloadBytes)
	case w.RiderCount < 0:
		return fmt.Errorf("rider count is %d, expected at least 0", w.RiderCount)
	case w.GroupWorkerCount < 0:
		return fmt.Errorf("group worker count is %d, expected at least 0", w.GroupWorkerCount)
	case w.WillClientCount < 0:
		return fmt.Errorf("will client count is %d, expected at least 0", w.WillClientCount)
	case w.ConditionalWriterCount < 0:
		return fmt.Errorf("conditional writer count is %d, expected at least 0", w.ConditionalWriterCount)
	}
	return nil
}

// traffic is a running Workload.
type traffic struct {
	Workload
	run           *Run
	trips, surges []string
	publishers    []*Publisher
}

// StartWorkload connects and subscribes, then publishes in the background until Finish. A Run has at
// most one Workload.
func (r *Run) StartWorkload(ctx context.Context, workload Workload) error {
	t := &traffic{Workload: workload, run: r}
	for index := range workload.TripCount {
		t.trips = append(t.trips, r.FormatTopic("trip", index))
	}
	for index := range surgeTopicCount {
		t.surges = append(t.surges, r.FormatTopic("surge", index))
	}
	var conns []*client.Conn
	for range connectionCount {
		publisher, err := r.ConnectPublisher(ctx, r.config.PublishServers)
		if err != nil {
			return err
		}
		conn, err := r.Connect(ctx, r.config.SubscribeServers)
		if err != nil {
			return err
		}
		t.publishers, conns = append(t.publishers, publisher), append(conns, conn)
	}
	if err := r.subscribeAll(ctx, conns, t.listPermanentSubscriptions()); err != nil {
		return err
	}
	if err := t.subscribeToFilter(ctx); err != nil {
		return err
	}
	if workload.GroupWorkerCount > 0 {
		if err := t.startGroup(ctx); err != nil {
			return err
		}
	}
	if workload.WillClientCount > 0 && len(r.config.MQTTServers) > 0 {
		if err := t.startWillClients(ctx); err != nil {
			return err
		}
	}
	if err := t.startRegisterClients(ctx); err != nil {
		return err
	}
	for index := range min(len(r.config.MQTTServers), 1) * deviceCount {
		d := newDevice(t, index)
		if index%2 == 0 {
			d.filter = t.buildNarrowRequest(d.topic).Filter
		}
		r.listeners.Go(d.runConnections)
	}
	for index := range t.publishers {
		r.workers.Go(func() { t.runPublisher(index) })
	}
	for index := range workload.RiderCount {
		rider := &rider{traffic: t, random: rand.New(rand.NewPCG(workload.Seed, uint64(connectionCount+index)))}
		r.workers.Go(rider.runVisits)
	}
	r.readRetained = func(ctx context.Context) {
		var requests []SubscribeRequest
		for _, topic := range t.trips[:min(len(t.trips), maxRereadTopicCount)] {
			requests = append(requests, SubscribeRequest{Topic: topic, Start: wire.StartEarliest, IsSlow: true})
		}
		_ = r.subscribeAll(ctx, conns, requests) // The record has each failure.
	}
	return nil
}

// subscribeAll assigns requests to conns round-robin.
func (r *Run) subscribeAll(ctx context.Context, conns []*client.Conn, requests []SubscribeRequest) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentSubscribes)
	for index, request := range requests {
		group.Go(func() error {
			_, err := r.Subscribe(ctx, conns[index%len(conns)], request)
			return err
		})
	}
	return group.Wait()
}

func (t *traffic) listPermanentSubscriptions() (requests []SubscribeRequest) {
	for _, topic := range t.trips {
		requests = append(requests, SubscribeRequest{Topic: topic}, t.buildNarrowRequest(topic))
	}
	for _, topic := range t.surges {
		for range connectionCount {
			requests = append(requests, SubscribeRequest{Topic: topic})
		}
	}
	return requests
}

func (t *traffic) buildNarrowRequest(topic string) SubscribeRequest {
	if t.UsesNarrowFilters {
		return SubscribeRequest{Topic: topic, Filter: topic + "/#"}
	}
	return SubscribeRequest{Topic: topic}
}

// subscribeToFilter records a filter as one subscription per trip.
func (t *traffic) subscribeToFilter(ctx context.Context) error {
	conn, err := t.run.Connect(ctx, t.run.config.SubscribeServers)
	if err != nil {
		return err
	}
	byTopic := make(map[string]*Subscription, len(t.trips))
	for _, topic := range t.trips {
		byTopic[topic] = t.run.recordSubscribe(history.Event{Topic: topic})
	}
	_, err = conn.Subscribe(ctx, t.run.topicPrefix+"trip/+", client.WithHandler(func(message client.Message, err error) {
		if err == nil {
			// The checker reports a message of another topic as a violation of integrity.
			cmp.Or(byTopic[message.Topic], byTopic[t.trips[0]]).handleMessage(message, nil)
			return
		}
		for _, subscription := range byTopic {
			subscription.handleMessage(message, err)
		}
	}))
	if err != nil {
		return err
	}
	for _, subscription := range byTopic {
		subscription.confirm(client.Position{})
	}
	return nil
}

// runPublisher publishes at exponentially distributed intervals, on its share of the trips.
func (t *traffic) runPublisher(index int) {
	random := rand.New(rand.NewPCG(t.Seed, uint64(index)))
	meanInterval := float64(time.Second) * connectionCount / float64(t.PublishRate)
	for dueTime := time.Now(); t.run.generating.Err() == nil; {
		dueTime = dueTime.Add(time.Duration(random.ExpFloat64() * meanInterval))
		if delay := time.Until(dueTime); delay < -maxPublishLag {
			dueTime = time.Now()
		} else if delay > 0 && Sleep(t.run.generating, delay) != nil {
			return
		}
		topic := t.surges[random.IntN(len(t.surges))]
		if random.Float64() >= surgeShare {
			// The product of two uniform numbers makes the first trips the busiest.
			tripIndex := int(random.Float64() * random.Float64() * float64(len(t.trips)))
			topic = t.trips[(tripIndex-tripIndex%connectionCount+index)%len(t.trips)]
		}
		t.publishers[index].Publish(t.run.operations, topic, t.PayloadBytes, nil)
	}
}
