package processtest

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"slices"
	"testing"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

// publishUntilAcknowledged repeats a publish through the refusals and unknown outcomes of a partition.
func (c *processCluster) publishUntilAcknowledged(conn *client.Conn, topic, payload string) client.Position {
	c.t.Helper()
	for {
		position, err := conn.Publish(c.ctx, topic, []byte(payload))
		if c.ctx.Err() != nil || !errors.Is(err, client.ErrRefused) && !errors.Is(err, client.ErrUnknown) {
			c.check(err)
			return position
		}
	}
}

func TestRecoverOfRunningBrokersLosesWhatTheyAcknowledge(t *testing.T) {
	t.Parallel()
	c := &processCluster{Cluster: devclustertest.Start(t, devcluster.Options{Brokers: 5, Gateways: 2, Shards: 8, PeerProxy: true}), t: t}
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithTimeout(t.Context(), processTimeout)
	defer cancel()
	connect := func(gatewayName string) *client.Conn {
		conn, err := client.Connect(c.ctx, []string{c.FindNode(gatewayName).ClientAddress})
		c.check(err)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	const topic = "trip/42"
	var group control.TopicStatus
	for len(c.waitUntilSettled().Catalog.Voters) < 5 {
		c.check(c.ctx.Err())
	}
	c.runJSON(&group, "topic", topic)
	majorityConn, minorityConn := connect("gateway-0"), connect("gateway-1")
	minority := []*devcluster.Node{c.FindNode(group.Replicas[0]), c.FindNode(group.Replicas[1]), c.FindNode("gateway-1")}
	for _, cutOff := range minority {
		for _, other := range c.Nodes {
			if !slices.Contains(minority, other) {
				c.BlockTraffic(cutOff, other)
				c.BlockTraffic(other, cutOff)
			}
		}
	}
	// The command refuses until the catalog has a leader on its side, and the links have timed out.
	for tryCommand(t, c.addAdminFlag([]string{"recover", group.Replicas[0], group.Replicas[1], "--yes"})...) != nil {
		c.check(c.ctx.Err())
	}
	resumeAfter := c.publishUntilAcknowledged(majorityConn, topic, "first of the new generation")
	subscription, err := majorityConn.Subscribe(c.ctx, topic, client.WithResumeAfter(resumeAfter))
	c.check(err)
	acknowledged := c.publishUntilAcknowledged(minorityConn, topic, "cut off")
	last := c.publishUntilAcknowledged(majorityConn, topic, "last")
	isDelivered := false
	for message, err := range subscription.ReceiveMessages(c.ctx) {
		c.check(err)
		if isDelivered = isDelivered || string(message.Payload) == "cut off"; message.Position == last {
			break
		}
	}
	knownbug.Expect(t, "K3", !isDelivered, "the message that was acknowledged at %s is delivered: %t", acknowledged, isDelivered)
}

func tryCommand(t *testing.T, arguments ...string) error {
	command := exec.CommandContext(t.Context(), devclustertest.BuildBinary(t), arguments...)
	command.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0")
	return command.Run()
}
