package target

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

const tokenValidity = 24 * time.Hour

// RealPhone gives an MQTT 5 connection a persistent session, a delayed will and a token of its own.
type RealPhone struct {
	// ID is the client ID and the token's subject.
	ID                                     string
	SessionExpirySeconds, WillDelaySeconds uint32
	// ReconnectDelay follows the loss of a connection. The attempts after that follow each other at once.
	ReconnectDelay time.Duration
	WillTopic      string
	Observer       PhoneObserver
}

// PhoneObserver receives the events of a RealPhone, one at a time and in order with those of its Handlers.
type PhoneObserver interface {
	// HandleAttempt precedes each dial, and returns the payload of that connection's will.
	HandleAttempt() (willPayload string)
	HandleConnect()
	// HandleDisconnect follows each HandleConnect. uncertainty is how much earlier the server may have lost the
	// connection. It is 0 if the caller has closed it.
	HandleDisconnect(uncertainty time.Duration)
	// HandleLostSession reports a CONNACK without the session in which the phone had subscribed.
	HandleLostSession()
	// HandleStrayMessage reports a message of a topic to which the phone has never subscribed.
	HandleStrayMessage()
}

// PhoneConnection is the Connection of a RealPhone. Its subscriptions resume through the session alone.
type PhoneConnection interface {
	// SubscribeToFilter is Subscribe for a filter of which only topic has messages.
	SubscribeToFilter(ctx context.Context, filter, topic string, handler Handler) (Subscription, error)
	// Suspend closes the socket without a DISCONNECT, and dials again when host.ReadClock reaches returnTime.
	Suspend(returnTime time.Duration)
}

// formerSubscription is one that a real phone has ended. Its session may have it until isUnsubscribed.
type formerSubscription struct {
	*mqttSubscription
	packetID       uint16
	isUnsubscribed bool
}

func (c *mqttClient) signPhoneToken(subject string) (string, error) {
	if c.tokenKey == nil {
		return "", errors.New("a real phone needs the key that signs tokens")
	}
	everything := []string{"#"}
	return auth.SignTokenWithKey(c.tokenKey, auth.TokenRequest{
		Subject: subject, ExpiresAt: time.Now().Add(tokenValidity),
		Permissions: auth.Permissions{Publish: everything, Subscribe: everything, Filter: everything},
	})
}

func (m *mqttConnection) SubscribeToFilter(
	ctx context.Context, filter, topic string, handler Handler,
) (Subscription, error) {
	return m.addSubscription(ctx, &mqttSubscription{topic: topic, filter: filter, handler: handler})
}

func (m *mqttConnection) Suspend(returnTime time.Duration) {
	m.callClient(func(time.Duration) { m.closeStream(returnTime, 0) })
}

func (m *mqttConnection) appendWill(body []byte) []byte {
	phone := m.options.RealPhone
	body = m.settings.appendProperties(body, packet.Properties{}.AddInteger(packet.WillDelay, phone.WillDelaySeconds))
	return appendString(appendString(body, phone.WillTopic), phone.Observer.HandleAttempt())
}

// resumeSession repeats the requests that the previous connection has left unanswered. Without a session, it
// repeats every subscribe.
func (m *mqttConnection) resumeSession(isSessionPresent bool) {
	for _, former := range m.formerSubscriptions {
		if !former.isUnsubscribed {
			former.packetID = m.queueUnsubscribe(former.mqttSubscription)
		}
	}
	wasSubscribed := false
	for _, s := range m.subscriptions {
		isConfirmed := s.confirmed == nil
		wasSubscribed = wasSubscribed || isConfirmed
		if !isConfirmed || !isSessionPresent {
			m.queueSubscribe(s)
		}
	}
	observer := m.options.RealPhone.Observer
	if wasSubscribed && !isSessionPresent {
		observer.HandleLostSession()
	}
	observer.HandleConnect()
}

func (m *mqttConnection) handleUnsuback(body []byte) {
	for _, former := range m.formerSubscriptions {
		former.isUnsubscribed = former.isUnsubscribed || former.packetID == binary.BigEndian.Uint16(body)
	}
}

// cancelUnsubscribes keeps a reconnect from ending the confirmed subscription to topic with an earlier UNSUBSCRIBE.
func (m *mqttConnection) cancelUnsubscribes(topic string) {
	for _, former := range m.formerSubscriptions {
		former.isUnsubscribed = former.isUnsubscribed || former.topic == topic
	}
}

// handleUnknownTopic takes a real phone's delivery or gap notice for which it has no subscription by that name.
func (m *mqttConnection) handleUnknownTopic(name string, isGap bool) {
	for _, s := range m.subscriptions {
		if isGap && s.filter == name {
			// The notice of a filter has no position, so the audit counts the messages that it covers as lost.
			s.handler.HandleNotice(s.cursor, s.cursor)
			return
		}
	}
	hasName := func(former *formerSubscription) bool { return former.topic == name || former.filter == name }
	if !slices.ContainsFunc(m.formerSubscriptions, hasName) {
		m.options.RealPhone.Observer.HandleStrayMessage()
	}
}
