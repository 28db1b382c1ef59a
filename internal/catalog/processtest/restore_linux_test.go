package processtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/node/savedir"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func (c *processCluster) startWithoutWaiting(nodes ...*devcluster.Node) {
	for _, node := range nodes {
		c.check(node.Start())
	}
}

// startRestored gives only this start the flag.
func (c *processCluster) startRestored(brokers ...*devcluster.Node) {
	for _, broker := range brokers {
		command := broker.Command
		broker.Command = append(slices.Clone(command), "--restored")
		c.check(broker.Start())
		broker.Command = command
	}
}

// waitForOutput repeats an admin command until it prints expectedText.
func (c *processCluster) waitForOutput(expectedText string, arguments ...string) {
	c.t.Helper()
	for {
		command := exec.CommandContext(c.t.Context(), devclustertest.BuildBinary(c.t), c.addAdminFlag(arguments)...)
		command.Env = append(os.Environ(), "GORACE=atexit_sleep_ms=0")
		output, _ := command.CombinedOutput()
		if strings.Contains(string(output), expectedText) {
			return
		} else if c.ctx.Err() != nil {
			c.t.Fatalf("hivelane %v printed\n%s\nexpected %q", arguments, output, expectedText)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (c *processCluster) waitForLog(node *devcluster.Node, expectedText string, expectedCount int) {
	c.t.Helper()
	for {
		log, err := os.ReadFile(node.LogPath)
		c.check(err)
		if strings.Count(string(log), expectedText) >= expectedCount {
			return
		} else if c.ctx.Err() != nil {
			c.t.Fatalf("the log of %s lacks %q", node.Name, expectedText)
		}
		time.Sleep(10 * time.Millisecond)
	}
}

var restoreArguments = []string{"recover", "--catalog", "--yes", "broker-0", "broker-1", "broker-2"}

// The directories stay in place, like restored volume snapshots, which no broker can recognize.
func TestShortStartWithRestoredIsALoss(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 3})
	c.retainMessages("config/fares")
	c.check(c.ShutDown(c.ctx))
	for _, broker := range c.brokers {
		c.startRestored(broker)
		c.waitForLog(broker, "node started", 2)
		c.kill(broker)
	}
	c.startWithoutWaiting(c.Nodes...)
	c.waitForOutput("The backup is of", restoreArguments...)
	c.waitUntilSettled()
	c.expectRetained(true)
	c.checkGapCount(topicCount)
}

func TestRestoredOnOneBrokerIsALoss(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 3})
	c.retainMessages("config/fares")
	c.check(c.ShutDown(c.ctx))
	c.startRestored(c.brokers[0])
	c.waitForLog(c.brokers[0], "cluster joined", 2)
	c.start(c.brokers[1], c.brokers[2], c.FindNode("gateway-0"))
	c.expectRetained(true)
	c.checkGapCount(topicCount)
}

func TestCatalogFromASummaryProvesNoCleanStop(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 3})
	c.retainMessages("config/fares")
	c.check(c.ShutDown(c.ctx))
	// Two brokers run without the third, and then lose their disks.
	gateway := c.FindNode("gateway-0")
	c.startWithoutWaiting(c.brokers[1], c.brokers[2], gateway)
	c.check(gateway.WaitUntilReady(c.ctx))
	c.publishUntilAcknowledged(c.conn, "probe", "")
	c.kill(c.brokers[1], c.brokers[2], gateway)
	c.startWithoutWaiting(c.brokers[0], gateway)
	for _, broker := range c.brokers[1:] {
		c.check(os.RemoveAll(broker.DataDirectory))
		c.check(broker.Start())
	}
	c.waitForOutput("Declared lost", "recover", "--catalog", "--yes", "broker-1", "broker-2")
	c.waitUntilSettled()
	c.expectRetained(true)
}

