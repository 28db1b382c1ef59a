// Package processtest tests repair, recovery and the lifecycle commands on clusters of real processes.
package processtest

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

const (
	processTimeout = 2 * time.Minute
	topicCount     = 24
)

func TestMain(m *testing.M) { devclustertest.Main(m) }

// processCluster is a cluster of real processes, operated through the command line.
type processCluster struct {
	*devcluster.Cluster
	t       *testing.T
	ctx     context.Context
	brokers []*devcluster.Node
	conn    *client.Conn
	// published holds, for each topic, the positions that have been acknowledged.
	published [topicCount][]client.Position
}

func startProcesses(t *testing.T, options devcluster.Options) *processCluster {
	t.Helper()
	t.Parallel()
	options.Gateways = 1
	c := &processCluster{Cluster: devclustertest.Start(t, options), t: t}
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithTimeout(t.Context(), processTimeout)
	t.Cleanup(cancel)
	c.brokers = c.FindNodes(devcluster.RoleBroker)
	var err error
	c.conn, err = client.Connect(c.ctx, c.GetClientAddresses(devcluster.RoleIngress))
	c.check(err)
	t.Cleanup(func() { c.conn.Close() })
	c.publishToAll()
	return c
}

func (c *processCluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// runCommand checks the exit code and returns stdout and stderr.
func runCommand(t *testing.T, expectedCode int, arguments ...string) (stdout, stderr string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), processTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, devclustertest.BuildBinary(t), arguments...)
	command.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0")
	var output, diagnostics bytes.Buffer
	command.Stdout, command.Stderr = &output, &diagnostics
	if err := command.Run(); command.ProcessState.ExitCode() != expectedCode {
		t.Fatalf("hivelane %s: %v, expected exit code %d\n%s%s", strings.Join(arguments, " "), err, expectedCode, &output, &diagnostics)
	}
	return output.String(), diagnostics.String()
}

func (c *processCluster) addAdminFlag(arguments []string) []string {
	return append(arguments, "--admin", c.FindNode("gateway-0").AdminAddress)
}

// run checks that the command's output contains expectedText.
func (c *processCluster) run(expectedCode int, expectedText string, arguments ...string) {
	c.t.Helper()
	if stdout, stderr := runCommand(c.t, expectedCode, c.addAdminFlag(arguments)...); !strings.Contains(stdout+stderr, expectedText) {
		c.t.Fatalf("hivelane %s printed\n%s%s\nexpected %q", strings.Join(arguments, " "), stdout, stderr, expectedText)
	}
}

func (c *processCluster) runJSON(result any, arguments ...string) {
	c.t.Helper()
	stdout, _ := runCommand(c.t, 0, c.addAdminFlag(append(arguments, "--json"))...)
	c.check(json.Unmarshal([]byte(stdout), result))
}

func (c *processCluster) waitUntilSettled() (status control.Status) {
	c.t.Helper()
	c.runJSON(&status, "status", "--wait", "--timeout", "1m")
	return status
}

func (c *processCluster) kill(nodes ...*devcluster.Node) {
	c.t.Helper()
	for _, node := range nodes {
		c.check(node.Kill())
	}
}

func (c *processCluster) start(nodes ...*devcluster.Node) {
	c.t.Helper()
	for _, node := range nodes {
		c.check(node.Start())
	}
	for _, node := range nodes {
		c.check(node.WaitUntilReady(c.ctx))
	}
}

func formatTopic(index int) string { return fmt.Sprint("lifecycle/", index) }

// publishToAll publishes once on every topic, and checks that no position is reused.
func (c *processCluster) publishToAll() {
	c.t.Helper()
	for index, positions := range c.published {
		position, err := c.conn.Publish(c.ctx, formatTopic(index), []byte("payload"))
		// The gateway may learn of a re-created shard only through this attempt.
		for errors.Is(err, client.ErrUnknown) && c.ctx.Err() == nil {
			position, err = c.conn.Publish(c.ctx, formatTopic(index), []byte("payload"))
		}
		c.check(err)
		if slices.Contains(positions, position) {
			c.t.Fatalf("position %s of %s was issued twice", position, formatTopic(index))
		}
		c.published[index] = append(positions, position)
	}
}

