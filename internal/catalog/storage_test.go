package catalog

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/catalog/raftstore"
	"github.com/hivelane/hivelane/internal/wire"
)

func (n *testNode) getLogPath() string {
	return filepath.Join(n.dataDirectory.getRaftPath(n.getIdentity()), raftstore.FileName)
}

// breakDisk makes the node's writes fail until the returned function is called: a file replaces the
// directory of its Raft storage.
func (n *testNode) breakDisk() (repairDisk func()) {
	t, path := n.cluster.t, filepath.Dir(n.getLogPath())
	n.raftMutex.Lock()
	checkNoError(t, os.Rename(path, path+".broken"))
	checkNoError(t, os.WriteFile(path, nil, 0o600))
	n.raftMutex.Unlock()
	n.diskSignal.Notify()
	return func() {
		checkNoError(t, os.Remove(path))
		n.diskSignal.Notify()
	}
}

func listFailedDisks(status *control.Status) (names []string) {
	for _, node := range status.Nodes {
		if node.DiskError != "" {
			names = append(names, node.Name)
		}
	}
	return names
}

func TestVoterWithAFailedDiskIsReplacedAndVotesAgainAfterTheRepair(t *testing.T) {
	c := startTestCluster(t, 4)
	c.newNode("gateway", wire.RoleIngress|wire.RoleEgress).start()
	status := c.brokers[0].waitForStatus(func(status *control.Status) bool { return len(status.Catalog.Voters) == 3 })
	leader := c.brokers[slices.IndexFunc(c.brokers, func(n *testNode) bool { return n.config.Self.Name == status.Catalog.Leader })]
	others := slices.DeleteFunc(slices.Clone(c.brokers), func(n *testNode) bool { return n == leader })
	directoryID := leader.getIdentity().DirectoryID

	repairDisk := leader.breakDisk()
	others[0].waitForVoters(others[0].config.Self.Name, others[1].config.Self.Name, others[2].config.Self.Name)
	status = leader.waitForStatus(func(status *control.Status) bool { return status.Settled })
	if len(status.Problems) != 1 || !strings.Contains(status.Problems[0], leader.config.DataDirectory) || len(listFailedDisks(status)) != 1 {
		t.Errorf("status = %+v, expected one problem that names the data directory", status)
	}

	repairDisk()
	others[0].kill()
	leader.waitForVoters(leader.config.Self.Name, others[1].config.Self.Name, others[2].config.Self.Name)
	if actual := leader.getIdentity().DirectoryID; actual != directoryID {
		t.Errorf("DirectoryID = %x after the repair, expected %x", actual, directoryID)
	}
}

func TestCatalogSurvivesTheFailureOfEveryDisk(t *testing.T) {
	c := startTestCluster(t, 3)
	repairs := []func(){c.brokers[2].breakDisk()}
	c.brokers[0].waitForStatus(func(status *control.Status) bool { return status.Settled && len(listFailedDisks(status)) == 1 })
	for name, expectedSafe := range map[string]bool{"broker-1": false, "broker-2": true} {
		var verdict control.StopVerdict
		checkNoError(t, c.brokers[0].queryLeaderWithRetry(t.Context(), query{Operation: operationSafeToStop, Names: []string{name}}, &verdict))
		if namesDisk := strings.Contains(strings.Join(verdict.Reasons, ";"), "disk of broker-2"); verdict.Safe != expectedSafe || namesDisk == expectedSafe {
			t.Errorf("verdict for %s = %+v, expected Safe = %t", name, verdict, expectedSafe)
		}
	}

	repairs = append(repairs, c.brokers[0].breakDisk(), c.brokers[1].breakDisk())
	status := c.brokers[0].waitForStatus(func(status *control.Status) bool {
		return len(listFailedDisks(status)) == 3 && !status.Catalog.Available
	})
	if status.UnavailableShardCount != 0 || strings.Contains(strings.Join(status.Problems, ";"), "recover") {
		t.Errorf("status = %+v, expected available shards and no advice to recover", status)
	}
	checkError(t, c.brokers[0].rebuildCatalog(t.Context()), "cannot store a new catalog")
	for _, repairDisk := range repairs {
		repairDisk()
	}
	c.brokers[0].waitForVoters("broker-0", "broker-1", "broker-2")
}

// Opening a FIFO for writing blocks until it has a reader.
func TestHungDiskStopsOnlyTheVote(t *testing.T) {
	c := startTestCluster(t, 3)
	c.newNode("gateway", wire.RoleIngress|wire.RoleEgress).start()
	broker := c.brokers[1]
	path := filepath.Join(broker.config.DataDirectory, probeFileName)
	waitUntil(t, func() error { return syscall.Mkfifo(path, 0o600) })
	broker.diskSignal.Notify()
	broker.waitForStatus(func(status *control.Status) bool {
		return status.Settled && strings.Contains(status.Nodes[1].DiskError, "does not respond")
	})
	_, err := os.ReadFile(path)
	checkNoError(t, err)
	broker.waitForStatus(func(status *control.Status) bool { return status.Settled && len(status.Problems) == 0 })
}

