package mqtt_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/mqtt"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestCopiedOriginHeaderDropsNoMessage(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider := c.connect(0, "rider")
	rider.trySubscribe(nil, packets.SubOptions{Topic: "trip", QoS: 1, NoLocal: true})
	origin := strconv.FormatUint(xxhash.Sum64String(mqtt.SessionKeyPrefix+"\x00\x00rider"), 16)
	headers := wire.Headers(nil).Add("before", "1").Add("$origin", origin).Add("after", "2")
	// This message has what the gateway stores for the rider's own publish.
	c.storeMessage("trip", wire.Content{Headers: headers, Payload: []byte("own")})
	checkEqual(t, "status", c.publishNatively("trip", "copied", headers), wire.StatusAcknowledged)
	c.storeMessage("trip", wire.Content{Publisher: []byte("service"), Headers: headers, Payload: []byte("other subject")})
	messages := rider.expectPayloads("copied", "other subject")
	checkEqual(t, "properties", messages[0].Properties.String(), makeUser("before", "1", "after", "2").String())
}

func TestPublisherCannotSetAMembersProperties(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	worker, reader := c.connect(0, "worker", withPositions), c.connect(0, "reader", withPositions)
	worker.subscribe("$share/g/trip")
	reader.subscribe("trip")
	names := []string{"fencing_token", "attempt", "shard"}
	c.connect(1, "driver").tryPublish(packets.Publish{Topic: "trip", Properties: makeUser(names[0], "forged", names[1], "forged", names[2], "forged")})
	shared, ordinary := worker.expectPayloads("")[0].Properties, reader.expectPayloads("")[0].Properties
	for _, name := range names {
		if value := getUser(shared, name); value == "" || strings.Contains(value, "forged") {
			t.Errorf("the member's %s is %q, expected only the gateway's value", name, value)
		}
		checkEqual(t, "the reader's "+name, getUser(ordinary, name), "forged")
	}
}

func TestClientCannotPublishADeadLetter(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	driver := c.connect(0, "driver")
	for _, topic := range []string{"dead-letter/work", "dead-letter/work/job/1"} {
		checkEqual(t, "PUBACK reason", driver.tryPublish(packets.Publish{Topic: topic}).ReasonCode, packets.PubackTopicNameInvalid)
		checkEqual(t, "status", c.publishNatively(topic, "", nil), wire.StatusInvalid)
		_, answer := c.tryConnect(0, "phone", withWill(topic, 0))
		checkEqual(t, "CONNACK reason", answer.ReasonCode, packets.ConnackTopicNameInvalid)
	}
	driver.publish("dead-letters/work", "valid")
}

func TestClientCannotMarkAMessageAsARedelivery(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	worker := c.connect(0, "worker")
	worker.subscribe("$share/g/trip")
	c.connect(1, "driver").tryPublish(packets.Publish{Topic: "trip", Payload: []byte("mqtt"), Properties: makeUser(wire.OriginalPositionHeader, "1:1", "a", "1")})
	checkEqual(t, "status", c.publishNatively("trip", "native", wire.Headers(nil).Add(wire.OriginalPositionHeader, "1:1").Add("a", "1")), wire.StatusAcknowledged)
	for _, message := range worker.expectPayloads("mqtt", "native") {
		checkEqual(t, "properties", message.Properties.String(), makeUser("a", "1").String())
	}
}

func TestPublisherCannotForgeThePossiblyStaleMark(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	rider := c.connect(0, "rider")
	rider.subscribe("trip")
	c.connect(1, "driver").tryPublish(packets.Publish{Topic: "trip", Properties: makeUser("possibly_stale", "true")})
	checkEqual(t, "possibly_stale", getUser(expect[*packets.Publish](rider).Properties, "possibly_stale"), "")
}
