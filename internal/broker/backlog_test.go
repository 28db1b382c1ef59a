package broker

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestQueuesToSlowGatewaysShareOneBudgetAndCountAsMemory(t *testing.T) {
	const limitBytes, gatewayCount, messageBytes = 256 << 20, 12, 64 << 10
	f := newFixture(t, 1, Config{MemoryLimitBytes: limitBytes})
	source := f.brokers[1].broker
	var slowGateways []*testNode
	for index := range gatewayCount {
		slowGateways = append(slowGateways, f.startGateway(101+index))
	}
	f.run(time.Second)
	for _, gateway := range append(slowGateways, f.gateway) {
		f.send(gateway, 2, &wire.OpenFeed{Topic: tripTopic})
	}
	for _, gateway := range slowGateways {
		gateway.Pause()
	}
	// All of it is sent within the links' timeout: 6 MiB for each gateway.
	for range 96 {
		proposal := f.makeProposal("trip", make([]byte, messageBytes))
		f.gateway.Call(func() { f.gateway.links.GetPeer(1).Send(proposal) })
		f.run(6 * time.Millisecond)
	}
	statistics := source.GetStatistics()
	const budgetBytes = limitBytes / backlogDivisor
	if queuedBytes := statistics.MemoryBytes - statistics.RetainedBytes; queuedBytes < budgetBytes/2 || queuedBytes > budgetBytes*3/2 {
		t.Fatalf("memory besides the stored messages is %d bytes, expected about %d", queuedBytes, budgetBytes)
	}
	if statistics.FeedCount != 1 || len(source.gateways) != gatewayCount+1 {
		t.Fatalf("%d feeds are open on %d links, expected 1 on %d", statistics.FeedCount, len(source.gateways), gatewayCount+1)
	}
}
