package mqtt_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/gateway"
)

func TestInterruptedResumeLosesNoWill(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name      string
		interrupt func(c *cluster, driver *client)
		// maxWillCount is 2 if nothing can cancel the first will once the second is stored.
		maxWillCount int
	}{
		{"socket closes", func(_ *cluster, driver *client) { driver.process.Kill() }, 1},
		{"gateway drains", func(c *cluster, driver *client) {
			c.gateways[0].Call(func() { c.gateways[0].engine.Gateway.Drain(0) })
			c.world.Schedule(100*time.Millisecond, driver.process.Kill)
		}, 1},
		{"gateway dies", func(c *cluster, _ *client) { c.gateways[0].Kill() }, 2},
	} {
		t.Run(test.name, func(t *testing.T) {
			for delay := time.Duration(0); delay < 8*time.Millisecond; delay += 400 * time.Microsecond {
				for _, returns := range []bool{false, true} {
					c := newCluster(t, 1, gateway.Config{})
					dispatch := c.connect(1, "dispatch")
					dispatch.subscribe("status")
					c.connect(0, "driver", withSession(60), withWill("status", 3)).closeSocket()
					driver := c.dial(0)
					driver.send(makeConnect("driver", withSession(60), withWill("status", 3)))
					c.run(delay)
					test.interrupt(c, driver)
					if c.run(time.Second); returns {
						c.tryConnect(1, "driver", withSession(60))
					}
					c.run(20*time.Second + willPostponement)
					if willCount := len(dispatch.received); returns != (willCount == 0) || willCount > test.maxWillCount {
						t.Fatalf("%d wills after an interruption at %s, with returns=%t", willCount, delay, returns)
					}
				}
			}
		})
	}
}

func TestWillThatOutlivesItsSessionPrecedesTheNextConnection(t *testing.T) {
	c := newClusterWithBrokers(t, 1, gateway.Config{}, 6)
	clientID, topic := findClientID(0, ""), findTopic("status/", 3)
	dispatch := c.connect(1, "dispatch")
	dispatch.subscribe(topic)
	c.connect(0, clientID, withSession(5), withWill(topic, 5)).closeSocket()
	// The will's shard counts no time without a leader.
	c.brokers[3].PowerOff()
	c.brokers[4].Pause()
	c.world.Schedule(4*time.Second, c.brokers[4].Resume)
	c.run(6 * time.Second)
	c.connect(0, clientID, withSession(5)).publish(topic, "online")
	c.run(20 * time.Second)
	dispatch.expectPayloads("offline", "online")
}

func TestDisconnectWhileTheWillsShardIsUnreachable(t *testing.T) {
	t.Parallel()
	for name, act := range map[string]func(c *cluster, driver *client, clientID string){
		"gateway dies after its close": func(c *cluster, driver *client, _ string) {
			driver.expectPlainClose()
			c.gateways[0].Kill()
		},
		"client reconnects": func(c *cluster, driver *client, clientID string) {
			driver.closeSocket()
			c.connect(1, clientID)
		},
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(2) {
				c := newClusterWithBrokers(t, seed, gateway.Config{}, 6)
				clientID, topic := findClientID(0, ""), findTopic("status/", 3)
				dispatch, driver := c.connect(1, "dispatch"), c.connect(0, clientID, withWill(topic, 0))
				dispatch.subscribe(topic)
				for _, broker := range c.brokers[3:] {
					c.world.Block(c.gateways[0].Address, broker.Address)
					c.world.Schedule(2*time.Second, func() { c.world.Unblock(c.gateways[0].Address, broker.Address) })
				}
				driver.send(new(packets.Disconnect))
				act(c, driver, clientID)
				c.run(time.Minute)
				dispatch.expectPayloads()
			}
		})
	}
}

// The session then refers to two earlier wills, of which only the first exists.
func TestSecondInterruptedResumeLeavesOneWill(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 8*time.Millisecond; delay += 200 * time.Microsecond {
		c := newClusterWithBrokers(t, 1, gateway.Config{}, 6)
		clientID, topic := findClientID(0, ""), findTopic("status/", 3)
		request := makeConnect(clientID, withSession(60), withWill(topic, 10))
		dispatch := c.connect(1, "dispatch")
		dispatch.subscribe(topic)
		c.connect(0, clientID, withSession(60), withWill(topic, 10)).closeSocket()
		for _, broker := range c.brokers[3:] {
			c.world.Block(c.gateways[0].Address, broker.Address)
		}
		c.dial(0).send(request)
		c.run(50 * time.Millisecond)
		c.gateways[0].Kill()
		driver := c.dial(1)
		driver.send(request)
		c.run(5*time.Millisecond + delay)
		driver.process.Kill()
		c.run(time.Minute)
		checkEqual(t, fmt.Sprint("wills after an interruption at ", delay), len(dispatch.received), 1)
	}
}
