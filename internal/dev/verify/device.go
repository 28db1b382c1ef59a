package verify

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"github.com/hivelane/hivelane/internal/dev/history"
	"github.com/hivelane/hivelane/internal/sdk/hostaddress"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// deviceCount devices share deviceTopicCount topics. Half of them have a persistent session.
	deviceCount      = 4
	deviceTopicCount = 2
	// deviceTimeout bounds each MQTT request, after which the device tries another gateway.
	deviceTimeout          = 2 * time.Second
	deviceKeepaliveSeconds = 5
	devicePublishInterval  = 20 * time.Millisecond
	maxDeviceConnectedTime = 4 * time.Second
	mqttGapTopic           = "$hivelane/gap"
)

// device is an MQTT 5 client, on a library that shares no code with the server. It publishes and
// subscribes with QoS 1, and changes its gateway every few seconds. It resumes either through its
// session or by naming its last position.
type device struct {
	*traffic
	random          *rand.Rand
	clientID, topic string
	// filter, if set, is a wildcard filter that matches only topic, and replaces it in the SUBSCRIBE.
	filter string
	// retainedTopic, if set, gets an expiring retained message with each publish.
	retainedTopic string
	isPersistent  bool
	// subscription outlives a connection only if isPersistent; cursor outlives it in any case.
	subscription *Subscription
	cursor       wire.Position
}

func newDevice(t *traffic, index int) *device {
	return &device{
		traffic: t, random: rand.New(rand.NewPCG(t.Seed, ^uint64(index+1))), isPersistent: index >= deviceCount/2,
		clientID: t.run.FormatTopic("device", index), topic: t.run.FormatTopic("sensor", index%deviceTopicCount),
	}
}

// dial draws one of server's addresses, so that a paused one does not fail every connection.
func (d *device) dial(ctx context.Context, server string) (net.Conn, error) {
	addresses, err := hostaddress.Resolve(ctx, server)
	if err != nil {
		return nil, err
	}
	dial := new(net.Dialer).DialContext
	if tlsConfig := d.run.config.TLS.Clone(); tlsConfig != nil {
		host, _, _ := net.SplitHostPort(server) // Resolve has parsed it.
		tlsConfig.ServerName = cmp.Or(tlsConfig.ServerName, host)
		dial = (&tls.Dialer{Config: tlsConfig}).DialContext
	}
	var conn net.Conn
	for _, index := range d.random.Perm(len(addresses)) {
		if conn, err = dial(ctx, "tcp", addresses[index]); err == nil {
			break
		}
	}
	return conn, err
}

func (d *device) runConnections() {
	for Sleep(d.run.operations, time.Duration(d.random.Int64N(int64(maxVisitDelay)))) == nil {
		// A failed connection is a fault's normal effect; the checker reports what it made the device miss.
		_ = d.runConnection()
	}
}

func (d *device) runConnection() error {
	ctx, cancel := context.WithTimeout(d.run.operations, deviceTimeout)
	defer cancel()
	config := &d.run.config
	conn, err := d.dial(ctx, config.MQTTServers[d.random.IntN(len(config.MQTTServers))])
	if err != nil {
		return err
	}
	defer conn.Close()

	hasSession := d.subscription != nil
	if !hasSession {
		d.subscription = d.recordSubscribe()
	}
	subscription := d.subscription
	defer func() {
		if !hasSession {
			d.subscription, d.cursor = nil, subscription.recordUnsubscribe()
			if d.filter != "" {
				d.cursor = wire.Position{} // Only an exact topic resumes after a position.
			}
		}
	}()
	mqtt := paho.NewClient(paho.ClientConfig{
		Conn: packets.NewThreadSafeConn(conn), PacketTimeout: deviceTimeout,
		OnPublishReceived: []func(paho.PublishReceived) (bool, error){func(received paho.PublishReceived) (bool, error) {
			subscription.handleEvent(describeDelivery(received.Packet))
			return true, nil
		}},
	})
	answer, err := mqtt.Connect(ctx, d.buildConnect(hasSession))
	if err != nil {
		return err
	}
	defer func() {
		conn.Close()
		<-mqtt.Done()
	}()
	switch {
	case !hasSession:
		if err := d.subscribe(ctx, mqtt); err != nil {
			return err
		}
		hasSession = d.isPersistent
	case !answer.SessionPresent:
		// A session expires with the retention window, which a long fault can outlast.
		hasSession = false
		if !d.run.isLossPermitted.Load() && config.Limits.Retention > 2*MaxOutage {
			subscription.handleEvent(history.Event{Kind: history.Failed, Detail: "the MQTT session was lost"})
		}
		return nil
	}
	return d.publishUntilReconnect(mqtt)
}

