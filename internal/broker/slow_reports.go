package broker

import (
	"slices"

	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// slowReports has the brokers to which the gateways' links are slow.
type slowReports struct {
	// byGateway has no empty list.
	byGateway map[link.Session][]wire.NodeID
	// selfCount is the number of lists that name this broker. It saves a lookup for each result.
	selfCount int
}

func (b *Broker) handleSlowBrokers(gateway link.Session, body []byte) error {
	var slow wire.SlowBrokers
	if err := slow.Decode(body); err != nil {
		return err
	}
	b.setSlowReport(gateway, slow.Nodes)
	b.sendOffers(gateway, slow.Nodes)
	return nil
}

// awaitSlowReport takes a new session for slow until the gateway's first report. This broker's handshake may wait in
// a queue for seconds, while the gateway publishes through a proxy and awaits the results.
func (b *Broker) awaitSlowReport(gateway link.Session) {
	if !gateway.IsLocal() {
		b.setSlowReport(gateway, []wire.NodeID{b.self})
	}
}

func (b *Broker) setSlowReport(gateway link.Session, nodes []wire.NodeID) {
	reports := &b.slowReports
	if slices.Contains(reports.byGateway[gateway], b.self) {
		reports.selfCount--
	}
	if slices.Contains(nodes, b.self) {
		reports.selfCount++
	}
	delete(reports.byGateway, gateway)
	if len(nodes) > 0 {
		reports.byGateway[gateway] = nodes
	}
}

// isReportedSlowBy reports whether results for gateway should also go through the other members.
func (b *Broker) isReportedSlowBy(gateway link.Session) bool {
	return b.slowReports.selfCount > 0 && slices.Contains(b.slowReports.byGateway[gateway], b.self)
}
