package mqtt_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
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

// resumeMember returns a resumed member with one delivery of each of topicCount topics in flight. It ignores
// each probe, like a client whose link has stalled.
func (c *cluster) resumeMember(topicCount int, options ...connectOption) (worker *client, calls []*packets.Publish) {
	options = append(options, withSession(600))
	worker = c.connect(0, "worker", options...)
	worker.subscribe(sharedFilter)
	worker.closeSocket()
	worker = c.resume(0, "worker", options...)
	worker.handleProbes(func(*packets.Pubcomp) {})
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

// recordDeadLetters returns the payload and the reason of each notification of the group "pricing".
func (c *cluster) recordDeadLetters() func() string {
	observer := c.connect(1, "observer")
	observer.subscribe("dead-letter/pricing/#")
	var letters []string
	observer.handlePacket = func(received packets.Packet) {
		message := received.(*packets.Publish)
		letters = append(letters, string(message.Payload)+":"+getUser(message.Properties, "dead-letter-reason"))
		observer.send(&packets.Puback{PacketID: message.PacketID})
	}
	return func() string {
		c.run(time.Second)
		return fmt.Sprint(slices.Sorted(slices.Values(letters)))
	}
}

// The order of the packets is that of MQTT.js, which sends its next stored publish when it reads an answer.
func TestRetryRequestThatWaitsForAReplayMakesADeadLetter(t *testing.T) {
	t.Parallel()
	for _, isDuplicate := range []bool{false, true} {
		for _, stall := range []time.Duration{time.Millisecond, 5 * time.Second} {
			c := newClusterWithRetention(t, 1, gateway.Config{}, 3, 10*time.Minute)
			getDeadLetters := c.recordDeadLetters()
			worker, calls := c.resumeMember(1)
			for index := range 20 {
				worker.publishResult("result", isDuplicate)
				worker.send(&packets.Puback{PacketID: calls[index].PacketID})
				c.run(stall)
				c.storeMessage("quote/0", wire.Content{Payload: fmt.Append(nil, index+1)})
				calls = append(calls, expect[*packets.Publish](worker))
			}
			// The first call after the replay can precede the queue too.
			worker.send(&packets.Puback{PacketID: calls[20].PacketID})
			for _, index := range []int{0, 7, 20} {
				worker.send(makeRetryRequest(calls[index]))
			}
			worker.expectPayloads()
			worker.closeSocket()
			checkEqual(t, "dead letters", getDeadLetters(), "[0:failed 20:failed 7:failed]")
		}
	}
}

func TestPurgeErasesTheCopiesOfAcknowledgedMessages(t *testing.T) {
	t.Parallel()
	for hasRequests, expected := range map[bool]string{true: "[1:failed]", false: "[1:unconfirmed]"} {
		c := newClusterWithRetention(t, 1, gateway.Config{}, 3, 10*time.Minute)
		getDeadLetters := c.recordDeadLetters()
		worker, calls := c.resumeMember(2)
		worker.publishResult("result", true)
		for _, call := range calls {
			worker.send(&packets.Puback{PacketID: call.PacketID})
		}
		c.run(time.Second)
		c.purgeAllShards("quote/0")
		if c.run(time.Second); hasRequests {
			worker.send(makeRetryRequest(calls[0]))
			worker.send(makeRetryRequest(calls[1]))
			worker.expectPayloads()
		}
		worker.closeSocket()
		checkEqual(t, "dead letters", getDeadLetters(), expected)
	}
}

func TestCloseInAReplayGivesUpTheCallsThatItHasAcknowledged(t *testing.T) {
	t.Parallel()
	repeated := packets.Publish{Topic: "result", Duplicate: true}
	for name, test := range map[string]struct {
		first    packets.Publish
		last     packets.Packet
		expected string
	}{
		"repeated publish":  {repeated, nil, "[0:unconfirmed]"},
		"earlier request":   {packets.Publish{Topic: "$hivelane/retry", Payload: []byte("40000")}, nil, "[0:unconfirmed]"},
		"new publish after": {repeated, &packets.Publish{Topic: "result"}, "[]"},
		"ping after":        {repeated, new(packets.Pingreq), "[]"},
		"DISCONNECT after":  {repeated, new(packets.Disconnect), "[]"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			getDeadLetters := c.recordDeadLetters()
			worker, calls := c.resumeMember(1)
			test.first.QoS, test.first.PacketID = 1, 1
			worker.send(&test.first)
			worker.send(&packets.Puback{PacketID: calls[0].PacketID})
			if c.run(3 * time.Second); test.last != nil {
				worker.send(test.last)
				c.run(time.Second)
			}
			worker.closeSocket()
			checkEqual(t, "dead letters", getDeadLetters(), test.expected)
		})
	}
}

// The gateway has the same packets from a handler that has published its result and succeeded.
func TestRetryRequestThatItsClientDropsInAReplayIsHonored(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	getDeadLetters := c.recordDeadLetters()
	worker, calls := c.resumeMember(1)
	worker.publishResult("metric", false)
	worker.send(&packets.Puback{PacketID: calls[0].PacketID})
	c.run(100 * time.Millisecond)
	worker.closeSocket()
	worker = c.resume(1, "worker", withSession(600))
	letters := getDeadLetters()
	knownbug.Expect(t, "CLI9-9b", letters == "[]" && len(worker.received) == 0,
		"the dead letters are %s, and the deliveries %v", letters, worker.received)
}

func TestSlowCallOfAResumedMemberDelaysNoOtherTopic(t *testing.T) {
	t.Parallel()
	for _, isDuplicate := range []bool{false, true} {
		c := newCluster(t, 1, gateway.Config{})
		worker, calls := c.resumeMember(2, withUserProperties("group_concurrency", "2"))
		worker.publishResult("result", isDuplicate)
		worker.send(&packets.Puback{PacketID: calls[0].PacketID})
		c.storeMessage("quote/0", wire.Content{Payload: []byte("next")})
		c.run(20 * time.Millisecond)
		checkEqual(t, "deliveries", len(worker.received), 1)
	}
}

func TestCopiesOfAcknowledgedMessagesAreBoundedAndFreed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, gateway.Config{})
	worker, _ := c.resumeMember(0)
	handleMessages := func(count int, publishesResult bool) (usedBytes int64) {
		for index := range count {
			c.storeMessage(fmt.Sprint("quote/", index), wire.Content{Payload: make([]byte, 200<<10)})
			call := expect[*packets.Publish](worker)
			if publishesResult {
				worker.publishResult("result", false)
			}
			worker.send(&packets.Puback{PacketID: call.PacketID})
		}
		c.run(2 * time.Second)
		return c.gateways[0].engine.Gateway.GetMemoryBytes()
	}
	checkEqual(t, "MiB of a member that publishes", (handleMessages(60, true)+512<<10)>>20, 4)
	checkEqual(t, "MiB after it has stopped", handleMessages(2, false)>>20, 0)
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
