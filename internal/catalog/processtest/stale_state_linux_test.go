package processtest

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/catalog/raftstore"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func (c *processCluster) retainMessages(topics ...string) {
	c.t.Helper()
	for _, topic := range topics {
		_, err := c.conn.Publish(c.ctx, topic, []byte("value"), client.WithRetain())
		c.check(err)
	}
	c.waitUntilSettled()
}

// waitUntilReplicated waits until broker has applied addedTopicCount topics beside those of publishToAll. An
// acknowledgment needs only the two other brokers, and a settled status does not wait for the newest entries.
func (c *processCluster) waitUntilReplicated(broker *devcluster.Node, addedTopicCount int) {
	c.t.Helper()
	expected := fmt.Sprintf("\nhivelane_broker_topics %d\n", topicCount+addedTopicCount)
	for ; ; time.Sleep(10 * time.Millisecond) {
		metrics, err := broker.FetchAdminPath(c.ctx, "/metrics")
		if c.check(err); strings.Contains(string(metrics), expected) {
			return
		}
	}
}

// checkInheritedTopics requires exactly the expected retained messages below "state".
func (c *processCluster) checkInheritedTopics(expected ...string) {
	c.t.Helper()
	messages, err := c.conn.ReadRetained(c.ctx, "state/#")
	if gap, isGap := errors.AsType[*client.GapError](err); !isGap || gap.Reason != client.GapLost {
		c.t.Fatalf("ReadRetained returned %d messages and the error %v, expected a gap with the reason lost",
			len(messages), err)
	}
	var topics []string
	for _, message := range messages {
		if topics = append(topics, message.Topic); !message.IsPossiblyStale {
			c.t.Errorf("the inherited message of %q is not marked", message.Topic)
		}
	}
	if !slices.Equal(topics, expected) {
		c.t.Fatalf("the retained topics are %q, expected %q", topics, expected)
	}
}

// purgeWithout repeats a purge until the catalog has recorded it, and only the isolated broker has not confirmed it.
func (c *processCluster) purgeWithout(isolated *devcluster.Node, filter string) {
	arguments := c.addAdminFlag([]string{"purge", filter, "--yes", "--json"})
	for report := (admin.PurgeReport{}); !slices.Equal(report.UnconfirmedBrokers, []string{isolated.Name}); {
		c.check(c.ctx.Err())
		command := exec.CommandContext(c.ctx, devclustertest.BuildBinary(c.t), arguments...)
		command.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0")
		if output, _ := command.Output(); len(output) > 0 {
			c.check(json.Unmarshal(output, &report))
		}
	}
}

func TestPurgeHoldsWhenTheOnlySurvivorHasMissedIt(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 3, Shards: 4, PeerProxy: true})
	survivor, others := c.brokers[2], c.brokers[:2]
	c.retainMessages("state/kept", "state/purged")
	c.waitUntilReplicated(survivor, 2)
	c.Isolate(survivor)
	c.purgeWithout(survivor, "other")
	c.run(1, "no confirmation from broker-2", "purge", "state/purged/#", "--yes")
	c.kill(others...)
	c.Heal()
	c.start(others...)
	c.waitUntilSettled()

	c.checkInheritedTopics("state/kept")
	c.run(0, "RETAINED (POSSIBLY STALE)", "topic", "state/kept")
	c.publishUntilAcknowledged(c.conn, "state/purged", "new")
	subscription, err := c.conn.Subscribe(c.ctx, "state/purged", client.WithEarliest())
	c.check(err)
	for message, err := range subscription.ReceiveMessages(c.ctx) {
		if _, isGap := errors.AsType[*client.GapError](err); isGap {
			continue
		}
		if c.check(err); string(message.Payload) != "new" {
			t.Fatalf("the oldest stored message is %q, expected the one after the purge", message.Payload)
		}
		break
	}
	c.retainMessages("state/kept")
	if _, err := c.conn.ReadRetained(c.ctx, "state/kept"); err != nil {
		t.Fatalf("ReadRetained returned %v although the retained message was written again", err)
	}
	c.checkAbsenceIsMarked()
}

