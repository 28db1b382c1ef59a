package replica

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"

	"github.com/hivelane/hivelane/internal/wire"
)

// TestScripts runs the traces in testdata. After a deliberate change of the protocol, regenerate them with
// `go test -run TestScripts -rewrite` and review the difference.
//
//	start members=N          founds a group, which member 1 leads
//	propose member=N text=T  proposes a command
//	crash member=N           ends a member and its sessions
//	isolate member=N         ends its sessions only
//	stall from=N to=M        holds the frames in one direction
//	heal                     restores every session
//	replace target=(N, ...)  adds a member, and gives all the catalog's new target
//	run duration=D           advances the clock, and prints no frame
//	trace [duration=D]       prints the frames that are delivered, while the clock advances by D
//	status                   prints each member's state
func TestScripts(t *testing.T) {
	datadriven.Walk(t, "testdata", func(t *testing.T, path string) {
		var c *testCluster
		datadriven.RunTest(t, path, func(t *testing.T, command *datadriven.TestData) string {
			if command.Cmd == "start" {
				c = newTestCluster(t, 1, scanArgument[int](t, command, "members"))
				return c.describeMembers()
			}
			return c.runCommand(t, command)
		})
	})
}

func scanArgument[T any](t *testing.T, command *datadriven.TestData, key string) (value T) {
	command.ScanArgs(t, key, &value)
	return value
}

func (c *testCluster) runCommand(t *testing.T, command *datadriven.TestData) string {
	var output strings.Builder
	switch command.Cmd {
	case "propose":
		if status := c.propose(scanArgument[int](t, command, "member"), scanArgument[string](t, command, "text")); status != wire.StatusAcknowledged {
			return "rejected: " + status.String()
		}
	case "crash":
		c.crash(scanArgument[int](t, command, "member"))
	case "isolate":
		c.isolate(scanArgument[int](t, command, "member"))
	case "stall":
		c.links[[2]int{scanArgument[int](t, command, "from"), scanArgument[int](t, command, "to")}].isStalled = true
	case "heal":
		c.heal()
	case "replace":
		c.setTarget(scanArgument[[]int](t, command, "target")...)
		c.addNode()
		c.publishRecord()
	case "run":
		c.run(scanArgument[time.Duration](t, command, "duration"))
	case "trace":
		var duration time.Duration
		command.MaybeScanArgs(t, "duration", &duration)
		c.trace = &output
		c.settle()
		c.run(duration)
		c.trace = nil
	case "status":
		return c.describeMembers()
	default:
		command.Fatalf(t, "unknown command %q", command.Cmd)
	}
	return output.String()
}

func (c *testCluster) describeMembers() string {
	var output strings.Builder
	roleNames := [...]string{"follower", "pre-candidate", "candidate", "leader", "fenced"}
	for _, n := range c.nodes {
		if g := n.group; !n.isCrashed {
			fmt.Fprintf(&output, "%d: %s term=%d last=%d commit=%d voters=%v applied=%v acknowledged=%v\n", n.member.ID, roleNames[g.role],
				g.term, g.log.lastIndex, g.commitIndex, g.BuildReport().Voters, n.applied, n.acknowledged)
		}
	}
	return output.String()
}

// describeFrame formats a frame that HandleFrame will validate.
func describeFrame(frameType wire.Type, body []byte) string {
	if frameType == wire.TypeReceipt {
		var frame wire.Receipt
		_ = frame.Decode(body)
		return fmt.Sprintf("receipt accepted=%d skips-next=%t", frame.AcceptedCount, frame.SkipsNext)
	}
	r := wire.NewReader(body)
	var header wire.GroupHeader
	header.Read(&r, frameType)
	text := fmt.Sprintf("term=%d ", header.Term)
	switch frameType {
	case wire.TypeAppend, wire.TypeShortAppend:
		var frame wire.Append
		_ = frame.Read(&r, &header)
		entryCount := 0
		for entries := frame.Entries; len(entries) > 0; entries = entries[wire.MeasureEntry(entries):] {
			entryCount++
		}
		text += fmt.Sprintf("append after=%d entries=%d commit=%d", frame.PreviousIndex, entryCount, frame.CommitIndex)
		for _, member := range frame.Chain {
			text += fmt.Sprintf(" forward-to=%d", member.ID)
		}
		return text +
			describeFlags(uint8(frame.Flags), "acknowledge", "report-now", "probe", "batched", "vote-floor", "receipt")
	case wire.TypeProgress, wire.TypeShortProgress:
		var frame wire.Progress
		_ = frame.Read(&r, &header)
		return text + fmt.Sprintf("progress match=%d", frame.MatchIndex) +
			describeFlags(uint8(frame.Flags), "rejected", "probe-reply", "awaits-commit", "leaving", "no-member", "chain-broken", "has-readers")
	case wire.TypeVoteRequest:
		var frame wire.VoteRequest
		_ = frame.Read(&r)
		return text + fmt.Sprintf("vote-request pre-vote=%t last=%d last-term=%d", frame.IsPreVote, frame.LastIndex, frame.LastTerm)
	case wire.TypeVoteReply:
		var frame wire.VoteReply
		_ = frame.Read(&r)
		return text + fmt.Sprintf("vote-reply pre-vote=%t granted=%t", frame.IsPreVote, frame.IsGranted)
	}
	return text + map[wire.Type]string{wire.TypeStepDown: "step-down", wire.TypeCampaignNow: "campaign-now", wire.TypeSnapshotChunk: "snapshot-chunk"}[frameType]
}

// describeFlags lists the names of the set bits, starting with the lowest.
func describeFlags(flags uint8, names ...string) (text string) {
	for bit, name := range names {
		if flags&(1<<bit) != 0 {
			text += " " + name
		}
	}
	return text
}