// readAll publishes again and then resumes every topic from before its first message. It returns how
// many topics had a gap notice, and fails if one without a notice misses an acknowledged message.
func (c *processCluster) readAll() (gapCount int) {
	c.t.Helper()
	c.publishToAll()
	// A restarted gateway has no cache, so the messages must come from the brokers.
	gateway := c.FindNode("gateway-0")
	c.kill(gateway)
	c.start(gateway)
	for index, expected := range c.published {
		start := client.Position{Epoch: expected[0].Epoch, Sequence: expected[0].Sequence - 1}
		subscription, err := c.conn.Subscribe(c.ctx, formatTopic(index), client.WithResumeAfter(start))
		c.check(err)
		var received []client.Position
		hasGap := false
		for message, err := range subscription.ReceiveMessages(c.ctx) {
			if _, isGap := errors.AsType[*client.GapError](err); isGap {
				hasGap = true
				continue
			}
			c.check(err)
			if received = append(received, message.Position); message.Position == expected[len(expected)-1] {
				break
			}
		}
		subscription.Close()
		if hasGap {
			gapCount++
		} else if slices.ContainsFunc(expected, func(position client.Position) bool { return !slices.Contains(received, position) }) {
			c.t.Fatalf("%s delivered %v without a gap notice, expected %v", formatTopic(index), received, expected)
		}
	}
	return gapCount
}

func (c *processCluster) checkGapCount(expected int) {
	c.t.Helper()
	if gapCount := c.readAll(); gapCount != expected {
		c.t.Fatalf("%d of %d topics had a gap notice, expected %d", gapCount, topicCount, expected)
	}
}

func TestRepairDrainAndRemove(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 4})
	var topic control.TopicStatus
	c.runJSON(&topic, "topic", formatTopic(0))
	c.run(0, "Leader:     "+topic.Leader, "topic", formatTopic(0))
	failedBroker := c.FindNode(topic.Leader)
	c.run(0, "safe to stop", "safe-to-stop", failedBroker.Name, "--wait")
	c.run(1, "without a majority", "safe-to-stop", topic.Replicas[0], topic.Replicas[1])

	c.kill(failedBroker)
	c.run(0, "NOT HEALTHY", "status")
	c.waitUntilSettled()
	c.publishToAll()
	c.check(os.RemoveAll(failedBroker.DataDirectory))
	c.start(failedBroker)
	for _, node := range c.waitUntilSettled().Nodes[:4] {
		if node.ReplicaCount != 24 || node.LeaderCount != 8 {
			t.Errorf("%s has %d replicas and leads %d shards, expected 24 and 8", node.Name, node.ReplicaCount, node.LeaderCount)
		}
	}

	leaving := c.FindNode(topic.Replicas[1])
	c.run(0, "drained", "drain", leaving.Name)
	c.run(1, "machines would remain", "drain", failedBroker.Name)
	c.run(1, "stop it first", "remove", leaving.Name)
	c.check(leaving.Terminate(c.ctx))
	c.waitUntilSettled()
	c.run(0, "removed", "remove", leaving.Name)
	c.run(1, "no broker is named", "undrain", leaving.Name)
	c.checkGapCount(0)
}

func TestClusterSurvivesAnIsolatedCatalogLeader(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the peer proxy needs Linux")
	}
	c := startProcesses(t, devcluster.Options{Brokers: 4, PeerProxy: true})
	isolated := c.FindNode(c.waitUntilSettled().Catalog.Leader)
	c.Isolate(isolated)
	status := c.waitUntilSettled()
	if index := slices.Index(c.brokers, isolated); status.Catalog.Leader == isolated.Name || status.Nodes[index].State != control.NodeDown {
		t.Fatalf("status = %+v, expected %s to be down", status, isolated.Name)
	}
	if isolated.CheckReadiness(c.ctx) == nil {
		t.Error("the isolated broker is ready")
	}
	c.publishToAll()
	c.Heal()
	c.check(isolated.WaitUntilReady(c.ctx))
	c.checkGapCount(0)
}