// checkAbsenceIsMarked follows a loss of every shard.
func (c *processCluster) checkAbsenceIsMarked() {
	message, err := c.conn.GetRetained(c.ctx, "lease/1")
	if !errors.Is(err, client.ErrNotFound) || !message.IsPossiblyStale {
		c.t.Errorf("GetRetained returned %+v and %v, expected ErrNotFound with IsPossiblyStale", message, err)
	}
	if _, err := c.conn.ReadRetained(c.ctx, "lease/+"); !errors.As(err, new(*client.GapError)) {
		c.t.Errorf("ReadRetained returned %v, expected a gap", err)
	}
	// The first publish makes the topic's state certain.
	var position client.Position
	for _, expected := range []bool{true, false} {
		var isPossiblyStale bool
		position, err = c.conn.Publish(c.ctx, "lease/1", []byte("ann"), client.WithExpectedRetained(position),
			client.WithStalenessReport(&isPossiblyStale))
		if c.check(err); isPossiblyStale != expected {
			c.t.Errorf("the publish at %s has isPossiblyStale=%t, expected %t", position, isPossiblyStale, expected)
		}
	}
}

// takeSnapshot copies a running broker's directory. restore, which needs the broker stopped, acts like the restore of
// a block device: the lock file keeps its inode, and each marker has the birth time that it contains.
func (c *processCluster) takeSnapshot(broker *devcluster.Node) (restore func()) {
	backup := c.t.TempDir()
	c.check(broker.Pause())
	c.check(os.CopyFS(backup, os.DirFS(broker.DataDirectory)))
	c.check(broker.Resume())
	c.check(os.Remove(filepath.Join(backup, "lock")))
	return func() {
		entries, err := os.ReadDir(broker.DataDirectory)
		c.check(err)
		for _, entry := range entries {
			if entry.Name() != "lock" {
				c.check(os.RemoveAll(filepath.Join(broker.DataDirectory, entry.Name())))
			}
		}
		c.check(os.CopyFS(broker.DataDirectory, os.DirFS(backup)))
		markers, err := filepath.Glob(filepath.Join(broker.DataDirectory, "raft-*", "marker-*"))
		c.check(err)
		for _, path := range markers {
			c.check(os.WriteFile(path, []byte(raftstore.ReadBirthTime(path).Format(time.RFC3339Nano)), 0o600))
		}
	}
}

func (c *processCluster) waitForStatus(isExpected func(*control.Status) bool) {
	c.t.Helper()
	for status := new(control.Status); !isExpected(status); time.Sleep(100 * time.Millisecond) {
		c.check(c.ctx.Err())
		status = new(control.Status)
		c.runJSON(status, "status")
	}
}

func TestRolledBackCatalogIsReportedAndRebuiltFromTheSurvivor(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 3, Shards: 4, PeerProxy: true})
	survivor, restored := c.brokers[2], c.brokers[:2]
	c.waitForStatus(func(status *control.Status) bool { return status.Settled && len(status.Catalog.Voters) == 3 })
	restores := []func(){c.takeSnapshot(restored[0]), c.takeSnapshot(restored[1])}
	c.run(0, "", "retention", "set", "location/#", "30s")
	c.retainMessages("state/kept")
	c.waitUntilReplicated(survivor, 1)
	// The survivor's Raft log is the longest, so it must not take part in the election.
	c.Isolate(survivor)
	c.kill(restored...)
	for index, broker := range restored {
		restores[index]()
		c.check(broker.Start())
	}
	for tryCommand(t, c.addAdminFlag([]string{"retention", "set", "other/#", "30s"})...) != nil {
		c.check(c.ctx.Err())
	}
	c.Heal()
	c.waitForStatus(func(status *control.Status) bool {
		return slices.ContainsFunc(status.ProblemDetails, func(listed problem.Problem) bool {
			return listed.Reason == problem.CatalogRolledBack && strings.Contains(listed.Text, survivor.Name)
		})
	})

	c.run(0, "Rebuilt the catalog", "recover", "--catalog", "--yes")
	c.waitUntilSettled()
	c.run(0, "location/#", "retention", "list")
	c.checkInheritedTopics("state/kept")
	c.checkGapCount(topicCount)
}
