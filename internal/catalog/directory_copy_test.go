package catalog

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/catalog/raftstore"
)

// copyDirectory returns a copy of the stopped broker's data directory.
func (n *testNode) copyDirectory() string {
	path := filepath.Join(n.cluster.t.TempDir(), "copy")
	checkNoError(n.cluster.t, os.CopyFS(path, os.DirFS(n.config.DataDirectory)))
	return path
}

// restoreSnapshot is like the restore of a block device, after which each marker has the birth time that it contains.
func (n *testNode) restoreSnapshot(backup string) {
	n.restoreFiles(backup)
	paths, err := filepath.Glob(filepath.Join(n.config.DataDirectory, raftDirectoryPrefix+"*", "marker-*"))
	checkNoError(n.cluster.t, err)
	for _, path := range paths {
		checkNoError(n.cluster.t, os.WriteFile(path, []byte(raftstore.ReadBirthTime(path).Format(time.RFC3339Nano)), 0o600))
	}
}

// restoreFiles is like `rsync --archive --delete`, which leaves the unchanged lock file alone.
func (n *testNode) restoreFiles(backup string) {
	t := n.cluster.t
	checkNoError(t, os.Remove(filepath.Join(backup, lockFileName)))
	entries, err := os.ReadDir(n.config.DataDirectory)
	checkNoError(t, err)
	for _, entry := range entries {
		if entry.Name() != lockFileName {
			checkNoError(t, os.RemoveAll(filepath.Join(n.config.DataDirectory, entry.Name())))
		}
	}
	checkNoError(t, os.CopyFS(n.config.DataDirectory, os.DirFS(backup)))
}

func TestLockFingerprintOfACopyDiffersInBothFields(t *testing.T) {
	saved := lockFingerprint{Inode: 1, ChangeTime: 1}
	for current, expected := range map[lockFingerprint]bool{{1, 1}: false, {2, 1}: false, {1, 2}: false, {2, 2}: true} {
		if actual := current.isCopyOf(saved); actual != expected || current.isCopyOf(lockFingerprint{}) {
			t.Errorf("%+v.isCopyOf(%+v) = %t, expected %t, and false without a saved one", current, saved, actual, expected)
		}
	}
}

// The catalog cannot tell the stopped originals from ones that are cut off and still acknowledge publishes.
func TestCopiesDoNotProveTheirOriginalsGone(t *testing.T) {
	c := startTestCluster(t, 5)
	c.brokers[0].waitForVoters("broker-0", "broker-1", "broker-2", "broker-3", "broker-4")
	for _, broker := range c.brokers[:2] {
		broker.kill()
	}
	for _, broker := range c.brokers[:2] {
		broker.config.DataDirectory = broker.copyDirectory()
		broker.start()
	}
	for _, broker := range c.brokers[:2] {
		broker.runQuery(query{Operation: operationListBans})
	}
	status := c.brokers[4].waitForStatus(func(status *control.Status) bool {
		return status.Catalog.Available && status.Nodes[0].Reachable && status.Nodes[1].Reachable
	})
	for _, predecessor := range c.brokers[4].getState().Predecessors {
		if predecessor.Gone {
			t.Fatalf("the copy has proved %+v gone", predecessor)
		}
	}
	if status.UnavailableShardCount == 0 {
		t.Fatal("no shard is unavailable, expected those of both originals to wait for `recover`")
	}
	c.brokers[4].runQuery(query{Operation: operationRecover, Names: []string{"broker-0", "broker-1"}})
	c.brokers[4].waitUntilSettled()
}

func TestCopyOfARunningBrokersDirectoryDoesNotStart(t *testing.T) {
	original := startTestCluster(t, 3).brokers[1]
	config := original.config
	config.Self.Address, config.DataDirectory = "elsewhere:1", t.TempDir()
	config.RPCListener, config.RaftListener = nil, nil
	// Without its fingerprint, the identity is that of a block device's copy.
	own := original.getIdentity()
	own.Lock = lockFingerprint{}
	directory, _, err := openDataDirectory(config.DataDirectory, own.Name, Restore{})
	checkNoError(t, err)
	checkNoError(t, directory.saveIdentity(own))
	checkNoError(t, directory.saveState(original.getState()))
	directory.close()
	// On a busy machine, the original's answer can be late.
	waitUntil(t, func() error {
		agent := newAgent(config)
		defer agent.Close()
		return matchError(agent.open(), "is running at broker-1:1")
	})
}

// keepsVoteAfterRestore reports whether a broker is the same voter after restoreBackup has undone a committed entry.
func keepsVoteAfterRestore(t *testing.T, restoreBackup func(n *testNode, backup string)) bool {
	c := startTestCluster(t, 3)
	restored := c.brokers[1]
	restored.waitForVoters("broker-0", "broker-1", "broker-2")
	voterID, backup := restored.getIdentity().DirectoryID, filepath.Join(t.TempDir(), "backup")
	// No write runs during the backup.
	checkNoError(t, restored.dataDirectory.runWrite(func() error { return os.CopyFS(backup, os.DirFS(restored.config.DataDirectory)) }))
	// Without the third voter, a commit needs the restored one's log.
	c.brokers[2].kill()
	restored.runQuery(query{Operation: operationRetention, RetentionRule: testRule})
	restored.kill()
	restoreBackup(restored, backup)
	restored.start().waitForStatus(func(*control.Status) bool { return restored.hasEnteredCluster.Load() })
	return restored.getIdentity().DirectoryID == voterID
}

func TestBackupThatIsRestoredOverItsDirectoryHasNoVote(t *testing.T) {
	copyOverDirectory := func(n *testNode, backup string) {
		checkNoError(t, exec.CommandContext(t.Context(), "cp", "-R", backup+"/.", n.config.DataDirectory).Run())
	}
	if keepsVoteAfterRestore(t, copyOverDirectory) {
		t.Fatal("the broker is the same voter, although its log has lost a committed entry")
	}
}

func TestBackupThatReplacesTheFilesOfItsDirectoryHasNoVote(t *testing.T) {
	hasBirthTime := !raftstore.ReadBirthTime(t.TempDir()).IsZero()
	restoreLater := func(n *testNode, backup string) {
		time.Sleep(50 * time.Millisecond) // Birth times are coarse.
		n.restoreFiles(backup)
	}
	if keepsVote := keepsVoteAfterRestore(t, restoreLater); keepsVote == hasBirthTime {
		t.Fatalf("keepsVote = %t on a file system with hasBirthTime = %t", keepsVote, hasBirthTime)
	}
}

func TestMovedDirectoryWithNewPermissionsKeepsItsVote(t *testing.T) {
	moveDirectory := func(n *testNode, _ string) {
		path := filepath.Join(t.TempDir(), "moved")
		checkNoError(t, os.Rename(n.config.DataDirectory, path))
		checkNoError(t, exec.CommandContext(t.Context(), "chmod", "-R", "g+rw", path).Run())
		n.config.DataDirectory = path
	}
	if !keepsVoteAfterRestore(t, moveDirectory) {
		t.Fatal("the broker is a new voter, although its files are the same")
	}
}
