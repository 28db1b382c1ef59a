package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/hivelane/hivelane/internal/base/problem"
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

// purgeArchives sends request to every broker, and returns an estimate for one replica. It fails unless holderNames answer.
func (s *Storage) purgeArchives(ctx context.Context, request ArchivePurgeRequest, holderNames []string) (purgedBytes int64, err error) {
	if len(request.Shards) == 0 {
		return 0, nil
	}
	status, err := s.Topology.getStatus(ctx)
	if err != nil {
		return 0, err
	}
	mayHaveArchives := func(node control.NodeStatus) bool {
		return node.HasRole(wire.RoleBroker) && (node.Reachable || node.State != control.NodeLost && slices.Contains(holderNames, node.Name))
	}
	call := newNodeCall(archivePurgePath, request, storageCallTimeout)
	results, unansweredNames := collectAnswers[ArchivePurgeResult](ctx, s.Topology, status, mayHaveArchives, call)
	unansweredNames = slices.DeleteFunc(unansweredNames, func(name string) bool { return !slices.Contains(holderNames, name) })
	if len(unansweredNames) > 0 {
		return 0, fmt.Errorf("%s may still have messages from before a re-creation of their shards, and did not answer; "+
			"repeat the command once they are reachable, upgraded or restarted", problem.FormatNames(unansweredNames))
	}
	for _, recreated := range request.Shards {
		largestBytes := int64(0)
		for _, result := range results {
			largestBytes = max(largestBytes, result.PurgedBytes[recreated.Shard])
		}
		purgedBytes += largestBytes
	}
	return purgedBytes, nil
}
