package processtest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	paho "github.com/eclipse/paho.mqtt.golang"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/node/savedir"
)

// consume returns the first count messages of a checkpoint or a group, and fails at a gap notice.
func (c *processCluster) consume(count int, arguments ...string) []string {
	c.t.Helper()
	stdout, stderr := runCommand(c.t, 0, append([]string{
		"sub", "job/#", "--count", fmt.Sprint(count), "--exec", "cat",
		"--server", c.GetClientAddresses(devcluster.RoleEgress)[0],
	}, arguments...)...)
	if strings.Contains(stdout+stderr, "missed") || strings.Contains(stdout+stderr, "gap") {
		c.t.Fatalf("the consumer %v had a gap notice:\n%s%s", arguments, stdout, stderr)
	}
	return slices.Sorted(strings.FieldsSeq(stdout))
}

func (c *processCluster) publishJobs(payloads ...string) {
	for _, payload := range payloads {
		c.publishUntilAcknowledged(c.conn, "job/"+payload, payload)
	}
}

func (c *processCluster) waitForExit(nodes ...*devcluster.Node) {
	for slices.ContainsFunc(nodes, (*devcluster.Node).IsRunning) {
		c.check(c.ctx.Err())
		time.Sleep(10 * time.Millisecond)
	}
}

func (c *processCluster) expectRetained(expectedToBeStale bool) {
	c.t.Helper()
	messages, err := c.conn.ReadRetained(c.ctx, "config/#")
	_, isGap := errors.AsType[*client.GapError](err)
	if len(messages) != 1 || messages[0].IsPossiblyStale != expectedToBeStale || isGap != expectedToBeStale {
		c.t.Fatalf("ReadRetained returned %v and %v, expected one message with IsPossiblyStale=%t", messages, err,
			expectedToBeStale)
	}
}

func TestTwoShutdownsWithAnAbsentHostLoseNothing(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 3})
	c.retainMessages("config/fares")
	received := make(chan string, 16)
	options := func() *paho.ClientOptions {
		return paho.NewClientOptions().SetClientID("phone").SetDefaultPublishHandler(func(_ paho.Client, m paho.Message) {
			received <- string(m.Payload())
		})
	}
	phone, _ := c.connectMQTT(options())
	c.waitForToken(phone.SubscribeMultiple(map[string]byte{"job/#": 1, "idle": 1}, nil))
	phone.Disconnect(100)
	consumers := [][]string{{"--checkpoint", "export"}, {"--group", "workers"}}
	c.publishJobs("a", "b")
	for _, arguments := range consumers {
		c.consume(2, arguments...)
	}

	c.publishJobs("c")
	c.check(c.ShutDown(c.ctx))
	c.start(c.Nodes...)
	c.publishJobs("d")
	c.publishToAll()
	c.ExpectExits()
	c.run(1, "cannot be cancelled. Type yes", "shutdown")
	c.run(0, "The cluster is shut down", "shutdown", "--yes")
	c.waitForExit(c.Nodes...)
	for _, node := range slices.DeleteFunc(slices.Clone(c.Nodes),
		func(n *devcluster.Node) bool { return n == c.brokers[0] }) {
		c.check(node.Start())
	}
	c.check(c.FindNode("gateway-0").WaitUntilReady(c.ctx))
	c.publishJobs("e")

	c.expectRetained(false)
	for _, arguments := range consumers {
		if payloads := c.consume(3, arguments...); !slices.Equal(payloads, []string{"c", "d", "e"}) {
			t.Errorf("the consumer %v got %v, expected c, d and e", arguments, payloads)
		}
	}
	phone, isSessionPresent := c.connectMQTT(options())
	for _, payload := range []string{"a", "b", "c", "d", "e"} {
		select {
		case <-received:
		case <-c.ctx.Done():
			t.Fatalf("the session (present: %t) has no message for %q", isSessionPresent, payload)
		}
	}
	c.publishUntilAcknowledged(c.conn, "idle", "later")
	select {
	case payload := <-received:
		if payload != "later" {
			t.Errorf("the session got %q, expected the later message", payload)
		}
	case <-c.ctx.Done():
		t.Errorf("the session has ended (connected: %t)", phone.IsConnectionOpen())
	}
	c.checkGapCount(0)
}

