package replica

import (
	"testing"
	"time"
)

func TestHeldBackFollowerReplacesAQuarantinedOneWithAFarLongerQueue(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.startBacklog(3, "a")
	c.startBacklog(2, "b")
	c.links[[2]int{1, 2}].isStalled = true
	c.links[[2]int{1, 2}].roundTrip, c.links[[2]int{1, 3}].roundTrip = time.Second, time.Second/2
	c.propose(1, "c")
	c.run(time.Second)
	c.expectApplied("a", 3)
	c.links[[2]int{1, 3}].roundTrip = time.Second / 4
	c.run(2 * tickInterval)
	c.expectApplied("a b c", 1, 3)
}

func TestCatchUpIsPacedOnlyWhileAnotherVoterIsReachable(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.startBacklog(3, "a")
	c.startBacklog(2, "b")
	c.links[[2]int{1, 2}].isStalled, c.links[[2]int{1, 3}].isPacedWindowFull = true, true
	c.links[[2]int{1, 2}].roundTrip = time.Second
	c.propose(1, "c")
	c.run(time.Second)
	c.expectApplied("a", 3)
	c.crash(2)
	c.run(2 * tickInterval)
	c.expectApplied("a b c", 1, 3)
}

func TestReadersOfASecondSlowBrokerCountAfterADelay(t *testing.T) {
	c := newTestCluster(t, 1, 5)
	c.startBacklog(4, "a")
	c.startBacklog(5, "b")
	c.propose(1, "c")
	c.getNode(5).group.SetHasReaders(true)
	c.run(2 * tickInterval)
	c.expectApplied("a", 5)
	c.run(staleReaderDuration)
	c.expectApplied("a b c", 5)
}
