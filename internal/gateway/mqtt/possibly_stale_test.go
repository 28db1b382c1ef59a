package mqtt_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// describeRetained subscribes a new client, and lists the payload and the property possibly_stale of each delivery.
func (c *cluster) describeRetained(filter string, options ...connectOption) (deliveries []string) {
	observer := c.connect(1, "observer", options...)
	observer.subscribe(filter)
	c.run(time.Second)
	for len(observer.received) > 0 {
		message := expect[*packets.Publish](observer)
		text := string(message.Payload)
		for _, property := range message.Properties.User {
			if property.Key == "possibly_stale" {
				text += " possibly_stale=" + property.Value
			}
		}
		deliveries = append(deliveries, text)
	}
	checkEqual(c.t, "isClosed", observer.isClosed, false)
	return deliveries
}

func TestRetainedMessageFromBeforeALossIsMarkedUntilItIsReplaced(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	driver, shard := c.connect(0, "driver"), wire.HashToShard([]byte("state"), testShardCount)
	retain := func(payload string) {
		answer := driver.tryPublish(packets.Publish{Topic: "state", Payload: []byte(payload), Retain: true, QoS: 1})
		checkEqual(t, "PUBACK reason", answer.ReasonCode, 0)
		c.run(time.Second)
	}
	checkDeliveries := func(expected, expectedWithPositions string) {
		t.Helper()
		for _, filter := range []string{"state", "#"} {
			checkEqual(t, filter, fmt.Sprint(c.describeRetained(filter)), expected)
			deliveries := c.describeRetained(filter, withPositions)
			if filter == "#" {
				// The shard may have lost another topic of the wildcard, which gives exactly one notice.
				index := slices.Index(deliveries, `{"type":"gap","topic":"#","reason":"lost"}`)
				if index < 0 {
					t.Fatalf("deliveries = %q, expected the wildcard's notice", deliveries)
				}
				deliveries = slices.Delete(deliveries, index, index+1)
			}
			checkEqual(t, filter+" with positions", fmt.Sprint(deliveries), expectedWithPositions)
		}
	}
	retain("old")
	// The survivor stops following before the other two acknowledge the new value.
	c.changeShards(c.brokers[:1], fenceShard, shard)
	retain("new")
	c.recreateShards(shard)
	const marked, notice = "old possibly_stale=true", `{"type":"gap","topic":"state","reason":"lost"}`
	checkDeliveries("["+marked+"]", "["+marked+" "+notice+"]")
	retain("newer")
	checkDeliveries("[newer]", "[newer]")
}

func TestLossOfATopicsOnlyRetainedMessageIsReported(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	driver, shard := c.connect(0, "driver"), wire.HashToShard([]byte("state"), testShardCount)
	c.changeShards(c.brokers[:1], fenceShard, shard)
	answer := driver.tryPublish(packets.Publish{Topic: "state", Payload: []byte("first"), Retain: true, QoS: 1})
	checkEqual(t, "PUBACK reason", answer.ReasonCode, 0)
	c.recreateShards(shard)
	for _, filter := range []string{"state", "#"} {
		expected := fmt.Sprintf(`[{"type":"gap","topic":%q,"reason":"lost"}]`, filter)
		checkEqual(t, filter, fmt.Sprint(c.describeRetained(filter, withPositions)), expected)
	}
	// The SUBACK of MQTT 3.1.1 has 5 bytes.
	legacy := c.connectVersion311()
	legacy.rawReceived = nil
	_, _ = legacy.Write(encodeLegacyPacket(0x82, uint16(1), "state", byte(1)))
	c.run(time.Second)
	isUnmarked := string(legacy.rawReceived) == "\x90\x03\x00\x01\x01" && !legacy.isClosed
	knownbug.Expect(t, "K9f", isUnmarked, "an MQTT 3.1.1 subscriber gets %x", legacy.rawReceived)
}

func TestSubackReportsThatARetainedMessageMayBeLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, gateway.Config{})
	driver, shard := c.connect(0, "driver"), wire.HashToShard([]byte("state"), testShardCount)
	checkMark := func(expected bool, request packets.SubOptions, options ...connectOption) {
		t.Helper()
		answer := c.connect(1, "observer", options...).trySubscribe(nil, request)
		isMarked := slices.Contains(answer.Properties.User, packets.User{Key: "possibly_stale", Value: "true"})
		checkEqual(t, fmt.Sprintf("the SUBACK of %+v is marked", request), isMarked, expected)
	}
	topic, wildcard := packets.SubOptions{Topic: "state"}, packets.SubOptions{Topic: "#"}
	checkMark(false, topic)
	checkMark(false, wildcard)
	c.changeShards(c.brokers[:1], fenceShard, shard)
	driver.retainAtQoS1("state", "lost")
	c.recreateShards(shard)

	otherTopic := packets.SubOptions{Topic: "other"}
	for wire.HashToShard([]byte(otherTopic.Topic), testShardCount) == shard {
		otherTopic.Topic += "-"
	}
	checkMark(false, otherTopic)
	for _, request := range []packets.SubOptions{topic, wildcard} {
		checkMark(true, request)
		checkMark(false, request, func(connect *packets.Connect) { connect.Properties.RequestProblemInfo = new(byte) })
		request.RetainHandling = 2
		checkMark(false, request)
	}
	driver.retainAtQoS1("state", "new")
	checkMark(false, topic)
}

func TestConditionThatALossMayHaveDecidedIsMarked(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	writer, shard := c.connect(0, "writer"), wire.HashToShard([]byte("state"), testShardCount)
	write := func(payload, condition, expectedMark string) (position string) {
		t.Helper()
		answer := writer.tryPublish(packets.Publish{
			Topic: "state", Payload: []byte(payload), Retain: true, QoS: 1,
			Properties: makeUser("expected_retained", condition),
		})
		checkEqual(t, "PUBACK reason", answer.ReasonCode, 0)
		checkEqual(t, "possibly_stale of "+payload, getUser(answer.Properties, "possibly_stale"), expectedMark)
		c.run(time.Second)
		return getUser(answer.Properties, "position")
	}
	loseWrite := func(condition, expectedMark string) {
		c.changeShards(c.brokers[:1], fenceShard, shard)
		write("lost", condition, expectedMark)
		c.recreateShards(shard)
	}
	loseWrite("none", "")
	position := write("second owner", "none", "true")
	write("", position, "")
	position = write("after a removal", "none", "")
	loseWrite(position, "")
	write("second successor", position, "true")
}
