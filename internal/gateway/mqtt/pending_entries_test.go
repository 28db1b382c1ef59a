package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

const subscribeOutageDuration = 20 * time.Second

// subscribeBesideOutage returns the client of a new session with two pipelined SUBSCRIBEs. The one to topic has its
// SUBACK, and the one to c.topic has waited for its shard for waitDuration. The message "once" follows on topic.
func (c *willCluster) subscribeBesideOutage(waitDuration time.Duration) (driver *client, topic string) {
	topic = findTopic("offers/", 0)
	dispatch, driver := c.connect(1, findClientID(0, "dispatch")), c.connect(0, c.clientID, withSession(600))
	c.interruptWillShard(subscribeOutageDuration)
	// A batch ends after 16 filters with wildcards, so the second SUBSCRIBE does not delay the first.
	first := makeSubscribe(1, packets.SubOptions{Topic: topic, QoS: 2})
	for range 16 {
		first.Subscriptions = append(first.Subscriptions, packets.SubOptions{Topic: "invalid/#/filter"})
	}
	_, _ = driver.Write(encodePackets(first, makeSubscribe(2, packets.SubOptions{Topic: c.topic, QoS: 1})))
	checkEqual(c.t, "answered SUBSCRIBE", expect[*packets.Suback](driver).PacketID, 1)
	c.run(waitDuration)
	dispatch.publishAtQoS2(topic, "once")
	return driver, topic
}

func TestQoS2DeliveryBesideASubscribeToAnUnavailableShardIsNotDuplicated(t *testing.T) {
	t.Parallel()
	for _, waitDuration := range []time.Duration{20 * time.Millisecond, 8 * time.Second} {
		t.Run(fmt.Sprint(waitDuration), func(t *testing.T) {
			c := newWillCluster(t)
			driver, _ := c.subscribeBesideOutage(waitDuration)
			count, isSessionPresent := c.countQoS2Deliveries(driver, c.clientID)
			checkEqual(t, "deliveries to the program", count, 1)
			checkEqual(t, "session present", isSessionPresent, true)
		})
	}
}

func TestNextConnectionsCompleteASubscribeToAnUnavailableShard(t *testing.T) {
	t.Parallel()
	for name, interrupt := range interruptions {
		t.Run(name, func(t *testing.T) {
			c := newWillCluster(t)
			driver, _ := c.subscribeBesideOutage(time.Second)
			interrupt(c.cluster, driver)
			c.resume(1, c.clientID, withSession(600)).closeSocket()
			driver = c.resume(1, c.clientID, withSession(600))
			delivered := driver.deliverAtRelease(map[uint16][]string{})
			c.run(subscribeOutageDuration + 5*time.Second)
			c.connect(1, "publisher").publish(c.topic, "later")
			c.run(time.Second)
			checkEqual(t, "deliveries", fmt.Sprint(*delivered), "[once later]")
		})
	}
}

func TestPendingUnsubscribeFollowsItsSubscribe(t *testing.T) {
	c := newWillCluster(t)
	c.interruptWillShard(3 * time.Second)
	driver := c.connect(0, c.clientID, withSession(600))
	_, _ = driver.Write(encodePackets(
		makeSubscribe(1, packets.SubOptions{Topic: c.topic}), makeSubscribe(2, packets.SubOptions{Topic: c.topic + "/#"}),
		&packets.Unsubscribe{PacketID: 3, Topics: []string{c.topic}},
	))
	c.run(10 * time.Millisecond)
	driver.closeSocket()
	driver = c.resume(1, c.clientID, withSession(600))
	c.run(10 * time.Second)
	c.connect(1, "publisher").publish(c.topic, "one copy")
	driver.expectPayloads("one copy")
}

func TestRefusalOfAPendingEntryEndsTheSession(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		config  gateway.Config
		prepare func(c *cluster)
	}{
		"subscription limit": {gateway.Config{MaxSubscriptionCount: 1}, func(*cluster) {}},
		"full brokers": {gateway.Config{}, func(c *cluster) {
			c.storeLargeSessions()
			c.fillBrokers()
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithSmallBrokers(t, func(c *cluster) { c.config = test.config })
			c.connect(1, "publisher").publish("trip", "creates the topic")
			driver := c.connect(0, "driver", withSession(600))
			request := makeSubscribe(1, packets.SubOptions{Topic: "trip", QoS: 1})
			for index := range 50 {
				request.Subscriptions = append(request.Subscriptions, packets.SubOptions{Topic: fmt.Sprint(index, "/#")})
			}
			// The connection closes before the lookup of the topic is answered.
			driver.send(request)
			driver.closeSocket()
			test.prepare(c)
			c.resume(1, "driver", withSession(600)).expectPlainClose()
			c.connect(0, "driver", withSession(600))
		})
	}
}
