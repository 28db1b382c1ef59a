package processtest

import (
	"fmt"
	"testing"

	paho "github.com/eclipse/paho.mqtt.golang"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

func (c *processCluster) waitForToken(token paho.Token) {
	c.t.Helper()
	if !token.WaitTimeout(processTimeout) {
		c.t.Fatalf("an MQTT request has no answer after %s", processTimeout)
	}
	c.check(token.Error())
}

// connectMQTT opens a persistent session.
func (c *processCluster) connectMQTT(options *paho.ClientOptions) (connection paho.Client, isSessionPresent bool) {
	c.t.Helper()
	connection = paho.NewClient(options.AddBroker("tcp://" + c.FindNode("gateway-0").MQTTAddress).SetCleanSession(false).SetAutoReconnect(false))
	token := connection.Connect()
	c.waitForToken(token)
	c.t.Cleanup(func() { connection.Disconnect(0) })
	return connection, token.(*paho.ConnectToken).SessionPresent()
}

func TestRetainedMessagesSessionsAndWillsOutliveTheLossOfAMajority(t *testing.T) {
	const retainedCount = 200
	c := startProcesses(t, devcluster.Options{Brokers: 3})
	for index := range retainedCount {
		_, err := c.conn.Publish(c.ctx, fmt.Sprint("state/", index), []byte("value"), client.WithRetain())
		c.check(err)
	}
	c.connectMQTT(paho.NewClientOptions().SetClientID("driver").SetWill("state/driver", "offline", 1, true))
	observer, _ := c.connectMQTT(paho.NewClientOptions().SetClientID("observer"))
	// A SUBACK follows the save of the session's confirmation, whereas a PUBACK can precede it.
	c.waitForToken(observer.Subscribe("hello", 1, nil))
	c.waitForToken(observer.Unsubscribe("hello"))
	c.waitUntilSettled()
	gateway := c.FindNode("gateway-0")
	c.kill(c.brokers[0], c.brokers[1], gateway)
	c.start(c.brokers[0], c.brokers[1], gateway)
	c.waitUntilSettled()

	if _, isSessionPresent := c.connectMQTT(paho.NewClientOptions().SetClientID("observer")); !isSessionPresent {
		t.Error("the session is lost")
	}
	// An inherited session ends after its backlog, and so before the will is due.
	observer, _ = c.connectMQTT(paho.NewClientOptions().SetClientID("reader"))
	topics := make(chan string, 2*retainedCount)
	c.waitForToken(observer.Subscribe("state/#", 1, func(_ paho.Client, message paho.Message) { topics <- message.Topic() }))
	for received := map[string]bool{}; len(received) <= retainedCount; {
		select {
		case topic := <-topics:
			received[topic] = true
		case <-c.ctx.Done():
			t.Fatalf("received %d topics, expected %d retained messages and the will", len(received), retainedCount)
		}
	}
}
