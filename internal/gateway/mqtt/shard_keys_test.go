package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

// newKeyedCluster has the shard key phone/+. It returns a prefix on the last shard, whose number is no cursor's index.
func newKeyedCluster(t *testing.T) (c *cluster, prefix string) {
	keys, err := wire.ParseShardKeys("phone/+")
	checkEqual(t, "error of ParseShardKeys", err, nil)
	c = newClusterWithRetention(t, 1, gateway.Config{}, 3, testRetention, func(c *cluster) { c.shardKeys = keys })
	return c, findTopic("phone/", testShardCount-1)
}

func TestConfinedWildcardGetsRetainedMessagesWillsAndItsBacklog(t *testing.T) {
	c, prefix := newKeyedCluster(t)
	service := c.connect(1, "service", withWill(prefix+"/service", 0))
	for index := range 2 {
		service.retain(fmt.Sprint(prefix, "/state/", index), fmt.Sprint("state", index))
	}
	phone := c.connect(0, "phone", withSession(600))
	phone.subscribe(prefix + "/#")
	phone.expectPayloads("state0", "state1")
	c.run(time.Minute)

	service.publish(prefix+"/a", "unacknowledged")
	expect[*packets.Publish](phone)
	c.gateways[0].Kill()
	c.brokers[0].Kill()
	c.run(2 * time.Second)
	for index := range 3 {
		service.publish(fmt.Sprint(prefix, "/", index), fmt.Sprint(index))
		service.publish(fmt.Sprint("phone/other/", index), "unrelated")
	}
	service.closeSocket()
	c.run(time.Second)
	c.resume(1, "phone", withSession(600)).expectPayloads("unacknowledged", "0", "1", "2", "offline")
}

func TestConfinedWildcardIsNotAffectedByTheLossOfAnotherShard(t *testing.T) {
	c, prefix := newKeyedCluster(t)
	// The loss of a session's own record closes its connection.
	phone, service := c.connect(0, findClientID(1, "phone"), withPositions), c.connect(1, findClientID(1, "service"))
	phone.subscribe(prefix + "/#")
	c.recreateEmptyShard(0)
	c.run(5 * time.Second)
	service.publish(prefix+"/a", "next")
	phone.expectPayloads("next")
}

func TestConfinedWildcardIsPinnedOnItsShard(t *testing.T) {
	c, prefix := newKeyedCluster(t)
	phone, service := c.connect(0, "phone", withSession(pinnedSessionSeconds)), c.connect(1, "service")
	phone.subscribe(prefix + "/#")
	phone.closeSocket()
	c.run(time.Second)
	service.publish(findTopic("other/", testShardCount-1), "expires")
	checkSessionContinues(c, "phone")
}

func TestConfinedWildcardLosesItsSessionIfAMatchExpires(t *testing.T) {
	c, prefix := newKeyedCluster(t)
	phone, service := c.connect(0, "phone", withSession(pinnedSessionSeconds)), c.connect(1, "service")
	phone.subscribe(prefix + "/#")
	phone.closeSocket()
	c.run(time.Second)
	service.publish(prefix+"/a", "expires")
	c.run(2 * testRetention)
	phone = c.resume(1, "phone", withSession(pinnedSessionSeconds))
	c.waitUntil("the close for the gap", func() bool { return phone.isClosed })
	c.connectExpecting(false, 1, "phone", withSession(pinnedSessionSeconds))
}

// publishUnrelatedMessages keeps the watermarks of the last shard moving, and returns the log entries beyond its own.
func (c *cluster) publishUnrelatedMessages(count int) (otherEntryCount int) {
	service := c.connect(1, "service")
	countEntries := func() int { return int(c.brokers[2].engine.Broker.GetStatistics().CommittedEntryCount) }
	previousCount := countEntries()
	for range count {
		service.publish(findTopic("other/", testShardCount-1), "unrelated")
		c.run(time.Second)
	}
	return countEntries() - previousCount - count
}

func TestIdleConfinedWildcardsWriteNoMoreThanExactTopics(t *testing.T) {
	countEntries := func(suffix string) int {
		c, prefix := newKeyedCluster(t)
		for index := range 50 {
			c.connect(0, fmt.Sprint("phone-", index), withSession(600)).subscribe(prefix + suffix)
		}
		c.run(5 * time.Second) // The end of the retained messages causes one more save.
		return c.publishUnrelatedMessages(30)
	}
	if actual, expected := countEntries("/#"), countEntries("/in"); actual > expected*5/4 {
		t.Errorf("wildcards cause %d log entries, expected about the %d of exact topics", actual, expected)
	}
}

func TestConfinedWildcardResumesFromAnUnsavedWatermarkAtTheEndOfTheWindow(t *testing.T) {
	c, prefix := newKeyedCluster(t)
	c.connect(0, "phone", withSession(600)).subscribe(prefix + "/#")
	c.publishUnrelatedMessages(14)
	c.gateways[0].Kill()
	c.connect(1, "driver").publish(prefix+"/a", "missed")
	c.publishUnrelatedMessages(int(testRetention/time.Second) - 2)
	c.resume(1, "phone", withSession(600)).expectPayloads("missed")
}
