package mqtt_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

func makeRetryRequest(failed *packets.Publish) *packets.Publish {
	return &packets.Publish{Topic: "$hivelane/retry", Payload: fmt.Append(nil, failed.PacketID)}
}

func TestPubackOfAFailedCallAcknowledgesNoRepetitionAfterAReconnect(t *testing.T) {
	t.Parallel()
	all := map[string]interruption{"gateway drains": func(c *cluster, worker *client) {
		c.gateways[0].Call(func() { c.gateways[0].engine.Gateway.Drain(0) })
		c.run(100 * time.Millisecond)
	}}
	maps.Copy(all, interruptions)
	for name, interrupt := range all {
		for _, isRequestLost := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/isRequestLost=", isRequestLost), func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				worker := c.connect(0, "worker", withSession(600))
				worker.trySubscribe(nil, packets.SubOptions{Topic: sharedFilter, QoS: 2})
				c.connect(1, "publisher").tryPublish(packets.Publish{Topic: "quote/1", Payload: []byte("first"), QoS: 2})
				failed := expect[*packets.Publish](worker)
				checkEqual(t, "QoS", failed.QoS, 1)
				// The SUBSCRIBE saves the session with the delivery in flight.
				worker.subscribe("other")
				if !isRequestLost {
					request := makeRetryRequest(failed)
					request.Payload = append(request.Payload, " 1s"...)
					worker.send(request)
					c.run(100 * time.Millisecond)
				}
				interrupt(c, worker)
				worker = c.resume(1, "worker", withSession(600))
				repeated := expect[*packets.Publish](worker)
				worker.send(&packets.Puback{PacketID: failed.PacketID})
				worker.requestRetry(repeated, "")
				worker.expectPayloads("first")
			})
		}
	}
}

// resumeMember returns a resumed member with one delivery of each of topicCount topics in flight.
func (c *cluster) resumeMember(topicCount int, options ...connectOption) (worker *client, calls []*packets.Publish) {
	options = append(options, withSession(600))
	worker = c.connect(0, "worker", options...)
	worker.subscribe(sharedFilter)
	worker.closeSocket()
	worker = c.resume(0, "worker", options...)
	for index := range topicCount {
		c.storeMessage(fmt.Sprint("quote/", index), wire.Content{Payload: fmt.Append(nil, index)})
		calls = append(calls, expect[*packets.Publish](worker))
	}
	return worker, calls
}

// publishResult sends a publish at QoS 1, and reads its answer.
func (c *client) publishResult(topic string, isDuplicate bool) {
	c.t.Helper()
	c.send(&packets.Publish{Topic: topic, QoS: 1, PacketID: c.takePacketID(), Duplicate: isDuplicate})
	expect[*packets.Puback](c)
}

// The order of the packets is that of MQTT.js, whose replay waits behind the deliveries before each answer.
func TestRetryRequestThatWaitsForAReplayStillApplies(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isDuplicate             bool
		storedCount             int
		callDuration, roundTrip time.Duration
	}{
		"repeated request":    {true, 1, 10 * time.Millisecond, time.Millisecond},
		"request never sent":  {false, 3, 10 * time.Millisecond, 200 * time.Millisecond},
		"calls near timeout":  {true, 1, wire.DefaultGroupTimeout - time.Second, time.Millisecond},
		"replay of 6 seconds": {true, 20, 10 * time.Millisecond, 300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithRetention(t, 1, gateway.Config{}, 3, 10*time.Minute)
			worker, calls := c.resumeMember(3)
			worker.publishResult("result", test.isDuplicate)
			for _, call := range calls {
				c.run(test.callDuration)
				worker.send(&packets.Puback{PacketID: call.PacketID})
			}
			for range test.storedCount - 1 {
				c.run(test.roundTrip)
				worker.publishResult("result", test.isDuplicate)
			}
			c.run(test.roundTrip)
			worker.send(makeRetryRequest(calls[1]))
			if test.isDuplicate {
				worker.expectPayloadsInAnyOrder("0", "1", "2")
			} else {
				worker.expectPayloads("1")
			}
			worker.closeSocket()
			c.resume(1, "worker", withSession(600)).expectPayloads()
		})
	}
}

func (c *client) expectPayloadsInAnyOrder(expected ...string) {
	c.t.Helper()
	var payloads []string
	for range expected {
		message := expect[*packets.Publish](c)
		payloads = append(payloads, string(message.Payload))
		c.send(&packets.Puback{PacketID: message.PacketID})
	}
	checkEqual(c.t, "payloads", fmt.Sprint(slices.Sorted(slices.Values(payloads))), fmt.Sprint(expected))
	c.expectPayloads()
}

