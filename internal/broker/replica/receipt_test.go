package replica

import (
	"errors"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

// newClusterWithReaders returns three members whose appends all ask for a report at once.
func newClusterWithReaders(t *testing.T) *testCluster {
	c := newTestCluster(t, 1, 3)
	c.disconnect(1, 2)
	c.heal()
	c.run(2 * bypassDuration)
	for _, n := range c.nodes {
		n.group.SetHasReaders(true)
	}
	c.settle()
	return c
}

func TestOneReceiptAnswersSeveralAppends(t *testing.T) {
	c := newClusterWithReaders(t)
	c.propose(1, "a")
	c.propose(1, "b")
	c.deliverFrame(1, 2)
	c.deliverFrame(1, 2)
	c.getNode(2).set.Poll()
	c.trace = new(strings.Builder)
	for c.deliverFrame(2, 1) {
	}
	if actual, expected := c.trace.String(), "2->1 receipt accepted=2 skips-next=false\n"; actual != expected {
		t.Errorf("frames = %q, expected %q", actual, expected)
	}
	c.expectApplied("a b", 1)
}

func TestSkippedAppendCommitsNothing(t *testing.T) {
	c := newClusterWithReaders(t)
	c.links[[2]int{1, 3}].isStalled = true
	c.propose(1, "a")
	c.deliverFrame(1, 2)
	c.getNode(2).set.RemoveGroup(c.getNode(2).group)
	c.propose(1, "b")
	c.settle()
	c.expectApplied("a", 1)
	if awaitedCount := len(c.getNode(1).set.links[2].awaited); awaitedCount != 0 {
		t.Errorf("%d appends await a receipt, expected 0", awaitedCount)
	}
}

func TestReceiptForOtherAppendsIsRefused(t *testing.T) {
	var otherIndex, tooMany wire.Receipt
	otherIndex.Accept(0, 4)
	tooMany.Accept(0, 3)
	skipsTooMany := tooMany
	skipsTooMany.SkipsNext = true
	tooMany.Accept(0, 4)
	for _, receipt := range []wire.Receipt{otherIndex, tooMany, skipsTooMany} {
		c := newClusterWithReaders(t)
		c.propose(1, "a")
		err := c.getNode(1).set.HandleFrame(2, wire.TypeReceipt, receipt.Append(nil)[wire.HeaderBytes:])
		if !errors.Is(err, wire.ErrMalformed) {
			t.Errorf("receipt %+v: error = %v, expected %v", receipt, err, wire.ErrMalformed)
		}
		c.expectApplied("", 1)
	}
}
