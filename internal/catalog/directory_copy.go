package catalog

import (
	"fmt"
	"math"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/wire"
)

// The lock of a copied data directory says nothing about the original's process, which may still vote and acknowledge
// publishes. So a copy must neither use that voter's ID nor prove that process gone.

// lockFingerprint identifies a lock file. A copy of the file changes both fields. A file system without stable inode
// numbers, or a change of the owner, changes one. A copy of the whole block device changes none.
type lockFingerprint struct {
	Inode uint64 `json:"inode"`
	// ChangeTime is the inode's, in Unix nanoseconds.
	ChangeTime int64 `json:"change_time"`
}

func readLockFingerprint(path string) (lockFingerprint, error) {
	var status unix.Stat_t
	if err := unix.Stat(path, &status); err != nil {
		return lockFingerprint{}, fmt.Errorf("read the attributes of %s: %w", path, err)
	}
	return lockFingerprint{Inode: status.Ino, ChangeTime: status.Ctim.Nano()}, nil
}

// isCopyOf is false if saved is zero, as in a new directory.
func (f lockFingerprint) isCopyOf(saved lockFingerprint) bool {
	return saved != lockFingerprint{} && f.Inode != saved.Inode && f.ChangeTime != saved.ChangeTime
}

// checkOriginalStopped fails if a process with this directory's ID answers at the broker's previous address. It finds the
// copies that have their original's lockFingerprint.
func (a *Agent) checkOriginalStopped() error {
	if a.savedState == nil {
		return nil
	}
	record, exists := a.savedState.FindBroker(a.config.Self.Name)
	if !exists || record.Info.Address == a.config.Self.Address {
		return nil
	}
	// With this agent's identity, the other process would record this one's address as the voter's.
	prober := newAgent(Config{
		Self:    wire.NodeInfo{ID: a.config.Self.ID, Name: a.config.Self.Name},
		DialRPC: a.config.DialRPC, DialRaft: a.config.DialRaft, Logger: a.logger,
	})
	defer prober.Close()
	message := request{Kind: kindDescribe, DirectoryVersion: math.MaxUint64, onRefusal: bypassAdmission}
	sender, err := prober.call(a.ctx, requestTimeout, record.Info.Address, message, nil)
	if err == nil && sender.DirectoryID == record.DirectoryID {
		return fmt.Errorf("the data directory %s is a copy of that of broker %q, which is running at %s; use an empty directory and another --name",
			a.dataDirectory.path, sender.Node.Name, record.Info.Address)
	}
	return nil
}
