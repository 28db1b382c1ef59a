package eventloop

import (
	"testing"
	"time"
)

func TestLoopTakesItsShareOfABacklogWithoutWaitingForASibling(t *testing.T) {
	slow := &SharedState{}
	slow.load.Store(loadFlagAccepting)
	g := startSiblings(t, Config{}, []*SharedState{{}, slow}, 1, time.Hour)
	const clientCount = 30
	callOnLoop(t, g.loops[0], func() {
		for range clientCount {
			dialTCP(t, g.address)
		}
	})
	// With 10 connections, the loop leads by half of the 20 that still wait.
	waitUntil(t, g.loops[0], func() bool { return g.loops[0].GetStatistics().ClientConnectionCount == clientCount/3 })
}
