package node

import (
	"slices"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestBrokersThatAreTerminatedTogetherStopInTurn(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 1, Shards: 16, WaitsForSafeStop: true})
	ctx, brokers, server := newTestContext(t), cluster.Nodes[:3], "--server="+cluster.Nodes[3].ClientAddress
	expectOutput(t, 0, "", "pub", "trip/42", "first", server)
	exits := make(chan error, len(brokers))
	for _, broker := range brokers {
		go func() { exits <- broker.Terminate(ctx) }()
	}
	isStopped := func(broker *devcluster.Node) bool { return !broker.IsRunning() }
	for remaining := slices.Clone(brokers); len(remaining) > 0; {
		requireSuccess(t, <-exits)
		index := slices.IndexFunc(remaining, isStopped)
		stopped := remaining[index]
		remaining = slices.Delete(remaining, index, index+1)
		for _, broker := range remaining {
			waitUntil(t, broker.Name+" waits or has stopped", func() bool {
				return isStopped(broker) || strings.Contains(broker.ReadLogTail(), "waiting until it is safe to stop")
			})
		}
		expectOutput(t, 0, "", "pub", "trip/42", "later", server)
		if slices.ContainsFunc(remaining, isStopped) {
			t.Fatalf("a second broker stopped while %s was down", stopped.Name)
		}
		requireSuccess(t, stopped.Start())
	}
	expectOutput(t, 0, "first", "sub", "trip/42", "--earliest", "--count=1", server)
}
