package node

import (
	"context"
	"maps"
	"strconv"
	"strings"

	"github.com/hivelane/hivelane/internal/node/admin"
)

// getSettings implements admin.Settings.GetOwn. The cluster's values replace the flags that only found a cluster.
func (n *node) getSettings(context.Context) (*admin.NodeSettings, error) {
	if n.engine.Load() == nil {
		return nil, errNotJoined
	}
	values := map[string]string{"version": n.config.Version}
	maps.Copy(values, n.config.Settings)
	values["shards"], values["replicas"] = strconv.Itoa(n.cluster.ShardCount), strconv.Itoa(n.cluster.ReplicaCount)
	values["retention"] = n.cluster.Retention.String()
	values["shard-key"] = "[" + strings.Join(n.cluster.ShardKeys.List(), ",") + "]"
	return &admin.NodeSettings{Node: n.self.Name, Values: values}, nil
}
