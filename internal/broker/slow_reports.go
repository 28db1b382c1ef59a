package broker

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// slowReports has the brokers to which the gateways' links are slow.
type slowReports struct {
	// byGateway has no empty list.
	byGateway map[link.Session][]wire.NodeID
	// reportedAt has the time at which each listed broker last entered a list.
	reportedAt map[wire.NodeID]time.Duration
	// hasSelf is set if a list names this broker. It saves a lookup for each result.
	hasSelf bool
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

func (b *Broker) setSlowReport(gateway link.Session, nodes []wire.NodeID) {
	reports := &b.slowReports
	previousNodes, previousTimes := reports.byGateway[gateway], reports.reportedAt
	delete(reports.byGateway, gateway)
	if len(nodes) > 0 {
		reports.byGateway[gateway] = nodes
	}
	reports.reportedAt = make(map[wire.NodeID]time.Duration)
	for _, list := range reports.byGateway {
		for _, node := range list {
			reports.reportedAt[node] = previousTimes[node]
		}
	}
	for _, node := range nodes {
		if !slices.Contains(previousNodes, node) {
			reports.reportedAt[node] = b.clock.Now
		}
	}
	_, reports.hasSelf = reports.reportedAt[b.self]
	b.groups.SetReportedNodes(reports.listLatest())
}

// listLatest returns the brokers of the latest fault. A gateway lists a broker for as long as its quarantine lasts,
// which must neither confirm nor block a challenge during the next fault.
func (r *slowReports) listLatest() (nodes []wire.NodeID) {
	var latest time.Duration
	for _, reportedAt := range r.reportedAt {
		latest = max(latest, reportedAt)
	}
	for node, reportedAt := range r.reportedAt {
		if latest-reportedAt <= failover.MaxPause {
			nodes = append(nodes, node)
		}
	}
	slices.Sort(nodes)
	return nodes
}

// isReportedSlowBy reports whether results for gateway should also go through the other members.
func (b *Broker) isReportedSlowBy(gateway link.Session) bool {
	return b.slowReports.hasSelf && slices.Contains(b.slowReports.byGateway[gateway], b.self)
}
