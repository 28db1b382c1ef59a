package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway"
)

func (c *cluster) countCommittedEntries() (count uint64) {
	c.run(100 * time.Millisecond) // The last follower learns of a commit later.
	for _, broker := range c.brokers {
		count += broker.engine.Broker.GetStatistics().CommittedEntryCount
	}
	return count / 3
}

// The entries of one reconnect wait for each other, so each is also a round trip.
func TestReconnectAfterAnExitTakesThreeEntries(t *testing.T) {
	t.Parallel()
	const phoneCount = 40
	for _, test := range []struct {
		name                                  string
		finalizedVersion                      int
		delaySeconds                          uint32
		expectedEntryCount, expectedWillCount int
	}{
		{"delayed will", 7, 20, 3, 0},
		{"immediate will", 7, 0, 3, phoneCount},
		{"delayed will before finalize", 6, 20, 4, 0},
		{"immediate will before finalize", 6, 0, 5, phoneCount},
	} {
		t.Run(test.name, func(t *testing.T) {
			c := newClusterWithRetention(t, 1, gateway.Config{}, 3, testRetention, func(c *cluster) {
				c.finalizedVersion = test.finalizedVersion
			})
			payloads := c.subscribeToWills().recordPayloads()
			connectPhones := func(gatewayIndex, firstIndex, endIndex int) {
				for index := firstIndex; index < endIndex; index++ {
					will := withWill(fmt.Sprint("status/", index), test.delaySeconds)
					c.connect(gatewayIndex, fmt.Sprint("phone-", index), withSession(600), will)
				}
			}
			connectPhones(0, 0, phoneCount)
			c.gateways[0].Kill()
			connectPhones(1, 0, 1) // The first takeover obtains the proof.
			initialCount := c.countCommittedEntries()
			connectPhones(1, 1, phoneCount)
			checkEqual(t, "wills at the last CONNACK", len(*payloads) >= test.expectedWillCount-1, true)
			entryCount := int(c.countCommittedEntries()-initialCount) / (phoneCount - 1)
			checkEqual(t, "entries per reconnect", entryCount, test.expectedEntryCount)
			c.run(2 * time.Minute)
			checkEqual(t, "wills", len(*payloads), test.expectedWillCount)
		})
	}
}