func TestReplayOnAStalledLinkAcknowledgesNothing(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]packets.Publish{
		"repeated publish": {Topic: "result", Duplicate: true},
		"earlier request":  {Topic: "$hivelane/retry", Payload: []byte("40000")},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			worker, calls := c.resumeMember(1, withPositions)
			first.QoS, first.PacketID = 1, 1
			// The replay continues after the first stall.
			failed := calls[0]
			for range 2 {
				worker.send(&first)
				expect[*packets.Puback](worker)
				worker.send(&packets.Puback{PacketID: failed.PacketID})
				c.run(3 * time.Second)
				failed = expect[*packets.Publish](worker)
				checkEqual(t, "attempt", getUser(failed.Properties, "attempt"), "1")
			}
			worker.send(makeRetryRequest(calls[0]))
			worker.send(&packets.Puback{PacketID: failed.PacketID})
			worker.expectPayloads()
			checkEqual(t, "closed", worker.isClosed, false)
			worker.closeSocket()
			c.resume(1, "worker", withSession(600)).expectPayloads()
		})
	}
}

func TestCloseInAReplayRepeatsTheAcknowledgedCall(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	worker, calls := c.resumeMember(1)
	worker.publishResult("result", true)
	worker.send(&packets.Puback{PacketID: calls[0].PacketID})
	c.run(100 * time.Millisecond)
	worker.closeSocket()
	c.resume(1, "worker", withSession(600)).expectPayloads("0")
}

func TestReplayWaitsForAnAnswerThroughAnOutage(t *testing.T) {
	t.Parallel()
	c := newWillCluster(t)
	worker := c.connect(0, c.clientID, withSession(600))
	topic := findTopic("quote/", 0)
	worker.subscribe("$share/g/" + topic)
	worker.closeSocket()
	worker = c.resume(0, c.clientID, withSession(600))
	c.dispatch.publish(topic, "first")
	failed := expect[*packets.Publish](worker)
	c.interruptWillShard(5 * time.Second)
	worker.send(&packets.Publish{Topic: c.topic, QoS: 1, PacketID: 1, Duplicate: true})
	worker.send(&packets.Puback{PacketID: failed.PacketID})
	expect[*packets.Puback](worker)
	worker.send(makeRetryRequest(failed))
	worker.expectPayloads("first")
}

func TestMemberThatPublishesWithoutAReplayIsAcknowledged(t *testing.T) {
	t.Parallel()
	for name, work := range map[string]func(c *cluster, worker *client, calls []*packets.Publish){
		"each call publishes": func(c *cluster, worker *client, calls []*packets.Publish) {
			for _, call := range calls {
				worker.publishResult("result", false)
				worker.send(&packets.Puback{PacketID: call.PacketID})
			}
			c.run(10 * time.Millisecond)
		},
		"all repetitions at once": func(c *cluster, worker *client, calls []*packets.Publish) {
			worker.publishResult("result", true)
			worker.publishResult("result", true)
			worker.send(&packets.Puback{PacketID: calls[0].PacketID})
			worker.send(&packets.Puback{PacketID: calls[1].PacketID})
			c.run(10 * time.Millisecond)
		},
		"one publish and a DISCONNECT": func(_ *cluster, worker *client, calls []*packets.Publish) {
			worker.publishResult("result", false)
			worker.send(&packets.Puback{PacketID: calls[0].PacketID})
			worker.send(&packets.Puback{PacketID: calls[1].PacketID})
			worker.send(new(packets.Disconnect))
		},
		"steady publishes": func(c *cluster, worker *client, calls []*packets.Publish) {
			worker.publishResult("result", false)
			worker.send(&packets.Puback{PacketID: calls[0].PacketID})
			worker.send(&packets.Puback{PacketID: calls[1].PacketID})
			for range 22 {
				c.run(100 * time.Millisecond)
				worker.publishResult("result", false)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			worker, calls := c.resumeMember(2, withUserProperties("group_timeout", "300ms"))
			work(c, worker, calls)
			worker.closeSocket()
			c.resume(1, "worker", withSession(600)).expectPayloads()
		})
	}
}

func TestRetryRequestAfterItsPubackIsAnError(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	worker := c.connect(0, "worker")
	worker.subscribe(sharedFilter)
	c.storeMessage("quote/1", wire.Content{Payload: []byte("first")})
	worker.send(makeRetryRequest(worker.expectPayloads("first")[0]))
	worker.expectDisconnect(packets.DisconnectImplementationSpecificError)
	checkEqual(t, "problems", len(c.gateways[0].engine.Gateway.ListProblems()), 1)
}
