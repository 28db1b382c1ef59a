package broker

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// This is the premise of the proof in journal/bugs/bug-K9-state-reverts-beyond-f.md.
func TestSurvivingLeaderCannotTellAnAcknowledgedPublishFromAReplacedOne(t *testing.T) {
	runHistory := func(isReplicated bool) (survivorState []byte, firstContent string) {
		f := newFixture(t, 1, Config{})
		first, second := f.makeProposal("state", []byte("first")), f.makeProposal("state", []byte("second"))
		for _, follower := range []string{"node-2", "node-3"} {
			f.world.Block(follower, "node-1")
			if !isReplicated {
				f.world.Block("node-1", follower)
			}
		}
		f.send(f.gateway, 1, first)
		f.world.Block("node-100", "node-1")
		f.run(5 * time.Second)
		f.send(f.gateway, f.brokers[1].broker.shards[0].group.GetLeader().Node, second)
		f.run(time.Second)
		for proposal, expected := range map[*wire.Propose]bool{first: isReplicated, second: true} {
			if status, hasResult := f.results[proposal.Cookie]; (hasResult && status == wire.StatusAcknowledged) != expected {
				t.Fatalf("isReplicated=%t: results = %v, expected acknowledged=%t for cookie %d", isReplicated, f.results, expected, proposal.Cookie)
			}
		}
		survivor := f.brokers[0].broker.shards[0]
		survivorState, _ = survivor.state.NewSnapshotWriter().AppendPart(nil, 1<<20)
		survivorState = fmt.Append(survivorState, survivor.group.GetTerm(), survivor.group.GetCommitIndex(), survivor.group.GetLastIndex())
		survivor.group.VisitUnappliedCommands(func(command []byte) { survivorState = append(survivorState, command...) })
		if !bytes.Contains(survivorState, first.Command) {
			t.Fatalf("isReplicated=%t: the first publish is no unapplied entry of the survivor", isReplicated)
		}
		return survivorState, string(f.brokers[1].broker.shards[0].state.Read([]byte("state"), wire.Position{}, 1, false, nil).Contents[0])
	}
	acknowledgedState, acknowledgedContent := runHistory(true)
	replacedState, replacedContent := runHistory(false)
	if !bytes.Equal(acknowledgedState, replacedState) {
		t.Error("the survivor's state, term and log differ between the histories")
	}
	if acknowledgedContent != "first" || replacedContent != "second" {
		t.Errorf("sequence 1 has %q and %q, expected \"first\" and \"second\"", acknowledgedContent, replacedContent)
	}
}
