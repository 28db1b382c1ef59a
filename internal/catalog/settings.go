package catalog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/wire"
)

// CheckSettings returns an error if a field of explicit that is not zero differs from the cluster's.
func CheckSettings(explicit, cluster wire.Cluster) error {
	var conflicts []string
	if explicit.ShardCount != 0 && explicit.ShardCount != cluster.ShardCount {
		conflicts = append(conflicts, fmt.Sprintf("--shards=%d differs from the cluster's %d", explicit.ShardCount, cluster.ShardCount))
	}
	if !explicit.ShardKeys.IsZero() && explicit.ShardKeys != cluster.ShardKeys {
		conflicts = append(conflicts,
			fmt.Sprintf("--shard-key=%s differs from the cluster's %s", explicit.ShardKeys, cluster.ShardKeys))
	}
	if explicit.ReplicaCount != 0 && explicit.ReplicaCount != cluster.ReplicaCount {
		conflicts = append(conflicts, fmt.Sprintf("--replicas=%d differs from the cluster's %d", explicit.ReplicaCount, cluster.ReplicaCount))
	}
	if explicit.Retention != 0 && explicit.Retention != cluster.Retention {
		conflicts = append(conflicts, fmt.Sprintf("--retention=%s differs from the cluster's %s", explicit.Retention, cluster.Retention))
	}
	if len(conflicts) == 0 {
		return nil
	}
	return fmt.Errorf("%s; these settings are fixed when a cluster is created, so restore or remove the value", strings.Join(conflicts, ", and "))
}

// CheckSavedSettings is CheckSettings for the cluster of a data directory, which may be in use or absent. It also
// refuses a directory that this build cannot start from, so that an operator learns that before a stop.
func CheckSavedSettings(explicit wire.Cluster, path string) error {
	var saved identity
	directory := &dataDirectory{path: path}
	if err := directory.readFile(identityFileName, &saved); err != nil || saved.Cluster.ID == 0 {
		return nil //nolint:nilerr // Only a broker that opens the directory can judge a missing or damaged identity.
	}
	if err := directory.checkFormat(&saved); err != nil {
		return err
	}
	if err := CheckSettings(explicit, saved.Cluster); err != nil {
		return fmt.Errorf("the data directory %s belongs to an existing cluster: %w", path, err)
	}
	return nil
}

// CheckDataDirectory returns the error with which the broker of that name would refuse the directory at path, which may
// be in use or absent. It writes nothing.
func CheckDataDirectory(path, name string) error {
	saved, err := (&dataDirectory{path: path}).loadIdentity(name)
	if err != nil || saved.Cluster.ID != 0 {
		return err // A member of a cluster starts on a read-only disk too.
	}
	existing := path
	for _, err := os.Stat(existing); errors.Is(err, fs.ErrNotExist) && existing != filepath.Dir(existing); {
		existing = filepath.Dir(existing)
		_, err = os.Stat(existing)
	}
	if err := unix.Access(existing, unix.W_OK|unix.X_OK); err != nil {
		return fmt.Errorf("this user cannot create the files of the data directory %s in %s: %w", path, existing, err)
	}
	return nil
}

// formatSettings returns the flags that create a cluster with settings.
func formatSettings(settings wire.Cluster) string {
	flags := fmt.Sprintf("--shards %d --replicas %d --retention %s",
		settings.ShardCount, settings.ReplicaCount, settings.Retention)
	if settings.ShardKeys.IsZero() {
		return flags
	}
	return fmt.Sprintf("%s --shard-key %s", flags, settings.ShardKeys)
}
