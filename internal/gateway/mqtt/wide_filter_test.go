package mqtt_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

// subscribeWithoutRetained returns the SUBACK for patterns.
func (c *memoryConn) subscribeWithoutRetained(t *testing.T, patterns ...string) *packets.Suback {
	request := &packets.Subscribe{PacketID: 1}
	for _, pattern := range patterns {
		options := packets.SubOptions{Topic: pattern, QoS: 1, RetainHandling: packets.RetainDoNotSend}
		request.Subscriptions = append(request.Subscriptions, options)
	}
	c.written = nil
	c.deliver(t, encodePackets(request))
	c.node.run(100 * time.Millisecond)
	answer, err := packets.ReadPacket(bytes.NewReader(c.written))
	if err != nil {
		t.Fatal(err)
	}
	suback, isSuback := answer.Content.(*packets.Suback)
	if !isSuback {
		t.Fatalf("the answer is %v, expected a SUBACK", answer)
	}
	return suback
}

func (n *singleNode) connectClient(t *testing.T, connect *packets.Connect) *memoryConn {
	conn := n.open()
	conn.deliver(t, encodePackets(connect))
	n.run(100 * time.Millisecond)
	return conn
}

func TestSubscribeAboveTheLimitOfWideFiltersIsRefusedAndAResumeIsNot(t *testing.T) {
	t.Parallel()
	const batchCount, batchFilterCount = 40, 100
	n := newShardedSingleNode(gateway.Config{}, 1024)
	rider := n.connectClient(t, makeConnect("rider", withSession(60)))
	rider.subscribeWithoutRetained(t, "rider/1/#")
	rider.handler.HandleClose(nil)

	// Single filters take what the heavier clients must leave.
	var conn *memoryConn
	var suback *packets.Suback
	grantedCount := 0
	for index := 0; index <= batchCount || suback.Reasons[0] == 1; index++ {
		var patterns []string
		for len(patterns) == 0 || (index < batchCount && len(patterns) < batchFilterCount) {
			patterns = append(patterns, fmt.Sprintf("phone/%d-%d/#", index, len(patterns)))
		}
		conn = n.connectClient(t, makeConnect(fmt.Sprint("phone-", index)))
		suback = conn.subscribeWithoutRetained(t, patterns...)
		grantedCount += bytes.Count(suback.Reasons, []byte{1})
	}
	checkEqual(t, "3,000 to 3,400 filters are granted", grantedCount >= 3000 && grantedCount <= 3400, true)
	checkEqual(t, "SUBACK reason", suback.Reasons[0], packets.SubackQuotaexceeded)
	const remedy = `--shard-key "phone/+"`
	reason, problems := suback.Properties.ReasonString, fmt.Sprint(n.engine.Filters.ListProblems())
	if !strings.Contains(reason, remedy) || !strings.Contains(problems, remedy) {
		t.Errorf("the reason is %q and the problems are %s, expected %s in both", reason, problems, remedy)
	}
	checkEqual(t, "SUBACK reason of a topic", conn.subscribeWithoutRetained(t, "phone/1/in").Reasons[0], 1)

	conn.deliver(t, encodePackets(&packets.Publish{Topic: "rider/1/in", QoS: 1, PacketID: 1, Payload: []byte("missed")}))
	rider = n.connectClient(t, makeConnect("rider", withSession(60)))
	checkEqual(t, "messages of the resumed session", bytes.Count(rider.written, []byte("missed")), 1)
}

func TestBrokerCountsOnlySessionsWithWideFilters(t *testing.T) {
	t.Parallel()
	const shardCount, cursorBytes = 64, 16
	n := newShardedSingleNode(gateway.Config{}, shardCount)
	conn := n.connectClient(t, makeConnect("phone", withSession(60)))
	conn.subscribeWithoutRetained(t, "phone/1/in")
	checkEqual(t, "bytes without a wildcard", n.engine.Broker.GetStatistics().WideSessionBytes, 0)
	conn.subscribeWithoutRetained(t, "phone/1/#")
	conn.handler.HandleClose(nil)
	n.run(30 * time.Second)
	checkEqual(t, "the cursors count", n.engine.Broker.GetStatistics().WideSessionBytes > shardCount*cursorBytes, true)
	n.run(time.Minute)
	checkEqual(t, "bytes after the expiry", n.engine.Broker.GetStatistics().WideSessionBytes, 0)
}

func TestWildcardResumesWithScansOfOnlyTheShardThatHasItsMessage(t *testing.T) {
	t.Parallel()
	const shardCount = 64
	n := newShardedSingleNode(gateway.Config{}, shardCount)
	// The second session's feed is open already, and the first's is not.
	for _, pattern := range []string{"phone/1/#", "phone/1/+"} {
		conn := n.connectClient(t, makeConnect(pattern, withSession(60)))
		conn.subscribeWithoutRetained(t, pattern)
		conn.handler.HandleClose(nil)
	}
	driver := n.connectClient(t, makeConnect("driver"))
	driver.subscribeWithoutRetained(t, "phone/1/+")
	for index := range 10 * shardCount {
		driver.deliver(t, encodePackets(&packets.Publish{Topic: fmt.Sprintf("phone/%d/in", index), QoS: 1, PacketID: 1}))
	}
	n.run(time.Second)
	for _, pattern := range []string{"phone/1/#", "phone/1/+"} {
		previousCount := n.engine.Filters.GetStatistics().ScanCount
		conn := n.connectClient(t, makeConnect(pattern, withSession(60)))
		checkEqual(t, "messages of "+pattern, bytes.Count(conn.written, []byte("phone/1/in")), 1)
		// The first scan finds the message's age.
		checkEqual(t, "scans of "+pattern, n.engine.Filters.GetStatistics().ScanCount-previousCount, 2)
	}
}
