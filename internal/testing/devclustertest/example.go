package devclustertest

import (
	"context"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
)

// StartForExamples starts a one-node cluster for Example functions, which have no testing.TB. It must
// be called while Main runs, and the caller closes the cluster.
func StartForExamples() (*devcluster.Cluster, error) {
	binary, err := buildOnce()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(context.Background(), startTimeout)
	defer cancel()
	return devcluster.Start(ctx, devcluster.Options{Binary: binary, Combined: 1, Replicas: 1, Shards: defaultShardCount})
}
