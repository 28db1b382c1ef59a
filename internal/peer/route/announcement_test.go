package route_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/failover"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/peer/route/routetest"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestAnnouncementReachesTheFollowersFirstAndAllBrokersLater(t *testing.T) {
	const brokerCount, leader = 80, 1
	followers := []wire.NodeID{60, 80}
	cluster := routetest.NewCluster(t, brokerCount, 1)
	var informed []wire.NodeID
	for _, broker := range cluster.Brokers {
		broker.Links.Handle(wire.TypeUnlinkedBrokers, func(_ link.Session, body []byte) error {
			var list wire.UnlinkedBrokers
			err := list.Decode(body)
			if slices.Equal(list.Nodes, []wire.NodeID{leader}) {
				informed = append(informed, broker.Info.ID)
			}
			return err
		})
	}
	gateway := cluster.AddGateway()
	gateway.Tiers = append(gateway.Tiers, routePoller{gateway})
	cluster.RunFor(time.Second)
	cluster.SendFrames(cluster.Brokers[0], &wire.Route{
		Generation: routetest.Generation, Term: 1, Leader: leader, Version: 1,
		Replicas: append([]wire.NodeID{leader}, followers...),
	})

	cluster.Brokers[0].Kill()
	cluster.WaitUntil(time.Second, "an announcement", func() bool { return len(informed) > 0 })
	cluster.RunFor(failover.LinkCheckInterval / 2)
	if !slices.Contains(informed, followers[0]) || !slices.Contains(informed, followers[1]) || len(informed) > 20 {
		t.Errorf("the first check informed %v, expected %v and at most 18 others", informed, followers)
	}
	cluster.RunFor(time.Second)
	if slices.Sort(informed); len(informed) != brokerCount-1 || len(slices.Compact(informed)) != brokerCount-1 {
		t.Errorf("informed = %v, expected each of the %d other brokers once", informed, brokerCount-1)
	}
}
