package control

import (
	"fmt"
	"slices"
	"strings"
	"syscall"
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
		switch node := v.nodes[broker.Info.ID]; {
		case !node.isLive || node.report.DiskError == "":
		case strings.Contains(node.report.DiskError, syscall.EMFILE.Error()):
			sentences = append(sentences, fmt.Sprintf("%s has no file descriptor to open the catalog's storage, so it "+
				"keeps its replicas but has no catalog vote; raise its limit on open files", broker.Info.Name))
		default:
			sentences = append(sentences, fmt.Sprintf("the disk of %s has failed, so it keeps its replicas but has no catalog vote (%s)", broker.Info.Name, node.report.DiskError))
		}
	}
	return sentences
}

func (c *Controller) hasSlowDisk(broker *Broker) bool {
	o := c.observations[broker.Info.ID]
	return o != nil && o.report.HasSlowDisk
}

// findSlowVoter returns one of voters with a slow disk, or nil. The leader comes last, since its removal needs a
// transfer of the leadership, which could go to another slow voter.
func (c *Controller) findSlowVoter(voters []*Broker) (slow *Broker) {
	for _, voter := range voters {
		if c.hasSlowDisk(voter) && (slow == nil || slow.DirectoryID == c.leader) {
			slow = voter
		}
	}
	return slow
}

// describeSlowDisks returns a sentence for each live catalog voter with a slow disk.
func (v *View) describeSlowDisks() (sentences []string) {
	for _, broker := range v.state.Brokers {
		node := v.nodes[broker.Info.ID]
		if node.isLive && node.report.HasSlowDisk && slices.Contains(v.voters, broker.DirectoryID) {
			sentences = append(sentences, fmt.Sprintf("the disk of the catalog's voter %s takes over 200 ms per fsync, "+
				"which delays repairs; give it a faster disk, or add a machine that can take its vote", broker.Info.Name))
		}
	}
	return sentences
}
