package target

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

type eventRecorder struct {
	Handler
	events []string
}

func (r *eventRecorder) HandleAttempt() string           { return "" }
func (r *eventRecorder) HandleConnect()                  {}
func (r *eventRecorder) HandleDisconnect(time.Duration)  {}
func (r *eventRecorder) HandleLostSession()              { r.events = append(r.events, "lost session") }
func (r *eventRecorder) HandleStrayMessage()             { r.events = append(r.events, "stray message") }
func (r *eventRecorder) HandleMessage(Position, []byte)  { r.events = append(r.events, "message") }
func (r *eventRecorder) HandleNotice(Position, Position) { r.events = append(r.events, "notice") }

// TestRealPhoneResumesThroughItsSession gives the server's packets to a phone that has a confirmed wildcard, and that
// has unsubscribed from a trip while it was offline.
func TestRealPhoneResumesThroughItsSession(t *testing.T) {
	const withSession, withoutSession = "\x20\x03\x01\x00\x00", "\x20\x03\x00\x00\x00"
	formatDelivery := func(topic, payload string) string {
		return string((&packet.Publish{Topic: []byte(topic), Payload: []byte(payload)}).Append(nil, packet.Version5))
	}
	unsubscribe := []packet.Type{packet.TypeUnsubscribe}
	for _, test := range []struct {
		name, input     string
		expectedEvents  []string
		expectedPackets []packet.Type
	}{
		{"own topic", withSession + formatDelivery("phone/7/inbox", ""), []string{"message"}, unsubscribe},
		{"former topic", withSession + formatDelivery("trip/1", ""), nil, unsubscribe},
		{"foreign topic", withSession + formatDelivery("phone/8/inbox", ""), []string{"stray message"}, unsubscribe},
		{"gap", withSession + formatDelivery(mqttGapTopic, `{"topic":"phone/7/#"}`), []string{"notice"}, unsubscribe},
		{"no session", withoutSession, []string{"lost session"}, append(unsubscribe, packet.TypeSubscribe)},
	} {
		recorder := &eventRecorder{}
		inbox := &mqttSubscription{topic: "phone/7/inbox", filter: "phone/7/#", handler: recorder}
		trip := &mqttSubscription{topic: "trip/1", handler: recorder}
		m := &mqttConnection{
			settings:   &mqttClient{version: packet.Version5, qos: 1},
			options:    ConnectOptions{RealPhone: &RealPhone{Observer: recorder}},
			subscribes: map[uint16]*mqttSubscription{}, subscriptions: map[string]*mqttSubscription{},
		}
		m.subscriptions[inbox.topic], m.subscriptions[trip.topic] = inbox, trip
		m.unsubscribe(trip)
		m.handleData(0, []byte(test.input))
		var sent []packet.Type
		for output := m.output; len(output) > 0; {
			next, packetBytes, _ := packet.Split(output, len(output))
			sent, output = append(sent, next.Type), output[packetBytes:]
		}
		if !slices.Equal(recorder.events, test.expectedEvents) || !slices.Equal(sent, test.expectedPackets) {
			t.Errorf("%s: events = %q and sent packets = %v, expected %q and %v",
				test.name, recorder.events, sent, test.expectedEvents, test.expectedPackets)
		}
	}
}