// listSavedFiles returns the paths of the brokers' files that contain text.
func (c *processCluster) listSavedFiles(text string) (paths []string) {
	for _, broker := range c.brokers {
		all, err := filepath.Glob(filepath.Join(broker.DataDirectory, savedir.Name, "*.*"))
		c.check(err)
		for _, path := range all {
			// The broker may have removed the file since.
			if data, _ := os.ReadFile(path); strings.Contains(string(data), text) {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

func (c *processCluster) waitForSavedFiles(text string, isExpected func(count int) bool) {
	for !isExpected(len(c.listSavedFiles(text))) {
		c.check(c.ctx.Err())
		time.Sleep(100 * time.Millisecond)
	}
}

func TestKillOfAllNodesKeepsTheSavedStateAndItsPurges(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 3, Shards: 1})
	c.retainMessages("config/fares", "config/secret")
	c.waitForSavedFiles("config/secret", func(count int) bool { return count > 0 })
	c.run(0, "Purged", "purge", "config/secret", "--yes")
	c.waitForSavedFiles("config/secret", func(count int) bool { return count == 0 })
	c.kill(c.Nodes...)
	for _, path := range c.listSavedFiles("") {
		if info, err := os.Stat(path); err != nil || info.Mode() != 0o600 {
			t.Errorf("%s has %v and %v, expected the mode 0600", path, info, err)
		}
	}
	c.start(c.Nodes...)
	c.publishToAll()
	c.expectRetained(true)
	c.checkGapCount(topicCount)
}

func TestRestoreOfCopiedDirectoriesIsALoss(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 3})
	c.retainMessages("config/fares")
	c.check(c.ShutDown(c.ctx))
	var names []string
	for _, broker := range c.brokers {
		backup := broker.DataDirectory + ".backup"
		c.check(os.Rename(broker.DataDirectory, backup))
		c.check(os.CopyFS(broker.DataDirectory, os.DirFS(backup)))
		broker.Command, names = append(broker.Command, "--restored"), append(names, broker.Name)
	}
	for _, node := range c.Nodes {
		c.check(node.Start())
	}
	for tryCommand(t, c.addAdminFlag(append([]string{"recover", "--catalog", "--yes"}, names...))...) != nil {
		c.check(c.ctx.Err())
	}
	c.waitUntilSettled()
	c.expectRetained(true)
	c.checkGapCount(topicCount)
}

// waitForSaveProblem publishes until the status has expectedText.
func (c *processCluster) waitForSaveProblem(expectedText string) {
	for stdout := ""; !strings.Contains(stdout, expectedText); time.Sleep(100 * time.Millisecond) {
		c.publishToAll()
		stdout, _ = runCommand(c.t, 0, c.addAdminFlag([]string{"status"})...)
	}
}

func TestStatusNamesFilesThatWereDeletedAfterAShutdown(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 3})
	c.retainMessages("config/fares")
	c.check(c.ShutDown(c.ctx))
	directory := filepath.Join(c.brokers[1].DataDirectory, savedir.Name)
	c.check(os.RemoveAll(directory))
	c.start(c.Nodes...)
	c.waitForSaveProblem(directory)
	stdout, _ := runCommand(t, 0, c.addAdminFlag([]string{"status"})...)
	if count := strings.Count(stdout, "files of the last shutdown are missing"); count != 1 {
		t.Errorf("the status names %d disks with missing files, expected 1:\n%s", count, stdout)
	}
	c.expectRetained(false)
}

func TestShutdownRefusesAFailingDiskThatStatusNames(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 3})
	c.waitForSavedFiles("", func(count int) bool { return count >= len(c.brokers) })
	directory := filepath.Join(c.brokers[1].DataDirectory, savedir.Name)
	// No file can be created with the name of a directory.
	obstacle := filepath.Join(directory, "incomplete", "obstacle")
	for os.MkdirAll(obstacle, 0o700) != nil {
		c.check(c.ctx.Err())
	}
	c.waitForSaveProblem(directory)
	c.run(1, "nothing was changed: broker-1 cannot save", "shutdown", "--yes")
	c.checkGapCount(0)
}
