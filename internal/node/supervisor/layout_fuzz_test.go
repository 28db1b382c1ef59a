package supervisor

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hivelane/hivelane/internal/node/hoststate"
)

// FuzzLayoutFile checks that any saved layout gives an error, or a number of nodes that a host can run.
func FuzzLayoutFile(f *testing.F) {
	f.Add([]byte(`{"format_version":1,"node_count":2,"brokers":[{"name":"m-0","data_directory":"0"}]}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		directory := t.TempDir()
		requireSuccess(t, os.WriteFile(filepath.Join(directory, layoutFileName), content, 0o600))
		config := newConfig(directory, 2, 1)
		if err := config.Resolve(); err == nil && (len(config.Nodes) == 0 || len(config.Nodes) > hoststate.MaxNodeCount) {
			t.Errorf("the host has %d nodes, expected 1 to %d", len(config.Nodes), hoststate.MaxNodeCount)
		}
	})
}
