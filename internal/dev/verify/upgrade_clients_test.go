package verify

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"github.com/hivelane/hivelane/internal/catalog"
)

const (
	// storedTopicCount topics of each kind spread the stored state over the shards.
	storedTopicCount = 8
	streamInterval   = 5 * time.Millisecond
)

// previousClients are the previous release's pub and sub commands and a stock MQTT client. They keep one
// stream running through an upgrade, and leave retained messages, a session, a will, a checkpoint, retention rules and
// bans in the cluster.
type previousClients struct {
	*upgradeFixture
	stageCount int
	// subjects have a ban, and the topics below each have a retention rule.
	subjects []string
	// finishStream ends the stream, and checks that the subscriber has printed each line once and in order.
	finishStream func()
}

func startPreviousClients(f *upgradeFixture) *previousClients {
	c := &previousClients{upgradeFixture: f}
	for index := range storedTopicCount {
		c.runClient("pub", fmt.Sprintf("price/%d", index), "retained", "--retain")
	}
	session := c.connectMQTT(f.config.MQTTServers[0], "phone", false)
	session.subscribe("inbox", "job/+")
	session.disconnect()
	c.replaceWill(f.config.MQTTServers[0], "stage-0")
	c.startStream()
	return c
}

func (c *previousClients) newClientCommand(arguments ...string) *exec.Cmd {
	command := c.newCommand(slices.Concat([]string{c.previousBinary}, arguments, []string{"--server", strings.Join(c.config.PublishServers, ",")})...)
	command.Stderr = new(bytes.Buffer)
	return command
}

// runClient returns the sorted lines that the command prints.
func (c *previousClients) runClient(arguments ...string) []string {
	c.t.Helper()
	command := c.newClientCommand(arguments...)
	output, err := command.Output()
	if err != nil {
		c.t.Fatalf("%v ended with %v: %s", arguments, err, command.Stderr)
	}
	return slices.Sorted(slices.Values(strings.Split(strings.TrimSpace(string(output)), "\n")))
}

func (c *previousClients) startStream() {
	const lastLine = "end"
	publisher, subscriber := c.newClientCommand("pub", "stream", "--quiet", "--timeout", "1m"), c.newClientCommand("sub", "stream", "--earliest")
	input, err := publisher.StdinPipe()
	c.check(err)
	output, err := subscriber.StdoutPipe()
	c.check(err)
	c.check(publisher.Start())
	c.check(subscriber.Start())

	var sent, received []string
	writing, stopWriting := context.WithCancel(c.ctx)
	isWritten, isRead := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(isWritten)
		defer input.Close()
		// The publisher's exit code reports a failed write.
		for Sleep(writing, streamInterval) == nil {
			sent = append(sent, strconv.Itoa(len(sent)))
			_, _ = io.WriteString(input, sent[len(sent)-1]+"\n")
		}
		_, _ = io.WriteString(input, lastLine+"\n")
	}()
	go func() {
		defer close(isRead)
		for lines := bufio.NewScanner(output); lines.Scan() && lines.Text() != lastLine; {
			received = append(received, lines.Text())
		}
	}()
	c.finishStream = func() {
		stopWriting()
		<-isWritten
		if err := publisher.Wait(); err != nil {
			c.t.Fatalf("pub ended with %v: %s", err, publisher.Stderr)
		}
		<-isRead
		c.check(subscriber.Process.Kill())
		_ = subscriber.Wait() // It reports the kill.
		if len(sent) == 0 || !slices.Equal(received, sent) {
			c.t.Errorf("sub printed %d lines that differ from the %d published: %s", len(received), len(sent), subscriber.Stderr)
		}
	}
}

// checkStoredState publishes while the session and the checkpoint are not in use, and then resumes both.
// MQTT clients use each gateway, so that either release reads what the other has written.
func (c *previousClients) checkStoredState(stage string) {
	c.t.Helper()
	c.t.Logf("checking the stored state: %s", stage)
	c.checkRulesAndBans(stage)
	for _, server := range c.config.MQTTServers {
		c.stageCount++
		payload := "stage-" + strconv.Itoa(c.stageCount)
		var jobs, prices []string
		for index := range storedTopicCount {
			c.runClient("pub", fmt.Sprintf("job/%d", index), payload)
			jobs, prices = append(jobs, fmt.Sprintf("job/%d %s", index, payload)), append(prices, fmt.Sprintf("price/%d retained", index))
		}
		c.runClient("pub", "inbox", payload)

		// A lost or an outdated checkpoint would return the jobs of an earlier stage.
		resumed := c.runClient("sub", "job/+", "--checkpoint", "workers", "--exec", "cat", "--with-topic", "--count", strconv.Itoa(len(jobs)))
		if !slices.Equal(resumed, jobs) {
			c.t.Fatalf("%s: the checkpoint resumed with %q, expected %q", stage, resumed, jobs)
		}
		session := c.connectMQTT(server, "phone", true)
		c.replaceWill(server, payload)
		session.waitForMessages(append(jobs, "inbox "+payload, fmt.Sprintf("inbox will of stage-%d", c.stageCount-1)))
		session.disconnect()
		reader := c.connectMQTT(server, "reader-"+payload, false)
		reader.subscribe("price/+")
		reader.waitForMessages(prices)
		reader.disconnect()
	}
}

