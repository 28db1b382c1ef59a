package control

import (
	"fmt"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// hasFailedDisk reports whether a live broker has stopped voting because of its data directory.
func (c *Controller) hasFailedDisk(now time.Duration, node wire.NodeID) bool {
	return c.isLive(now, node) && c.observations[node].report.DiskError != ""
}

// canVote reports whether the broker is live and its Raft node can run.
func (v *View) canVote(broker *Broker) bool {
	return broker != nil && v.nodes[broker.Info.ID].isLive && v.nodes[broker.Info.ID].report.DiskError == ""
}

// describeFailedDisks returns a sentence for each live broker that cannot use its data directory.
func (v *View) describeFailedDisks() (sentences []string) {
	for _, broker := range v.state.Brokers {
		if node := v.nodes[broker.Info.ID]; node.isLive && node.report.DiskError != "" {
			sentences = append(sentences, fmt.Sprintf("the disk of %s has failed, so it keeps its replicas but has no catalog vote (%s)", broker.Info.Name, node.report.DiskError))
		}
	}
	return sentences
}