func TestRestoreRefusesMixedAndMissingFiles(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 3})
	c.retainMessages("config/fares")
	c.check(c.ShutDown(c.ctx))
	for _, broker := range c.brokers {
		c.check(os.CopyFS(broker.DataDirectory+".backup", os.DirFS(broker.DataDirectory)))
	}
	c.start(c.Nodes...)
	c.run(0, "Purged", "purge", "config/#", "--yes")
	c.check(c.ShutDown(c.ctx))
	restore := func(broker *devcluster.Node) {
		c.check(os.RemoveAll(broker.DataDirectory))
		c.check(os.CopyFS(broker.DataDirectory, os.DirFS(broker.DataDirectory+".backup")))
	}
	expectRefusal := func(broker *devcluster.Node, expectedText string) {
		c.t.Helper()
		for _, flag := range []string{"--check-config", "--check-config=false"} {
			_, stderr := runCommand(t, 1, slices.Concat(broker.Command[1:], []string{"--restored", flag})...)
			if !strings.Contains(stderr, expectedText) {
				t.Errorf("a start with %s printed %s, expected %q", flag, stderr, expectedText)
			}
		}
	}

	first := c.brokers[0]
	restore(first)
	paths, err := filepath.Glob(filepath.Join(first.DataDirectory, savedir.Name, "*.state"))
	c.check(err)
	c.check(os.Link(paths[0], filepath.Join(filepath.Dir(paths[0]), "00000000000fffff.state")))
	expectRefusal(first, "are not from the backup's shutdown")
	restore(first)
	c.check(os.Remove(paths[0]))
	expectRefusal(first, "are missing")

	restore(first)
	restore(c.brokers[1])
	c.startRestored(c.brokers...)
	c.startWithoutWaiting(c.FindNode("gateway-0"))
	c.waitForOutput("broker-2 are from a later time than those of broker-0, broker-1", restoreArguments...)

	c.kill(c.brokers[2])
	restore(c.brokers[2])
	c.startRestored(c.brokers[2])
	c.waitForOutput("Declared lost", restoreArguments...)
	c.waitUntilSettled()
	c.expectRetained(true)
}

func TestRestoreRefusesABackupThatLacksShards(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 3, Replicas: 1})
	c.check(c.ShutDown(c.ctx))
	c.startRestored(c.brokers[:2]...)
	c.startWithoutWaiting(c.FindNode("gateway-0"))
	c.waitForOutput("no running broker has a file of", restoreArguments...)
	c.run(0, "Declared lost", append(slices.Clone(restoreArguments), "--force")...)
	c.waitUntilSettled()
}

// makeFilesUnreadable also works for the root user.
func (c *processCluster) makeFilesUnreadable(broker *devcluster.Node) (undo func()) {
	paths, err := filepath.Glob(filepath.Join(broker.DataDirectory, savedir.Name, "*.*"))
	c.check(err)
	for _, path := range paths {
		c.check(os.Rename(path, path+"-intact"))
		c.check(os.Symlink(path, path))
	}
	return func() {
		for _, path := range paths {
			c.check(os.Rename(path+"-intact", path))
		}
	}
}

func TestShardsWaitForUnreadableFiles(t *testing.T) {
	c := startProcesses(t, devcluster.Options{Brokers: 3})
	c.retainMessages("config/fares")
	c.check(c.ShutDown(c.ctx))
	var undos []func()
	for _, broker := range c.brokers {
		undos = append(undos, c.makeFilesUnreadable(broker))
	}
	runCommand(t, 1, append(slices.Clone(c.brokers[0].Command[1:]), "--check-config")...)
	c.startWithoutWaiting(c.Nodes...)
	c.waitForOutput("cannot read its saved state", "status")
	c.run(1, "cannot read its saved state", "status", "--wait", "--timeout", "8s")
	// The third broker's files stay unreadable, which delays nothing that the others have.
	undos[0]()
	undos[1]()
	c.waitUntilSettled()
	c.expectRetained(false)
	c.checkGapCount(0)
}
