package broker

import (
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestRecreatedShardCountsTheTimeThatARetrySpentOnTheLinks(t *testing.T) {
	// The generation is 5 s old when the retry is sent, and at least 150 ms older when it arrives.
	for _, test := range []struct {
		name      string
		retryAge  time.Duration
		isProxied bool
		expected  wire.Status
	}{
		{"first attempt after the re-creation", time.Second, false, wire.StatusAcknowledged},
		{"first attempt before it", 5 * time.Second, false, wire.StatusUnknown},
		{"proxied, after it", time.Second, true, wire.StatusAcknowledged},
		{"proxied, before it", 5 * time.Second, true, wire.StatusUnknown},
	} {
		f := newFixture(t, 1, Config{})
		members := []wire.Member{{ID: 11, Node: 1}, {ID: 12, Node: 2}, {ID: 13, Node: 3}}
		f.table.Shards[0] = assignment.Shard{Generation: 2, Recreated: true, Founders: members, Members: members, Target: members}
		f.publishTable()
		header := wire.PublishHeader{Counter: 1, RetryAgeMillis: uint32(test.retryAge.Milliseconds())}
		command := wire.PublishCommand{Producer: 1, PublishHeader: header, Topic: []byte("trip"), Content: make([]byte, 10)}
		receiver := f.routes[0].Leader
		if test.isProxied {
			unlinked := &wire.UnlinkedBrokers{Nodes: []wire.NodeID{receiver}}
			receiver = receiver%3 + 1
			f.send(f.gateway, receiver, unlinked)
		}
		address := fmt.Sprint("node-", uint64(receiver))
		f.world.Block("node-100", address)
		f.send(f.gateway, receiver, &wire.Propose{Generation: 2, Cookie: 1, Command: command.Append(nil)})
		f.run(100 * time.Millisecond)
		f.world.Unblock("node-100", address)
		f.run(3 * time.Second)
		if status, found := f.results[1]; !found || status != test.expected {
			t.Errorf("%s: status = %q (found: %t), expected %q", test.name, status, found, test.expected)
		}
	}
}