// replaceWill leaves a delayed will behind. Its clean start publishes the previous one.
func (c *previousClients) replaceWill(server, payload string) {
	c.t.Helper()
	conn, err := new(net.Dialer).DialContext(c.ctx, "tcp", server)
	c.check(err)
	defer conn.Close()
	const delaySeconds = 600
	_, err = paho.NewClient(paho.ClientConfig{Conn: packets.NewThreadSafeConn(conn), PacketTimeout: testTimeout}).Connect(c.ctx, &paho.Connect{
		ClientID: "driver", CleanStart: true, Properties: &paho.ConnectProperties{SessionExpiryInterval: new(uint32(delaySeconds))},
		WillMessage:    &paho.WillMessage{Topic: "inbox", QoS: 1, Payload: []byte("will of " + payload)},
		WillProperties: &paho.WillProperties{WillDelayInterval: new(uint32(delaySeconds))},
	})
	c.check(err)
}

// checkRulesAndBans adds a retention rule and a ban, and expects those of all stages so far on every node.
func (c *previousClients) checkRulesAndBans(stage string) {
	c.t.Helper()
	subject, target := fmt.Sprintf("subject-%02d", len(c.subjects)), c.cluster.Nodes[len(c.subjects)%len(c.cluster.Nodes)]
	c.subjects = append(c.subjects, subject)
	c.expectSuccess(target.Name, "retention", "set", subject+"/#", "5s")
	c.runClient("pub", subject+"/location", stage)
	// `hivelane ban` refuses a cluster without credentials, whose catalog stores bans all the same.
	request, err := http.NewRequestWithContext(c.ctx, http.MethodPut, target.GetAdminURL()+catalog.BansPath+"?subject="+subject, nil)
	c.check(err)
	response, err := http.DefaultClient.Do(request)
	c.check(err)
	c.check(response.Body.Close())

	for _, node := range c.cluster.Nodes {
		for _, arguments := range [][]string{{"retention", "list"}, {"bans"}} {
			output := c.expectSuccess(node.Name, arguments...)
			if slices.ContainsFunc(c.subjects, func(subject string) bool { return !strings.Contains(output, subject) }) {
				c.t.Fatalf("%s: %v printed %q on %s, expected each of %q", stage, arguments, output, node.Name, c.subjects)
			}
		}
	}
}

// mqttSession is one connection of a persistent session.
type mqttSession struct {
	*fixture
	client *paho.Client
	// messages has the topic and the payload of each delivery.
	messages chan string
}

func (c *previousClients) connectMQTT(server, clientID string, expectsSession bool) *mqttSession {
	c.t.Helper()
	conn, err := new(net.Dialer).DialContext(c.ctx, "tcp", server)
	c.check(err)
	c.t.Cleanup(func() { conn.Close() })
	s := &mqttSession{fixture: c.fixture, messages: make(chan string, 1000)}
	s.client = paho.NewClient(paho.ClientConfig{
		Conn: packets.NewThreadSafeConn(conn), PacketTimeout: testTimeout,
		OnPublishReceived: []func(paho.PublishReceived) (bool, error){func(received paho.PublishReceived) (bool, error) {
			s.messages <- received.Packet.Topic + " " + string(received.Packet.Payload)
			return true, nil
		}},
	})
	answer, err := s.client.Connect(c.ctx, &paho.Connect{ClientID: clientID, Properties: &paho.ConnectProperties{SessionExpiryInterval: new(uint32(600))}})
	c.check(err)
	if answer.SessionPresent != expectsSession {
		c.t.Fatalf("client %s got SessionPresent=%t, expected %t", clientID, answer.SessionPresent, expectsSession)
	}
	return s
}

func (s *mqttSession) subscribe(filters ...string) {
	s.t.Helper()
	for _, filter := range filters {
		_, err := s.client.Subscribe(s.ctx, &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{{Topic: filter, QoS: 1}}})
		s.check(err)
	}
}

// waitForMessages skips other messages, because QoS 1 may repeat those of the previous connection.
func (s *mqttSession) waitForMessages(expected []string) {
	s.t.Helper()
	for missing := slices.Clone(expected); len(missing) > 0; {
		select {
		case message := <-s.messages:
			if strings.HasPrefix(message, mqttGapTopic) {
				s.t.Fatalf("received the gap notice %q", message)
			}
			missing = slices.DeleteFunc(missing, func(other string) bool { return other == message })
		case <-s.client.Done():
			s.t.Fatalf("the connection ended before the messages %q", missing)
		case <-s.ctx.Done():
			s.t.Fatalf("the messages %q did not arrive", missing)
		}
	}
}

func (s *mqttSession) disconnect() {
	s.t.Helper()
	s.check(s.client.Disconnect(&paho.Disconnect{}))
}
