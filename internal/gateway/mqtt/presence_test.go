package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
	"github.com/hivelane/hivelane/internal/wire"
)

// verdictTimeout is the time after a takeover in which the previous gateway can still cancel its will.
const verdictTimeout = 10 * time.Second

// resumeDuringPause sends a DISCONNECT to a gateway that pauses for 3 s, and connects to the other one.
func (c *cluster) resumeDuringPause(options ...connectOption) *client {
	driver := c.connect(0, "driver", withSession(600), withWill("status/driver", 0))
	c.gateways[0].Pause()
	c.world.Schedule(3*time.Second, c.gateways[0].Resume)
	driver.send(new(packets.Disconnect))
	driver, _ = c.tryConnect(1, "driver", append(options, withWill("status/driver", 0))...)
	return driver
}

func TestTakeoverLeavesAWillToItsPausedGateway(t *testing.T) {
	for name, options := range map[string][]connectOption{"resume": {withSession(600)}, "clean start": nil} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			dispatch, driver := c.subscribeToWills(), c.resumeDuringPause(options...)
			c.run(time.Minute)
			driver.publish("status/driver", "online")
			dispatch.expectPayloads("online")
		})
	}
}

func TestSilentClientLeavesAWillToItsGatewayThroughALongPause(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	dispatch := c.subscribeToWills()
	c.resumeDuringPause(withSession(600))
	c.gateways[0].Pause()
	c.world.Schedule(9*time.Second, c.gateways[0].Resume)
	c.run(time.Minute)
	dispatch.expectPayloads()
}

func TestResetLinksLeaveAWillToItsPausedGateway(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	dispatch := c.subscribeToWills()
	driver := c.connect(0, "driver", withSession(600), withWill("status/driver", 0))
	c.gateways[0].Pause()
	driver.send(new(packets.Disconnect))
	for _, broker := range c.brokers {
		broker.ResetConnections(1)
	}
	c.run(time.Second)
	c.connect(1, "driver", withSession(600))
	c.world.Schedule(time.Second, c.gateways[0].Resume)
	c.run(time.Minute)
	dispatch.expectPayloads()
}

// The gateway that has the DISCONNECT cannot be told from one without power, whose will must precede that publish.
func TestPublishOfTheNextConnectionLeavesAWillToItsPausedGateway(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{})
	payloads := c.subscribeToWills().recordPayloads()
	c.resumeDuringPause(withSession(600)).publish("status/driver", "online")
	c.run(time.Minute)
	checkEqual(t, "last payload", (*payloads)[len(*payloads)-1], "online")
	knownbug.Expect(t, "UNL-14", len(*payloads) > 1, "the payloads are %q", *payloads)
}

func TestWillOfADeadGatewayPrecedesTheNextPublish(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		act      func(c *cluster, driver *client)
		expected []string
	}{
		"silent client": {func(*cluster, *client) {}, []string{"offline"}},
		"publish to another topic": {
			func(_ *cluster, driver *client) { driver.publish(findTopic("status/", 1), "online") },
			[]string{"offline", "online"},
		},
		"the next gateway dies too": {func(c *cluster, _ *client) {
			c.gateways[2].PowerOff()
			c.connect(1, "driver").publish(findTopic("status/", 0), "online")
		}, []string{"offline", "online"}},
		"the next gateway is killed": {func(c *cluster, _ *client) {
			c.gateways[2].Kill()
			c.connect(1, "driver").publish(findTopic("status/", 0), "online")
		}, []string{"offline", "online"}},
		"normal DISCONNECT": {
			func(_ *cluster, driver *client) { driver.send(new(packets.Disconnect)) }, []string{"offline"},
		},
	} {
		for fault, crash := range map[string]func(*node){"kill": (*node).Kill, "power cut": (*node).PowerOff} {
			t.Run(name+"/"+fault, func(t *testing.T) {
				c := newCluster(t, 1, gateway.Config{})
				c.gateways = append(c.gateways, c.startGateway("gateway-2"))
				payloads := c.subscribeToWills().recordPayloads()
				// The clean start makes the will due long before its delay has passed.
				c.connect(0, "driver", withSession(600), withWill(findTopic("status/", 0), 300))
				c.run(time.Second)
				crash(c.gateways[0])
				test.act(c, c.connect(2, "driver"))
				// A killed gateway's exit is proven, so its will does not wait for a verdict.
				timeouts := map[string]time.Duration{"kill": 6 * time.Second, "power cut": verdictTimeout + time.Second}
				c.run(timeouts[fault])
				checkEqual(t, "payloads", fmt.Sprint(*payloads), fmt.Sprint(test.expected))
			})
		}
	}
}

