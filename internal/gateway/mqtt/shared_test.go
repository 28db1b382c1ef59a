package mqtt_test

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

const sharedFilter = "$share/pricing/quote/+"

// recordPayloads makes the client acknowledge each delivery and append its payload to the result.
func (c *client) recordPayloads() *[]string {
	payloads := new([]string)
	c.handlePacket = func(received packets.Packet) {
		message, isMessage := received.(*packets.Publish)
		if !isMessage {
			c.received = append(c.received, received)
			return
		}
		*payloads = append(*payloads, string(message.Payload))
		if message.QoS > 0 {
			c.send(&packets.Puback{PacketID: message.PacketID})
		}
	}
	return payloads
}

func TestSharedSubscriptionDeliversEachMessageOnce(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	publisher, answer := c.tryConnect(0, "publisher")
	checkEqual(t, "Shared Subscription Available", *answer.Properties.SharedSubAvailable, 1)
	publisher.publish("quote/0", "before the group")

	first, second := c.connect(0, "first"), c.connect(1, "second")
	checkEqual(t, "granted QoS", first.trySubscribe(nil, packets.SubOptions{Topic: sharedFilter, QoS: 2}).Reasons[0], 1)
	checkEqual(t, "granted QoS", second.trySubscribe(nil, packets.SubOptions{Topic: sharedFilter}).Reasons[0], 0)
	firstPayloads, secondPayloads := first.recordPayloads(), second.recordPayloads()
	var expected []string
	for index := range 200 {
		if index == 100 {
			first.send(&packets.Unsubscribe{PacketID: first.takePacketID(), Topics: []string{sharedFilter}})
		}
		expected = append(expected, fmt.Sprintf("%03d", index))
		publisher.publish(fmt.Sprint("quote/", index%20), expected[index])
		c.run(time.Millisecond)
	}
	c.run(200 * time.Millisecond)
	actual := slices.Sorted(slices.Values(slices.Concat(*firstPayloads, *secondPayloads)))
	if !slices.Equal(actual, expected) || len(*firstPayloads) == 0 || len(*firstPayloads) > 100 {
		t.Errorf("the members received %q and %q, expected each message once, and some before the UNSUBSCRIBE", *firstPayloads, *secondPayloads)
	}
}

func TestSharedMessageIsRepeatedUntilItIsADeadLetter(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	observer := c.connect(1, "observer")
	observer.subscribe("dead-letter/pricing")
	worker := c.connect(0, "worker", withSession(60), withPositions)
	worker.subscribe(sharedFilter)
	c.connect(1, "publisher").publish("quote/1", "poison")
	var lastToken wire.Position
	for attempt := 1; attempt <= wire.DefaultMaxAttemptCount; attempt++ {
		properties := expect[*packets.Publish](worker).Properties
		checkEqual(t, "attempt", getUser(properties, "attempt"), fmt.Sprint(attempt))
		token, err := wire.ParsePosition(getUser(properties, "fencing_token"))
		if err != nil || !lastToken.Before(token) {
			t.Fatalf("fencing token is %s (%v), expected one above %s", token, err, lastToken)
		}
		lastToken = token
		worker.closeSocket()
		worker = c.resume(attempt%2, "worker", withSession(60), withPositions)
	}
	checkEqual(t, "original topic", getUser(observer.expectPayloads("poison")[0].Properties, "dead-letter-topic"), "quote/1")
	observer.publish("quote/1", "next")
	worker.expectPayloads("next")
}

func TestDeadLetterIsNotPublishedAgainByAnotherGroup(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	observer := c.connect(1, "observer")
	observer.subscribe("dead-letter/audit")
	worker := c.connect(0, "worker", withSession(60))
	worker.subscribe("$share/audit/dead-letter/#")
	observer.publish("dead-letter/pricing", "poison")
	for attempt := range wire.DefaultMaxAttemptCount {
		expect[*packets.Publish](worker)
		worker.closeSocket()
		worker = c.resume(attempt%2, "worker", withSession(60))
	}
	observer.publish("dead-letter/pricing", "next")
	worker.expectPayloads("next")
	observer.expectPayloads()
}

func TestShareOfAMemberThatStopsReadingMoves(t *testing.T) {
	for qos := range byte(2) {
		c := newCluster(t, 1, gateway.Config{})
		hung, healthy, publisher := c.connect(0, "hung"), c.connect(1, "healthy"), c.connect(0, "publisher")
		hung.trySubscribe(nil, packets.SubOptions{Topic: sharedFilter, QoS: qos})
		hung.process.Pause()
		for index := range 100 {
			publisher.publish(fmt.Sprint("quote/", index), strings.Repeat("x", 64<<10))
		}
		healthy.subscribe(sharedFilter)
		payloads := healthy.recordPayloads()
		c.run(wire.DefaultGroupTimeout + time.Second)
		*payloads = nil
		for index := range 100 {
			publisher.publish(fmt.Sprint("quote/", index), "later")
		}
		c.run(time.Second)
		checkEqual(t, fmt.Sprint("messages after the timeout at QoS ", qos), len(*payloads), 100)
	}
}

// groupVerifier takes a subject as a token for the group "pricing" of the filter "quote/#".
type groupVerifier struct{}

func (groupVerifier) VerifyToken(token string) (*auth.Identity, error) {
	patterns := []string{"quote/#"}
	return auth.NewIdentity(token, time.Unix(1<<33, 0), auth.Permissions{Publish: patterns, Filter: patterns, Group: []string{"pricing"}})
}

func TestTokensDecideWhoJoinsAGroup(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{Verifier: groupVerifier{}})
	first, publisher := c.connect(0, "worker", withToken("first")), c.connect(0, "publisher", withToken("publisher"))
	reasons := first.trySubscribe(nil, packets.SubOptions{Topic: "$share/billing/quote/+"}, packets.SubOptions{Topic: "$share/pricing/trip/+"},
		packets.SubOptions{Topic: "$share/pricing"}, packets.SubOptions{Topic: "$share/+/quote/+"}, packets.SubOptions{Topic: sharedFilter, NoLocal: true}).Reasons
	checkEqual(t, "SUBACK reasons", hex.EncodeToString(reasons), "87878f8f8f")
	first.subscribe(sharedFilter)
	publisher.publish("quote/1", "1")
	first.expectPayloads("1")
	first.closeSocket()

	publisher.publish("quote/1", "2")
	replacement := c.connect(1, "worker", withToken("second"))
	replacement.subscribe(sharedFilter)
	replacement.expectPayloads("2")
}
