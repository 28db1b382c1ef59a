package admin

import (
	"context"
	"slices"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// archivePurgePath answers an ArchivePurgeRequest with an ArchivePurgeResult, on the peer port.
const archivePurgePath = "/v1/purge-archives"

// RecreatedShard is a purged shard whose earlier generations had survivors. Their archives are in no log.
type RecreatedShard struct {
	Shard      wire.ShardID    `json:"shard"`
	Generation wire.Generation `json:"generation"`
}

// ArchivePurgeRequest asks a broker to remove the matches of Filter from the generations before those of Shards.
type ArchivePurgeRequest struct {
	Filter string           `json:"filter"`
	Shards []RecreatedShard `json:"shards"`
}

// Validate checks the filter.
func (r ArchivePurgeRequest) Validate() error { return filter.Validate(r.Filter) }

// ArchivePurgeResult is one broker's answer to an ArchivePurgeRequest.
type ArchivePurgeResult struct {
	PurgedBytes map[wire.ShardID]int64 `json:"purged_bytes"`
}

// purgeArchives sends request to every broker, and returns an estimate for one replica. silentNames are those of
// holderNames that have not answered.
func (s *Storage) purgeArchives(
	ctx context.Context, request ArchivePurgeRequest, holderNames []string,
) (purgedBytes int64, silentNames []string, err error) {
	if len(request.Shards) == 0 {
		return 0, nil, nil
	}
	status, err := s.Topology.getStatus(ctx)
	if err != nil {
		return 0, nil, err
	}
	mayHaveArchives := func(node control.NodeStatus) bool {
		return node.HasRole(wire.RoleBroker) && (node.Reachable || node.State != control.NodeLost && slices.Contains(holderNames, node.Name))
	}
	call := newNodeCall(archivePurgePath, request, storageCallTimeout)
	results, unansweredNames := collectAnswers[ArchivePurgeResult](ctx, s.Topology, status, mayHaveArchives, call)
	silentNames = slices.DeleteFunc(unansweredNames, func(name string) bool { return !slices.Contains(holderNames, name) })
	for _, recreated := range request.Shards {
		largestBytes := int64(0)
		for _, result := range results {
			largestBytes = max(largestBytes, result.PurgedBytes[recreated.Shard])
		}
		purgedBytes += largestBytes
	}
	return purgedBytes, silentNames, nil
}