func TestPauseBelowTheHolderTimeoutPublishesNoWill(t *testing.T) {
	t.Parallel()
	for phase := time.Duration(0); phase < wire.HolderKeepaliveInterval; phase += 500 * time.Millisecond {
		c := newCluster(t, 1, gateway.Config{})
		dispatch := c.subscribeToWills()
		c.connectPhones(16, 0)
		c.run(wire.HolderTimeout + phase)
		c.gateways[0].Pause()
		c.run(wire.HolderTimeout - 500*time.Millisecond)
		c.gateways[0].Resume()
		c.run(time.Minute)
		checkEqual(t, "wills", len(dispatch.received), 0)
	}
}

func TestChangesOfTheLeaderPostponeNoWill(t *testing.T) {
	t.Parallel()
	const phoneCount = 16
	for _, isGatewayKilled := range []bool{true, false} {
		c := newCluster(t, 1, gateway.Config{})
		payloads := c.subscribeToWills().recordPayloads()
		c.connectPhones(phoneCount, 0)
		if isGatewayKilled {
			c.gateways[0].Kill()
		}
		for index := range 8 {
			c.brokers[index%3].Pause()
			c.run(2 * time.Second)
			c.brokers[index%3].Resume()
			c.run(time.Second)
		}
		checkEqual(t, "wills", len(*payloads), map[bool]int{true: phoneCount}[isGatewayKilled])
	}
}

// After a power cut, the shards of a session and of its will come back from different moments.
func TestWillThatItsSessionDoesNotNameMarksNoConnectedClient(t *testing.T) {
	t.Parallel()
	for delaySeconds, expected := range map[uint32][]string{0: {"offline", "online"}, 5: {"online"}} {
		c := newCluster(t, 1, gateway.Config{})
		options := []connectOption{withSession(600), withWill(findTopic("status/", 3), delaySeconds)}
		clientID := findClientID(0, "")
		c.connect(0, clientID, withSession(600)).subscribe("offers")
		c.run(time.Second)
		rollback := wire.RecordCommand{
			Operation: wire.RecordPut, Key: []byte(wire.SessionKeyPrefix + "\x00\x00" + clientID), TimeToLiveMillis: 600_000,
		}
		c.brokers[0].engine.Broker.InspectReplica(0, func(_ uint64, state *topic.Shard) {
			rollback.Value = append(rollback.Value, state.GetRecordValue(string(rollback.Key))...)
		})
		c.resume(0, clientID, options...)
		c.gateways[0].Kill()
		c.gateways[1].Call(func() {
			c.gateways[1].engine.Ingress.Propose(ignoredResults{}, ingress.Tag{}, 0, rollback.Append(nil))
		})
		c.run(time.Second)
		c.recreateShards(0)

		payloads := c.subscribeToWills().recordPayloads()
		driver, _ := c.tryConnect(1, clientID, options...)
		driver.publish(findTopic("status/", 3), "online")
		// The inherited session ends, and the client starts a new one.
		c.waitUntil("close", func() bool { return driver.isClosed })
		driver, _ = c.tryConnect(1, clientID, options...)
		if delaySeconds == 0 {
			expected = append(expected, "offline")
		}
		c.run(2 * time.Minute)
		checkEqual(t, "payloads", fmt.Sprint(*payloads), fmt.Sprint(expected))
		checkEqual(t, "the connection is closed", driver.isClosed, false)
	}
}

func TestLongHandshakeBacklogPostponesAWillUpToALimit(t *testing.T) {
	t.Parallel()
	const stepDuration = 500 * time.Millisecond
	for name, test := range map[string]struct {
		phoneCount                int
		backlog, expectedDuration time.Duration
	}{
		"one phone":       {1, 80 * time.Second, 95 * time.Second},
		"storm":           {120, 80 * time.Second, 95 * time.Second},
		"endless backlog": {1, time.Hour, 305 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, gateway.Config{})
			dispatch, phones := c.subscribeToWills(), c.connectPhones(test.phoneCount, 5)
			c.run(2 * time.Second)
			for _, phone := range phones {
				phone.process.Call(phone.conn.Close)
			}
			for elapsed := time.Duration(0); elapsed < test.expectedDuration-time.Second; elapsed += stepDuration {
				if elapsed < test.backlog {
					c.gateways[0].Call(func() { c.gateways[0].Clock.HandshakeBacklogAt = c.gateways[0].Clock.Now })
				}
				c.run(stepDuration)
			}
			checkEqual(t, "early wills", len(dispatch.received), 0)
			c.run(2 * time.Second)
			checkEqual(t, "wills", len(dispatch.received), test.phoneCount)
		})
	}
}