func TestWholeClusterRestartRecreatesEveryShard(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 3})
	c.kill(c.brokers...)
	c.start(c.brokers...)
	c.checkGapCount(topicCount)
}

func TestRecoverLostBrokers(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 5})
	c.waitUntilSettled()
	affectedCount := 0
	for index := range topicCount {
		var topic control.TopicStatus
		if c.runJSON(&topic, "topic", formatTopic(index)); slices.Contains(topic.Replicas, "broker-0") && slices.Contains(topic.Replicas, "broker-1") {
			affectedCount++
		}
	}
	c.kill(c.brokers[:2]...)
	c.run(1, "hivelane recover broker-0 broker-1", "status", "--wait", "--timeout", "3s")
	c.run(1, "is running", "recover", "broker-2", "--yes")
	c.run(1, "not confirmed", "recover", "broker-0", "broker-1")
	var impact catalog.RecoverResponse
	if c.runJSON(&impact, "recover", "broker-0", "broker-1", "--dry-run"); impact.Applied || impact.RecreatedShardCount == 0 || affectedCount == 0 {
		t.Fatalf("impact = %+v with %d affected topics", impact, affectedCount)
	}
	c.run(0, "Without the replicas of broker-0, broker-1", "recover", "machine="+c.brokers[0].Machine, "broker-1", "--yes")
	c.waitUntilSettled()
	c.checkGapCount(affectedCount)
}

func TestRecoverFromLossOfTheCatalogMajority(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 3})
	c.kill(c.brokers[:2]...)
	c.run(0, "Catalog: no leader", "status")
	for _, broker := range c.brokers[:2] {
		c.check(os.RemoveAll(broker.DataDirectory))
	}
	c.run(1, "name them as lost too", "recover", "broker-0", "--catalog", "--yes")
	c.run(0, "Declared lost", "recover", "broker-0", "broker-1", "--catalog", "--yes")
	c.start(c.brokers[:2]...)
	if voters := c.waitUntilSettled().Catalog.Voters; len(voters) != 3 {
		t.Errorf("the rebuilt catalog has the voters %v, expected 3", voters)
	}
	c.checkGapCount(topicCount)
}

func TestPlacementCommand(t *testing.T) {
	stdout, _ := runCommand(t, 0, "placement", "--brokers", "70", "--machines", "20", "--from-brokers", "60", "--json")
	var output struct {
		Shards            []struct{ Replicas []int }
		BrokerMachines    []int `json:"broker_machines"`
		MovedReplicaCount int   `json:"moved_replica_count"`
	}
	if err := json.Unmarshal([]byte(stdout), &output); err != nil {
		t.Fatal(err)
	}
	if len(output.Shards) != 1024 || len(output.Shards[0].Replicas) != 3 || output.BrokerMachines[69] != 9 || output.MovedReplicaCount != 432 {
		t.Errorf("%d shards, machines %v, %d replicas moved", len(output.Shards), output.BrokerMachines, output.MovedReplicaCount)
	}
	for _, test := range []struct {
		arguments, expectedText string
		expectedCode            int
	}{
		{"", "--brokers must be from 1", 2},
		{"--brokers 5 --replicas 2", "--replicas must be odd", 2},
		{"--brokers 6 --machines 2", "too few machines", 1},
		{"--brokers 4 --from-brokers 6", "768 to 768", 0},
	} {
		stdout, stderr := runCommand(t, test.expectedCode, append([]string{"placement"}, strings.Fields(test.arguments)...)...)
		if !strings.Contains(stdout+stderr, test.expectedText) {
			t.Errorf("placement %s printed %q, expected %q", test.arguments, stdout+stderr, test.expectedText)
		}
	}
}
