package catalog

import (
	"errors"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestDataDirectoryOfAClusterThatIsNotFinalizedIsRefused(t *testing.T) {
	path := t.TempDir()
	directory, saved, err := openDataDirectory(path, "broker-0", Restore{})
	checkNoError(t, err)
	saved.Cluster.ID = 1
	checkNoError(t, directory.saveIdentity(saved))
	directory.close()
	_, _, err = openDataDirectory(path, "broker-0", Restore{})
	checkError(t, err, "hivelane upgrade finalize")
}

func TestNewNodeEntersOnlyAFinalizedCluster(t *testing.T) {
	cluster, directory := wire.Cluster{ID: 1}, &wire.Directory{Version: 1}
	for _, test := range []struct {
		name               string
		answer             description
		isRefused, isFatal bool
	}{
		{"founder without a cluster", description{}, false, false},
		{"finalized by the previous release", description{Cluster: cluster, Directory: directory, FinalizedVersion: wire.MinPeerProtocolVersion}, false, false},
		{"earlier release", description{Cluster: cluster, Directory: directory, FinalizedVersion: 4}, true, true},
		{"broker without a catalog state", description{Cluster: cluster}, true, false},
		{"not finalized", description{Cluster: cluster, Directory: directory}, true, true},
	} {
		err := test.answer.checkFinalization("broker-0")
		if (err != nil) != test.isRefused || errors.Is(err, errIncompatible) != test.isFatal {
			t.Errorf("%s: checkFinalization() = %v, expected isRefused=%t, isFatal=%t", test.name, err, test.isRefused, test.isFatal)
		}
	}
}
