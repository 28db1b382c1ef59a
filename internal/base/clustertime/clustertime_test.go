package clustertime_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/clustertime"
)

// node has a wall clock with an error of up to an hour. Its methods take the true time.
type node struct {
	clock     clustertime.Clock
	startedAt time.Duration
}

func startNode(now time.Duration, random *rand.Rand) *node {
	n := &node{startedAt: now}
	n.clock.Advance(0, 1e15+random.Int64N(time.Hour.Microseconds()))
	return n
}

func (n *node) getTime(now time.Duration) clustertime.Time {
	n.clock.Advance(now-n.startedAt, 1)
	return n.clock.GetTime(now - n.startedAt)
}

func (n *node) receive(now time.Duration, reading clustertime.Time) {
	n.getTime(now)
	n.clock.Merge(now-n.startedAt, reading)
	n.getTime(now)
}

func TestNodesAgreeAndKeepTheirTimeWhileEachIsReplaced(t *testing.T) {
	const delay = 5 * time.Millisecond
	for seed := range uint64(200) {
		random, now := rand.New(rand.NewPCG(seed, 0)), time.Duration(0)
		var nodes []*node
		for range 5 {
			nodes = append(nodes, startNode(now, random))
			now += time.Duration(random.Int64N(int64(time.Second))) * time.Duration(seed%2)
		}
		exchangeReadings := func() {
			for range 200 {
				reading := nodes[random.IntN(len(nodes))].getTime(now)
				now += delay
				nodes[random.IntN(len(nodes))].receive(now, reading)
			}
		}
		// A node that joins in the cluster's first second can still change its epoch.
		exchangeReadings()
		exchangeReadings()
		epoch := nodes[0].getTime(now).Epoch
		for index := range nodes {
			nodes[index] = startNode(now, random)
			exchangeReadings()
		}
		for index, n := range nodes {
			if actual := n.getTime(now); actual.Epoch != epoch || actual.Elapsed > now || actual.Elapsed < now-10*delay {
				t.Fatalf("seed %d: node %d has %+v, expected epoch %d and about %s", seed, index, actual, epoch, now)
			}
		}
	}
}

func TestPauseBeforeAReadingDoesNotMoveTheClockAhead(t *testing.T) {
	var clock clustertime.Clock
	clock.Advance(time.Minute, 1e15)
	// The node is paused for 20 s, and reads a heartbeat before it reads its monotonic clock again.
	expected := clock.GetTime(time.Minute).Add(20 * time.Second)
	clock.Merge(time.Minute, expected)
	clock.Advance(80*time.Second, 1e15)
	if actual := clock.GetTime(80 * time.Second); actual != expected {
		t.Errorf("GetTime = %+v, expected %+v", actual, expected)
	}
}
