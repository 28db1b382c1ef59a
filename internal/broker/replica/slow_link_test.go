package replica

import (
	"testing"
	"time"
)

func TestProbeIsNotRepeatedWhileItsLinkHoldsIt(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.disconnect(1, 3)
	c.connect(1, 3)
	link := c.links[[2]int{1, 3}]
	link.isStalled = true
	probeBytes := len(link.queue)
	c.run(5 * time.Second)
	if len(link.queue) != probeBytes {
		t.Errorf("the link holds %d bytes, expected the %d of one probe", len(link.queue), probeBytes)
	}
}

func TestCongestedGroupSendsNoEmptyAppendsBetweenItsEntries(t *testing.T) {
	const entryCount, framesPerEntry = 10, 4
	c := newTestCluster(t, 1, 3)
	c.getNode(1).set.roundTripMargin = time.Second
	frameCount := 0
	for range entryCount {
		c.propose(1, "a")
		frameCount += c.run(500 * time.Millisecond)
	}
	if frameCount != entryCount*framesPerEntry {
		t.Errorf("%d entries took %d frames, expected an append and a report per follower", entryCount, frameCount)
	}
}
