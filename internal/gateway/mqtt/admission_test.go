package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

// connectAboveShare connects for a subject that has sessionCount sessions, and retained messages above its share of the brokers.
func connectAboveShare(t *testing.T, sessionCount int, options ...connectOption) (*client, *packets.Connack) {
	verifier := &subjectVerifier{}
	c := newClusterWithRetention(t, 1, gateway.Config{Verifier: verifier}, 3, testRetention, func(c *cluster) { c.brokerMemoryBytes = 32 << 20 })
	verifier.getTime = func() time.Time { return time.UnixMicro(c.world.GetUnixMicro()) }
	for index := range sessionCount - 1 {
		c.connect(0, fmt.Sprint("device-", index), withToken("ann"))
	}
	service := c.connect(0, "service", withToken("ann"))
	service.retain("ann/flag", "on")
	message := packets.Publish{Payload: make([]byte, 200_000), Retain: true}
	for reason := byte(0); reason == 0; reason = service.tryPublish(message).ReasonCode {
		message.Topic = fmt.Sprint("ann/state/", service.lastPacketID)
	}
	// Another subject's message lowers the share.
	c.connect(0, "other", withToken("bob")).publish("bob/map", string(make([]byte, 500_000)))
	return c.tryConnect(1, "cleaner", append(options, withToken("ann"))...)
}

func TestSubjectAboveItsShareConnectsToRemoveARetainedMessage(t *testing.T) {
	t.Parallel()
	cleaner, answer := connectAboveShare(t, 1)
	checkEqual(t, "CONNACK reason", answer.ReasonCode, 0)
	checkEqual(t, "reason of a publish", cleaner.tryPublish(packets.Publish{Topic: "ann/flag"}).ReasonCode, packets.PubackQuotaExceeded)
	cleaner.retain("ann/flag", "")
}

func TestSubjectWithManySessionsConnectsAboveItsShare(t *testing.T) {
	t.Parallel()
	cleaner, answer := connectAboveShare(t, 10*testShardCount)
	checkEqual(t, "CONNACK reason", answer.ReasonCode, 0)
	// Another subject fills the margin.
	other := cleaner.connect(0, "filler", withToken("bob"))
	other.fillUntilRefused(100_000, func() string { return fmt.Sprint("bob/", other.lastPacketID) })
	_, answer = cleaner.tryConnect(1, "second", withToken("ann"))
	if answer.ReasonCode != packets.ConnackQuotaExceeded {
		checkEqual(t, "CONNACK reason", answer.ReasonCode, 0)
	}
	knownbug.Expect(t, "PHO-7b", answer.ReasonCode != 0, "the CONNACK has reason %#x", answer.ReasonCode)
	cleaner.retain("ann/flag", "")
}

func TestSubjectAboveItsShareConnectsWithAWill(t *testing.T) {
	t.Parallel()
	cleaner, answer := connectAboveShare(t, 1, withWill("ann/status", 0))
	checkEqual(t, "CONNACK reason", answer.ReasonCode, 0)
	cleaner.retain("ann/flag", "")
	// A resume has to cancel the previous will.
	options := []connectOption{withToken("ann"), withSession(60), withWill("ann/status", 30)}
	cleaner.connect(0, "phone", options...).send(new(packets.Pingreq))
	cleaner.run(time.Second)
	_, answer = cleaner.tryConnect(1, "phone", options...)
	checkEqual(t, "CONNACK reason of the resume", answer.ReasonCode, 0)
}

func TestWillsOfASubjectAboveItsShareDoNotFillTheBrokers(t *testing.T) {
	t.Parallel()
	c, answer := connectAboveShare(t, 1)
	withPayload := func(request *packets.Connect) { request.WillMessage, request.WillRetain = make([]byte, 600), true }
	// Those wills would take more than the free part of the pool.
	for index := 0; answer.ReasonCode == 0; index++ {
		checkEqual(t, "1,500 wills are admitted", index == 1500, false)
		var device *client
		device, answer = c.tryConnect(0, "device", withToken("ann"), withWill(fmt.Sprint("ann/status/", index), 0), withPayload)
		device.process.Kill()
	}
	checkEqual(t, "CONNACK reason", answer.ReasonCode, packets.ConnackQuotaExceeded)
	c.connect(1, "bystander", withToken("eve")).publish("eve/map", string(make([]byte, 500_000)))
}

func TestWillFollowsThePublishesThatARateLimitDelays(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{MaxPublishRate: 1})
	dispatch, driver := c.connect(1, "dispatch"), c.connect(0, "driver", withWill("status", 0))
	dispatch.subscribe("status")
	for index := range 5 {
		driver.send(&packets.Publish{Topic: "status", Payload: fmt.Append(nil, index)})
	}
	driver.closeSocket()
	checkEqual(t, "the publishes are delayed", len(dispatch.received) < 5, true)
	dispatch.expectPayloads("0", "1", "2", "3", "4", "offline")
}
