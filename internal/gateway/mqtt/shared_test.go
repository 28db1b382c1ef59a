package mqtt_test

import (
	"encoding/hex"
	"fmt"
	"regexp"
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

// requestRetry asks for message again, and then acknowledges it as a stock client does.
func (c *client) requestRetry(message *packets.Publish, delayText string) {
	c.send(&packets.Publish{Topic: "$hivelane/retry", Payload: fmt.Append(nil, message.PacketID, delayText)})
	c.send(&packets.Puback{PacketID: message.PacketID})
}

func withUserProperties(texts ...string) connectOption {
	return func(request *packets.Connect) {
		request.Properties.User = append(request.Properties.User, makeUser(texts...).User...)
	}
}

func withMaximumPacketSize(byteCount uint32) connectOption {
	return func(request *packets.Connect) { request.Properties.MaximumPacketSize = &byteCount }
}

func TestSharedMessageIsRepeatedUntilItIsADeadLetter(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	observer := c.connect(1, "observer")
	observer.subscribe("dead-letter/pricing/quote/1")
	worker := c.connect(0, "worker", withSession(60), withPositions)
	worker.subscribe(sharedFilter)
	c.connect(1, "publisher").publish("quote/1", "poison")
	var lastToken wire.Position
	for attempt := 1; attempt <= wire.DefaultMaxAttemptCount; attempt++ {
		if attempt == 4 {
			// A success on another shard during the backoff shows that the failures are no outage.
			observer.publish("quote/3", "valid")
			worker.send(&packets.Puback{PacketID: expect[*packets.Publish](worker).PacketID})
		}
		if attempt == wire.DefaultMaxAttemptCount {
			c.run(wire.MinGroupFailureDuration)
		}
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
	observer.subscribe("dead-letter/audit/#")
	worker := c.connect(0, "worker", withUserProperties("max_attempts", "2"))
	worker.subscribe("$share/audit/dead-letter/#")
	c.storeMessage("dead-letter/pricing/quote/1", wire.Content{Payload: []byte("poison")})
	worker.requestRetry(expect[*packets.Publish](worker), " 1s")
	c.storeMessage("dead-letter/pricing/quote/2", wire.Content{Payload: []byte("valid")})
	worker.expectPayloads("valid")
	worker.requestRetry(expect[*packets.Publish](worker), "")
	c.run(100 * time.Millisecond)
	c.storeMessage("dead-letter/pricing/quote/1", wire.Content{Payload: []byte("next")})
	worker.expectPayloads("next")
	observer.expectPayloads()
}

func TestRetryRequestRepeatsASharedMessageAfterItsDelay(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	worker, publisher := c.connect(0, "worker"), c.connect(1, "publisher")
	worker.subscribe(sharedFilter)
	publisher.publish("quote/1", "first")
	worker.requestRetry(expect[*packets.Publish](worker), " 5s")
	c.run(100 * time.Millisecond)
	publisher.publish("quote/1", "second")
	c.run(4 * time.Second)
	checkEqual(t, "deliveries during the delay", len(worker.received), 0)
	worker.expectPayloads("first", "second")
	worker.send(&packets.Publish{Topic: "$hivelane/retry", Payload: []byte("1 soon")})
	worker.expectDisconnect(packets.DisconnectImplementationSpecificError)
}

func TestMemberLimitsAreValidatedAndApplied(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	for _, property := range [][]string{
		{"group_timeout", "90"}, {"group_timeout", "2h"}, {"max_attempts", "1"}, {"max_attempts", "many"},
		{"group_retries", "0"}, {"group_concurrency", "0"}, {"group_concurrency", "8193"},
	} {
		_, answer := c.tryConnect(0, "refused", withUserProperties(property...))
		checkEqual(t, fmt.Sprint("CONNACK reason for ", property), answer.ReasonCode, packets.ConnackImplementationSpecificError)
	}
	worker := c.connect(0, "worker", withUserProperties("group_timeout", "45s"))
	worker.subscribe(sharedFilter)
	c.connect(1, "publisher").publish("quote/1", "slow")
	c.run(44 * time.Second)
	checkEqual(t, "closed before the timeout", worker.isClosed, false)
	c.run(2 * time.Second)
	checkEqual(t, "closed after the timeout", worker.isClosed, true)
}

func TestNormalDisconnectCountsNoAttempt(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	for index := range 2 * wire.DefaultMaxAttemptCount {
		worker := c.connect(0, "worker", withPositions)
		worker.subscribe(sharedFilter)
		if index == 0 {
			c.connect(1, "publisher").publish("quote/1", "valid")
		}
		checkEqual(t, "attempt", getUser(expect[*packets.Publish](worker).Properties, "attempt"), "1")
		worker.send(&packets.Disconnect{})
		c.waitUntil("the close", func() bool { return worker.isClosed })
	}
}

func TestSharedMessageAboveThePacketSizeGoesToAnotherMember(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	for index := range 3 {
		c.connect(0, fmt.Sprint("limited-", index), withMaximumPacketSize(500)).subscribe(sharedFilter)
	}
	unlimited, publisher := c.connect(1, "unlimited"), c.connect(0, "publisher")
	unlimited.subscribe(sharedFilter)
	payloads := unlimited.recordPayloads()
	c.run(100 * time.Millisecond)
	for index := range 40 {
		publisher.publish(fmt.Sprint("quote/", index), strings.Repeat("x", 1000))
	}
	c.run(500 * time.Millisecond)
	checkEqual(t, "messages of the member without a limit", len(*payloads), 40)
}

func TestSharedMessageThatNoMemberCanReceiveGivesANotice(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	options := []connectOption{withSession(60), withPositions, withMaximumPacketSize(500)}
	worker, observer, publisher := c.connect(0, "worker", options...), c.connect(1, "observer"), c.connect(1, "publisher")
	observer.subscribe("dead-letter/pricing/#")
	worker.subscribe(sharedFilter)
	worker.closeSocket()
	c.run(100 * time.Millisecond)
	large := strings.Repeat("x", 1000)
	publisher.publish("quote/1", large)
	publisher.tryPublish(packets.Publish{Topic: "quote/1", Properties: &packets.Properties{MessageExpiry: new(uint32(1))}})
	publisher.publish("quote/1", "last")
	c.run(2 * time.Second)
	payloads := c.resume(0, "worker", options...).recordPayloads()
	checkEqual(t, "reason", getUser(observer.expectPayloads(large)[0].Properties, "dead-letter-reason"), "too_large")
	if !regexp.MustCompile(`^\[{\S*"too_large"\S*} {\S*"expired"\S*} last]$`).MatchString(fmt.Sprint(*payloads)) {
		t.Errorf("the member received %q, expected the notices too_large and expired, and the last message", *payloads)
	}
}

func TestDrainWaitsForTheAcknowledgmentOfASharedMessage(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	worker, successor := c.connect(0, "worker"), c.connect(1, "successor")
	worker.subscribe(sharedFilter)
	successor.publish("quote/1", "slow")
	message := expect[*packets.Publish](worker)
	c.gateways[0].Call(func() { c.gateways[0].engine.Gateway.Drain(0) })
	successor.subscribe(sharedFilter)
	c.run(5 * time.Second)
	worker.publish("quote/1", "result")
	successor.expectPayloads()
	worker.send(&packets.Puback{PacketID: message.PacketID})
	successor.expectPayloads("result")
	checkEqual(t, "closed after the handover", worker.isClosed, true)
}

func TestMoveOfAnMQTTMemberWaitsForItsCall(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	worker, idle, successor := c.connect(1, "worker"), c.connect(1, "idle"), c.connect(0, "successor")
	worker.subscribe(sharedFilter)
	successor.publish("quote/1", "slow")
	message := expect[*packets.Publish](worker)
	idle.subscribe(sharedFilter)
	successor.subscribe(sharedFilter)
	c.gateways[1].Output.Delay = 500 * time.Millisecond
	c.run(5 * time.Second)
	checkEqual(t, "the idle member is closed", idle.isClosed, true)
	successor.expectPayloads()
	successor.publish("quote/1", "next")
	successor.expectPayloads()
	worker.send(&packets.Puback{PacketID: message.PacketID})
	successor.expectPayloads("next")
	c.run(time.Second)
	checkEqual(t, "closed after the call", worker.isClosed, true)
}

func TestShareOfAMemberThatStopsReadingMoves(t *testing.T) {
	t.Parallel()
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

func TestExpiredSharedMessageIsCountedForAMemberWithoutPositions(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	worker, publisher := c.connect(0, "worker", withSession(60)), c.connect(1, "publisher")
	worker.subscribe(sharedFilter)
	worker.closeSocket()
	c.run(100 * time.Millisecond)
	publisher.tryPublish(packets.Publish{Topic: "quote/1", Properties: &packets.Properties{MessageExpiry: new(uint32(1))}})
	publisher.publish("quote/1", "last")
	c.run(2 * time.Second)
	c.resume(0, "worker", withSession(60)).expectPayloads("last")
	groups := c.gateways[0].engine.Groups
	checkEqual(t, "the gateway's count", groups.GetStatistics().ExpiredCount, 1)
	checkEqual(t, "the member's count", groups.ListMembers("")[0].ExpiredCount, 1)
}

func TestRetryPrecedesTheLaterMessagesOfItsTopic(t *testing.T) {
	for _, test := range []struct {
		name         string
		failingIndex int
	}{{"early", 3}, {"late", 150}} {
		t.Run(test.name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			worker, publisher := c.connect(0, "worker"), c.connect(1, "publisher")
			worker.subscribe(sharedFilter)
			for index := range test.failingIndex + 10 {
				publisher.publish("quote/1", fmt.Sprint(index))
			}
			for index := range test.failingIndex + 10 {
				if index == test.failingIndex {
					worker.requestRetry(expect[*packets.Publish](worker), "")
				}
				message := expect[*packets.Publish](worker)
				checkEqual(t, "payload", string(message.Payload), fmt.Sprint(index))
				worker.send(&packets.Puback{PacketID: message.PacketID})
			}
			worker.expectPayloads()
		})
	}
}

func TestSlowMemberFinishesItsDeliveriesWithinTheShutdownTimeout(t *testing.T) {
	const handlerDuration = 3 * time.Second
	c := newCluster(t, 1, gateway.Config{})
	worker, publisher := c.connect(0, "worker"), c.connect(1, "publisher")
	worker.subscribe(sharedFilter)
	for index := range 30 {
		publisher.publish(fmt.Sprint("quote/", index), "slow")
	}
	var inFlightCounts []int
	for range 8 {
		c.run(handlerDuration)
		inFlightCounts = append(inFlightCounts, len(worker.received))
		worker.send(&packets.Puback{PacketID: expect[*packets.Publish](worker).PacketID})
	}
	checkEqual(t, "deliveries in flight at the end of each call", fmt.Sprint(inFlightCounts), "[4 3 2 2 2 2 2 2]")
}

func TestGroupKeepsItsPositionAfterTheLastUnsubscribe(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	worker := c.connect(0, "worker")
	worker.subscribe(sharedFilter)
	worker.send(&packets.Unsubscribe{PacketID: worker.takePacketID(), Topics: []string{sharedFilter}})
	worker.send(&packets.Disconnect{})
	c.run(time.Second)
	successor := c.connect(1, "successor")
	successor.publish("quote/1", "during the deploy")
	successor.subscribe(sharedFilter)
	successor.expectPayloads("during the deploy")
}

func TestDeadLetterOfTheLongestTopicMatchesOnlyTheFiltersOfItsMessage(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	name := strings.Repeat("n", wire.MaxGroupNameBytes)
	topic := strings.Repeat("x", wire.MaxTopicBytes-len("/team-1")) + "/team-1"
	owner, other := c.connect(0, "owner"), c.connect(1, "other")
	owner.subscribe("dead-letter/" + name + "/+/team-1")
	other.subscribe("dead-letter/" + name + "/+/team-2")
	other.subscribe("dead-letter/" + name)
	c.connect(0, "worker", withMaximumPacketSize(500)).subscribe("$share/" + name + "/+/team-1")
	owner.publish(topic, "secret")
	checkEqual(t, "topic", owner.expectPayloads("secret")[0].Topic, "dead-letter/"+name+"/"+topic)
	other.expectPayloads()
}

func TestMemberWithoutRetriesHasSeveralMessagesOfATopicInFlight(t *testing.T) {
	for name, connect := range map[string]func(c *cluster) *client{
		"property": func(c *cluster) *client { return c.connect(0, "worker", withUserProperties("group_retries", "off")) },
		"publish": func(c *cluster) *client {
			worker := c.connect(0, "worker")
			worker.send(&packets.Publish{Topic: "$hivelane/retry", Payload: []byte("off")})
			return worker
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			worker, publisher := connect(c), c.connect(1, "publisher")
			worker.subscribe(sharedFilter)
			for range 3 {
				publisher.publish("quote/1", "x")
			}
			c.run(100 * time.Millisecond)
			checkEqual(t, "deliveries in flight", len(worker.received), 3)
			first := expect[*packets.Publish](worker)
			worker.received = nil
			worker.requestRetry(first, "")
			worker.expectDisconnect(packets.DisconnectImplementationSpecificError)
		})
	}
}

func TestMemberHasAsManyTopicsInFlightAsItsConcurrency(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	worker, publisher := c.connect(0, "worker", withUserProperties("group_concurrency", "100")), c.connect(1, "publisher")
	worker.subscribe(sharedFilter)
	for index := range 240 {
		publisher.publish(fmt.Sprint("quote/", index/2), "x")
	}
	for range 2 {
		c.run(5 * time.Second)
		topics := make(map[string]bool)
		for _, received := range worker.received {
			topics[received.(*packets.Publish).Topic] = true
		}
		checkEqual(t, "deliveries and topics in flight", [2]int{len(worker.received), len(topics)}, [2]int{100, 100})
		for range 100 {
			worker.send(&packets.Puback{PacketID: expect[*packets.Publish](worker).PacketID})
		}
	}
}
