package processtest

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// startPreviousBrokers returns three brokers of the previous release, and an upgraded gateway.
func startPreviousBrokers(t *testing.T) *processCluster {
	previousBinary := devclustertest.BuildPreviousRelease(t)
	c := startProcesses(t, devcluster.Options{Brokers: 3, Shards: 1, ConfigureNode: func(node *devcluster.Node) {
		if node.Name != "gateway-0" {
			node.Command[0] = previousBinary
		}
	}})
	c.waitUntilSettled()
	return c
}

// loseMajority restarts all brokers but the first with binary, and returns the position of the next message.
func (c *processCluster) loseMajority(binary string) client.Position {
	c.kill(c.brokers[1:]...)
	for _, broker := range c.brokers[1:] {
		broker.Command[0] = binary
	}
	c.start(c.brokers[1:]...)
	c.waitUntilSettled()
	return c.publishUntilAcknowledged(c.conn, formatTopic(0), "new")
}

// readPositions returns those of the first topic, up to last. A gap after a message is the zero position.
func (c *processCluster) readPositions(filter string, start client.SubscribeOption, last client.Position) (positions []client.Position) {
	subscription, err := c.conn.Subscribe(c.ctx, filter, start)
	c.check(err)
	defer subscription.Close()
	for message, err := range subscription.ReceiveMessages(c.ctx) {
		_, isGap := errors.AsType[*client.GapError](err)
		if isGap && len(positions) > 0 {
			positions = append(positions, client.Position{})
		}
		if isGap {
			continue
		}
		if c.check(err); message.Topic == formatTopic(0) {
			if positions = append(positions, message.Position); !message.Position.Before(last) {
				break
			}
		}
	}
	return positions
}

func TestEarliestStartIncludesTheMessagesOfASurvivorOfThePreviousRelease(t *testing.T) {
	c := startPreviousBrokers(t)
	expected := slices.Clone(c.published[0])
	for range 2 {
		last := c.loseMajority(devclustertest.BuildBinary(t))
		expected = append(expected, client.Position{}, last)
		for _, filter := range []string{formatTopic(0), "#"} {
			if actual := c.readPositions(filter, client.WithEarliest(), last); !slices.Equal(actual, expected) {
				t.Errorf("positions for %q = %v, expected %v", filter, actual, expected)
			}
		}
	}
}

func TestLatestStartFindsTheMessageOfASurvivorOfThePreviousRelease(t *testing.T) {
	c := startPreviousBrokers(t)
	var expected client.Position
	// The messages take several pages.
	for range 20 {
		expected = c.publishUntilAcknowledged(c.conn, "archived", strings.Repeat("x", 20_000))
	}
	c.waitUntilSettled()
	c.loseMajority(devclustertest.BuildBinary(t))
	subscription, err := c.conn.Subscribe(c.ctx, "archived", client.WithLatest())
	c.check(err)
	c.publishUntilAcknowledged(c.conn, "archived", "new")
	for message, err := range subscription.ReceiveMessages(c.ctx) {
		if c.check(err); message.Position != expected {
			t.Errorf("the latest message is at %s, expected %s", message.Position, expected)
		}
		break
	}
}

func TestSurvivorOfThePreviousReleaseRefusesItsOwnStop(t *testing.T) {
	c := startPreviousBrokers(t)
	survivor := c.brokers[0]
	c.loseMajority(survivor.Command[0])
	if tryCommand(t, "safe-to-stop", survivor.Name, "--admin", survivor.AdminAddress) == nil {
		t.Error("the survivor's own check admits its stop")
	}
}

func TestSurvivorOfThePreviousReleaseFollowsARetentionRule(t *testing.T) {
	c := startPreviousBrokers(t)
	c.loseMajority(devclustertest.BuildBinary(t))
	c.run(0, "5s", "retention", "set", formatTopic(0)+"/#", "5s")
	// The test's timeout is far shorter than the retention window, so only the rule can end this loop.
	for c.readsFirstMessage(formatTopic(0)) {
		c.waitUntilSettled()
	}
	if c.readsFirstMessage(formatTopic(0) + "/#") {
		t.Error("a filter within the rule gets the survivor's expired message")
	}
	if c.readsFirstMessage("#") {
		t.Error("a filter that is wider than the rule gets the survivor's first message")
	}
	c.run(0, "", "retention", "unset", formatTopic(0)+"/#")
	c.waitUntilSettled()
	if c.readsFirstMessage(formatTopic(0)) {
		t.Error("the expired message is served once its rule is unset")
	}
}

// readsFirstMessage reports whether a start at the earliest message, or a resume, gets the first message of the first topic.
func (c *processCluster) readsFirstMessage(filter string) bool {
	first, starts := c.published[0][0], []client.SubscribeOption{client.WithEarliest()}
	if filter == formatTopic(0) {
		starts = append(starts, client.WithResumeAfter(client.Position{Epoch: first.Epoch}))
	}
	return slices.ContainsFunc(starts, func(start client.SubscribeOption) bool {
		return slices.Contains(c.readPositions(filter, start, c.publishUntilAcknowledged(c.conn, formatTopic(0), "last")), first)
	})
}

func TestLaggingSurvivorOfThePreviousReleaseServesNoPurgedMessage(t *testing.T) {
	previousBinary := devclustertest.BuildPreviousRelease(t)
	c := startProcesses(t, devcluster.Options{Brokers: 5, Replicas: 5, Shards: 1, PeerProxy: true, ConfigureNode: func(node *devcluster.Node) {
		if node.Name == "broker-1" {
			node.Command[0] = previousBinary
		}
	}})
	c.waitUntilSettled()
	for _, other := range c.Nodes {
		if other != c.brokers[1] {
			c.BlockTraffic(other, c.brokers[1])
			c.BlockTraffic(c.brokers[1], other)
		}
	}
	c.purgeWithout(c.brokers[1], formatTopic(0))
	c.kill(c.brokers[2:]...)
	c.Heal()
	c.start(c.brokers[2:]...)
	c.waitUntilSettled()
	for _, filter := range []string{formatTopic(0), formatTopic(0) + "/#", "#"} {
		if c.readsFirstMessage(filter) {
			t.Errorf("a subscription to %q gets the purged message", filter)
		}
	}
	for _, filter := range []string{formatTopic(1), formatTopic(1) + "/#"} {
		subscription, err := c.conn.Subscribe(c.ctx, filter, client.WithEarliest())
		c.check(err)
		for message, err := range subscription.ReceiveMessages(c.ctx) {
			if _, isGap := errors.AsType[*client.GapError](err); isGap {
				continue
			}
			if c.check(err); message.Position != c.published[1][0] {
				t.Errorf("%q starts at %s, expected %s", filter, message.Position, c.published[1][0])
			}
			break
		}
	}
}