func (d *device) recordSubscribe() *Subscription {
	event := history.Event{Topic: d.topic, Slow: true, AtLeastOnce: d.isPersistent}
	if !d.cursor.IsZero() {
		event.Start, event.Position = wire.StartAfter, d.cursor
	}
	subscription := d.run.recordSubscribe(event)
	subscription.cursor = d.cursor
	return subscription
}

func (d *device) buildConnect(hasSession bool) *paho.Connect {
	request := &paho.Connect{
		ClientID: d.clientID, KeepAlive: deviceKeepaliveSeconds, CleanStart: !hasSession,
		Password: []byte(d.run.config.Token), PasswordFlag: d.run.config.Token != "",
		Properties: &paho.ConnectProperties{RequestProblemInfo: true, User: paho.UserProperties{{Key: "positions", Value: "true"}}},
	}
	if d.isPersistent {
		request.Properties.SessionExpiryInterval = new(uint32(d.run.config.Limits.Retention / time.Second))
	}
	return request
}

func (d *device) subscribe(ctx context.Context, mqtt *paho.Client) error {
	request := &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{{Topic: cmp.Or(d.filter, d.topic), QoS: 1}}, Properties: &paho.SubscribeProperties{}}
	if !d.cursor.IsZero() {
		request.Properties.User.Add("after", d.cursor.String())
	}
	answer, err := mqtt.Subscribe(ctx, request)
	if err == nil {
		d.subscription.confirm(parsePositionProperty(answer.Properties.User))
	}
	return err
}

// publishUntilReconnect stays connected without publishing once the workload has stopped.
func (d *device) publishUntilReconnect(mqtt *paho.Client) error {
	// MQTT orders the publishes of one connection only.
	message := history.MessageID{Publisher: d.run.publisherCount.Add(1)}
	endTime := time.Now().Add(time.Duration(d.random.Int64N(int64(maxDeviceConnectedTime))))
	for Sleep(d.run.generating, devicePublishInterval) == nil {
		if time.Now().After(endTime) {
			if d.random.IntN(2) == 0 {
				return nil
			}
			return mqtt.Disconnect(&paho.Disconnect{})
		}
		message.Counter++
		if err := d.publishMessage(mqtt, &paho.Publish{Topic: d.topic}, message); err != nil {
			return err
		}
		if d.retainedTopic == "" {
			continue
		}
		message.Counter++
		location := &paho.Publish{Topic: d.retainedTopic, Retain: true, Properties: &paho.PublishProperties{MessageExpiry: new(uint32(timerSeconds))}}
		if err := d.publishMessage(mqtt, location, message); err != nil {
			return err
		}
	}
	select {
	case <-d.run.operations.Done():
		return nil
	case <-mqtt.Done():
		return errors.New("the gateway closed the connection")
	}
}

// publishMessage records a publish of packet with QoS 1. It fails only if the outcome is unknown.
func (d *device) publishMessage(mqtt *paho.Client, packet *paho.Publish, message history.MessageID) error {
	packet.QoS, packet.Payload = 1, history.AppendPayload(nil, message, d.PayloadBytes)
	d.run.recorder.add(history.Event{Kind: history.Published, Topic: packet.Topic, Message: message, Slow: true})
	answer, err := mqtt.Publish(d.run.operations, packet)
	var position wire.Position
	if err == nil {
		position = parsePositionProperty(answer.Properties.User)
	}
	d.run.recorder.add(history.BuildOutcome(message, position, err, answer == nil))
	if answer == nil {
		return err
	}
	return nil
}

// parsePositionProperty returns the zero Position, which the checker rejects, if there is no valid one.
func parsePositionProperty(properties paho.UserProperties) wire.Position {
	position, _ := wire.ParsePosition(properties.Get("position"))
	return position
}

func describeDelivery(packet *paho.Publish) history.Event {
	if packet.Topic != mqttGapTopic {
		return history.Event{Kind: history.Delivered, Position: parsePositionProperty(packet.Properties.User), Message: history.ParsePayload(packet.Payload)}
	}
	// A notice that cannot be read counts as a loss.
	var notice struct{ Reason, Position string }
	event := history.Event{Kind: history.Gap, Reason: wire.GapLost}
	if json.Unmarshal(packet.Payload, &notice) == nil && notice.Reason == wire.GapExpired.String() {
		event.Reason = wire.GapExpired
	}
	event.Position, _ = wire.ParsePosition(notice.Position)
	return event
}