func TestDamagedStorageMakesANewVoterThatStillProvesItsPredecessorGone(t *testing.T) {
	for name, damage := range map[string]func(path string) error{
		"missing":   os.Remove,
		"empty":     func(path string) error { return os.Truncate(path, 0) },
		"truncated": func(path string) error { return os.Truncate(path, 2*int64(os.Getpagesize())) },
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 3)
			damaged, directoryID := c.brokers[1], c.brokers[1].getIdentity().DirectoryID
			// Every shard loses two replicas, so it is re-created only if both processes are proved gone.
			damaged.kill()
			c.brokers[2].kill()
			checkNoError(t, damage(damaged.getLogPath()))
			c.startAll(c.brokers[1:])
			damaged.waitForVoters("broker-0", "broker-1", "broker-2")
			if damaged.getIdentity().DirectoryID == directoryID {
				t.Error("the damaged voter kept its ID")
			}
		})
	}
}

// startOnFailedDisk starts the broker through a path that is too long for any file but its identity and its lock.
func (n *testNode) startOnFailedDisk() {
	t, directory := n.cluster.t, n.config.DataDirectory
	path := t.TempDir()
	remainingLength := func() int { return unix.PathMax - len(path) - len("//"+identityFileName+"\x00") }
	for remainingLength() > 200 {
		path = filepath.Join(path, strings.Repeat("d", 100))
	}
	checkNoError(t, os.MkdirAll(path, 0o700))
	n.config.DataDirectory = filepath.Join(path, strings.Repeat("l", remainingLength()))
	checkNoError(t, os.Symlink(directory, n.config.DataDirectory))
	n.start()
	n.config.DataDirectory = directory
	n.waitForStatus(func(status *control.Status) bool { return status.Settled && len(listFailedDisks(status)) == 1 })
}

func TestStartOnAFailedDiskLeavesItsSuccessorAProof(t *testing.T) {
	c := startTestCluster(t, 3)
	broker, before := c.brokers[1], c.brokers[1].getIdentity()
	for range 2 {
		broker.kill()
		broker.startOnFailedDisk()
		if saved := broker.dataDirectory.savedIdentity.Load(); saved.StartCount != before.StartCount {
			t.Fatalf("the saved StartCount is %d, expected the write to fail", saved.StartCount)
		}
	}
	// Every shard loses two replicas, so it is re-created only if both processes are proved gone.
	broker.kill()
	c.brokers[2].kill()
	c.startAll(c.brokers[1:])
	broker.waitForVoters("broker-0", "broker-1", "broker-2")
	if actual := broker.getIdentity().DirectoryID; actual != before.DirectoryID {
		t.Errorf("DirectoryID = %x, expected %x, since the directory is no copy", actual, before.DirectoryID)
	}
}

func TestBrokerRegistersAgainOnceItHasSavedItsStart(t *testing.T) {
	broker := startTestCluster(t, 3).brokers[1]
	own := broker.getIdentity()
	unsaved := own
	unsaved.StartCount--
	for _, saved := range []identity{unsaved, own} {
		broker.dataDirectory.savedIdentity.Store(&saved)
		waitUntil(t, func() error {
			if record, _ := broker.getState().FindBroker(own.Name); record.StartCount != saved.StartCount {
				return fmt.Errorf("the record has StartCount %d, expected %d", record.StartCount, saved.StartCount)
			}
			return nil
		})
	}
}

func TestUnsavedVoterIDIsNotRegistered(t *testing.T) {
	saved := identity{DirectoryID: 1, StartCount: 4}
	register := func(directoryID uint64) control.Registration {
		a := newAgent(Config{Self: wire.NodeInfo{Roles: wire.RoleBroker}})
		a.dataDirectory, a.identity = new(dataDirectory), identity{DirectoryID: directoryID, FormerDirectoryID: saved.DirectoryID, StartCount: 5}
		a.dataDirectory.savedIdentity.Store(&saved)
		return a.buildRegistration()
	}
	// Each process finds the damage again, and draws another ID.
	if first, second := register(2), register(3); !second.IsSuccessorOf(first.GetIncarnation()) {
		t.Errorf("%+v does not prove %+v gone", second, first)
	}
}

func TestStatusNamesTheDisksThatFailAtAStartOfAllVoters(t *testing.T) {
	c := startTestCluster(t, 3)
	c.brokers[0].waitForVoters("broker-0", "broker-1", "broker-2")
	for _, broker := range c.brokers {
		broker.kill()
	}
	for _, broker := range c.brokers {
		// Without its storage, no voter can be elected before the probe fails, which cannot replace a directory.
		checkNoError(t, os.RemoveAll(filepath.Dir(broker.getLogPath())))
		checkNoError(t, os.MkdirAll(filepath.Join(broker.config.DataDirectory, probeFileName, "obstacle"), 0o700))
		broker.start()
	}
	status := c.brokers[0].waitForStatus(func(status *control.Status) bool { return len(listFailedDisks(status)) == 3 })
	if !strings.Contains(status.Problems[0]+status.Problems[1], "repair the failed disks") {
		t.Errorf("the problems are %q, expected the advice to repair the disks", status.Problems)
	}
}

func TestFirstBrokerToStartReportsNoRestore(t *testing.T) {
	c := startTestCluster(t, 3)
	first := c.brokers[0]
	waitUntil(t, func() error {
		if state, _, err := first.dataDirectory.loadState(); err != nil || state == nil || len(state.Shards) == 0 {
			return errors.Join(errors.New("the placement has not been saved"), err)
		}
		return nil
	})
	for _, broker := range c.brokers {
		broker.kill()
	}
	status := first.start().waitForStatus(func(status *control.Status) bool { return status.UnavailableShardCount > 0 })
	if problems := strings.Join(status.Problems, "; "); strings.Contains(problems, "shards are re-created once") {
		t.Errorf("the problems are %q, expected no re-creation", problems)
	}
}
