package mqtt_test

import (
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

func makeConditional(payload, condition string, otherProperties ...string) packets.Publish {
	properties := makeUser(append(otherProperties, "expected_retained", condition)...)
	return packets.Publish{Topic: "trip", Payload: []byte(payload), Retain: true, Properties: properties}
}

func TestConditionalPublishIsAnsweredWithAPosition(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider, ann, bob := c.connect(0, "rider"), c.connect(0, "ann"), c.connect(1, "bob")
	rider.subscribe("trip")
	success := ann.tryPublish(makeConditional("ann", "none"))
	position := getUser(success.Properties, "position")
	checkEqual(t, "reason of the success", success.ReasonCode, 0)
	checkEqual(t, "echoed condition", getUser(success.Properties, "expected_retained"), "none")

	request := makeConditional("bob", "none")
	conflict := bob.tryPublish(request)
	checkEqual(t, "reason of the conflict", conflict.ReasonCode, packets.PubackImplementationSpecificError)
	checkEqual(t, "position in the conflict", getUser(conflict.Properties, "position"), position)
	request.QoS, request.PacketID = 2, bob.takePacketID()
	bob.send(&request)
	refusal := expect[*packets.Pubrec](bob)
	checkEqual(t, "reason of the conflict at QoS 2", refusal.ReasonCode, packets.PubrecImplementationSpecificError)
	checkEqual(t, "position in the conflict at QoS 2", getUser(refusal.Properties, "position"), position)

	checkEqual(t, "reason of the successor", bob.tryPublish(makeConditional("arrived", position)).ReasonCode, 0)
	for _, message := range rider.expectPayloads("ann", "arrived") {
		checkEqual(t, "number of delivered user properties", len(message.Properties.User), 0)
	}
}

func TestRepeatedWinnerGetsNoConflict(t *testing.T) {
	for expectedReason, properties := range map[byte][]string{
		packets.PubackUnspecifiedError: nil,
		packets.PubackSuccess:          {"producer_id", "ann", "counter", "1"},
	} {
		c, request := newCluster(t, 1, gateway.Config{}), makeConditional("ann", "none", properties...)
		checkEqual(t, "reason of the first copy", c.connect(0, "ann", withSession(60)).tryPublish(request).ReasonCode, 0)
		request.Duplicate = true
		answer := c.resume(1, "ann", withSession(60)).tryPublish(request)
		checkEqual(t, "reason of the repetition", answer.ReasonCode, expectedReason)
	}

	c, request := newCluster(t, 1, gateway.Config{}), makeConditional("ann", "none")
	request.QoS, request.PacketID = 2, 1
	for index, connect := range []func(int, string, ...connectOption) *client{c.connect, c.resume} {
		ann := connect(index, "ann", withSession(60))
		request.Duplicate = index > 0
		ann.send(&request)
		answer := expect[*packets.Pubrec](ann)
		checkEqual(t, "reason at QoS 2", answer.ReasonCode, 0)
		checkEqual(t, "echoed condition at QoS 2", getUser(answer.Properties, "expected_retained"), "none")
	}
}

// Paho repeats a PUBLISH after its PUBREL, against MQTT. That copy gets a new counter, which the next one reuses.
func TestWinnerThatRepeatsAfterItsPubrelGetsNoConflict(t *testing.T) {
	// Some of these kills fall between the saves of the second copy's receipt and of its outcome.
	for killDelay := time.Duration(0); killDelay < 4*time.Millisecond; killDelay += 200 * time.Microsecond {
		c, request := newCluster(t, 1, gateway.Config{}), makeConditional("ann", "none")
		request.QoS, request.PacketID = 2, 1
		ann := c.connect(0, "ann", withSession(60))
		ann.send(&request)
		checkEqual(t, "reason of the first copy", expect[*packets.Pubrec](ann).ReasonCode, 0)
		ann.send(&packets.Pubrel{PacketID: 1})
		expect[*packets.Pubcomp](ann)
		request.Duplicate = true
		c.resume(0, "ann", withSession(60)).send(&request)
		c.run(killDelay)
		c.gateways[0].Kill()
		ann = c.resume(1, "ann", withSession(60))
		ann.send(&request)
		checkEqual(t, "reason of the third copy", expect[*packets.Pubrec](ann).ReasonCode, packets.PubrecUnspecifiedError)
	}
}

// A client may reuse a packet identifier once it has read the answer, and a retry often has the same payload.
func TestSavedConflictAnswersOnlyItsOwnCondition(t *testing.T) {
	for _, hasNewCondition := range []bool{false, true} {
		c := newCluster(t, 1, gateway.Config{})
		winner := c.connect(0, "bob").tryPublish(makeConditional("bob", "none"))
		ann, request := c.connect(0, "ann", withSession(60)), makeConditional("ann", "none")
		request.QoS, request.PacketID = 1, ann.takePacketID()
		ann.send(&request)
		expectedReason := byte(packets.PubackImplementationSpecificError)
		checkEqual(t, "reason of the conflict", expect[*packets.Puback](ann).ReasonCode, expectedReason)
		ann.tryPublish(packets.Publish{Topic: "trip", Payload: []byte("a successor saves the refusal")})

		if hasNewCondition {
			request.Properties = makeUser("expected_retained", getUser(winner.Properties, "position"))
			expectedReason = packets.PubackSuccess
		}
		request.Duplicate = true
		ann = c.resume(1, "ann", withSession(60))
		ann.send(&request)
		checkEqual(t, "reason with the DUP flag", expect[*packets.Puback](ann).ReasonCode, expectedReason)
	}
}

func TestConditionThatCannotBeCheckedIsRefused(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider, dispatcher := c.connect(0, "rider"), c.connect(1, "dispatcher")
	rider.subscribe("trip")
	request, unretained := makeConditional("x", "none"), makeConditional("x", "none")
	unretained.Retain = false
	for _, invalid := range []packets.Publish{
		unretained, makeConditional("x", ""), makeConditional("x", "0:0"),
		makeConditional("x", "none", "expected_retained", "none"),
	} {
		checkEqual(t, "PUBACK reason", dispatcher.tryPublish(invalid).ReasonCode, packets.PubackImplementationSpecificError)
	}
	dispatcher.send(&request) // It has QoS 0.
	dispatcher.expectDisconnect(packets.DisconnectImplementationSpecificError)
	_, answer := c.tryConnect(0, "driver", withWill("trip", 0), func(connect *packets.Connect) {
		connect.WillProperties = request.Properties
	})
	checkEqual(t, "CONNACK reason", answer.ReasonCode, packets.ConnackImplementationSpecificError)
	rider.expectPayloads()
}
