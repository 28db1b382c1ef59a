package control

import (
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/wire"
)

// historyFixture has one broker, whose state and shards a test sets.
type historyFixture struct {
	History
	t        *testing.T
	now      time.Time
	broker   NodeStatus
	previous *Status
	// recreationTimes becomes that of each status.
	recreationTimes []int64
}

func newHistoryFixture(t *testing.T) *historyFixture {
	f := &historyFixture{t: t, now: time.Unix(1_800_000_000, 0), broker: NewNodeStatus(wire.NodeInfo{Name: "broker", Roles: wire.RoleBroker})}
	f.SetGateway(GatewayRecord{Info: wire.NodeInfo{ID: 1, Name: "ingress", Roles: wire.RoleIngress}})
	f.SetGateway(GatewayRecord{Info: wire.NodeInfo{ID: 2, Name: "egress", Roles: wire.RoleEgress}})
	return f
}

// recordEvents returns the texts of the new events, separated by "|".
func (f *historyFixture) recordEvents(problems ...problem.Problem) string {
	status := &Status{Summary: problem.NewSummary(problems...), Nodes: []NodeStatus{f.broker}, recreationTimes: f.recreationTimes}
	f.CompleteStatus(f.now, status, nil)
	var texts []string
	for _, event := range f.RecordEvents(f.now, f.previous, status) {
		texts = append(texts, event.Text)
	}
	f.previous = status
	return strings.Join(texts, "|")
}

func TestDeathOfATierIsCriticalEvenAfterItsNodesAreForgotten(t *testing.T) {
	f := newHistoryFixture(t)
	checkEqual(t, "events", f.recordEvents(), "")
	isIngress := func(id wire.NodeID) bool { return id == 1 }
	f.UpdateGateways(f.now, isIngress)
	checkEqual(t, "events", f.recordEvents(),
		"egress is down|no running node has the egress role, so no client can subscribe; start a gateway|the cluster is critical")
	f.now = f.now.Add(downGatewayLifetime)
	f.UpdateGateways(f.now, isIngress)
	checkEqual(t, "events", f.recordEvents(), "egress left the cluster")
	checkEqual(t, "health", f.previous.Health, "critical")
}

func TestEventsHaveTheWorstFigureAndSurviveANewLeader(t *testing.T) {
	f := newHistoryFixture(t)
	newOutage := func(count int) problem.Problem {
		return problem.New(problem.ShardsUnavailable, "%d unavailable; advice", count).WithMagnitude("", count)
	}
	checkEqual(t, "events", f.recordEvents(newOutage(6)), "6 unavailable; advice|the cluster is critical")
	checkEqual(t, "events", f.recordEvents(newOutage(19)), "19 unavailable; advice")
	f.History, f.previous = *f.Clone(), nil
	f.broker.State, f.broker.Reachable = NodeDown, false
	checkEqual(t, "events", f.recordEvents(newOutage(3)), "broker is down")
	checkEqual(t, "events", f.recordEvents(), "resolved: 19 unavailable|the cluster is healthy")
	checkEqual(t, "problems", strings.Join(f.previous.Problems, "|"), "broker is down; repair finished")
}

func TestClientsDisplaceNoFailureFromTheEvents(t *testing.T) {
	f := newHistoryFixture(t)
	f.recreationTimes = []int64{f.now.Unix()}
	for index := range 2 * MaxEventCount {
		f.recordEvents(problem.New(problem.ClientLimited, "client %d", index))
	}
	checkEqual(t, "number of events", len(f.Events), maxClientEventCount+1)
	checkEqual(t, "reason of the first event", f.Events[0].Reason, problem.MessagesLost)
	f.now = f.now.Add(lossReportDuration)
	f.recordEvents()
	checkEqual(t, "number of problems", len(f.previous.Problems), 0)
}

func TestLeaderWithoutAHistoryReportsRecreatedShards(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	c.kill(c.brokers[:2]...)
	c.start(c.brokers[0])
	c.start(c.brokers[1])
	c.settle()
	for age, expected := range map[time.Duration]bool{0: true, lossReportDuration - time.Minute: true, lossReportDuration: false} {
		status := c.getStatus()
		new(History).CompleteStatus(time.Unix(c.getUnixSeconds(), 0).Add(age), status, nil)
		checkEqual(t, "the loss is listed after "+age.String(), strings.Contains(strings.Join(status.Problems, ";"), "64 shards lost"), expected)
	}
}

func TestLeaderWithoutAHistoryWaitsForTheGateways(t *testing.T) {
	f := newHistoryFixture(t)
	f.History = History{}
	checkEqual(t, "events", f.recordEvents(), "")
	f.UpdateGateways(f.now, nil)
	checkEqual(t, "an event names the missing roles", strings.Contains(f.recordEvents(), "ingress or egress"), true)
}

func TestNewLeaderReportsTheLeadershipsThatMovedBeforeIt(t *testing.T) {
	f := newHistoryFixture(t)
	f.broker.LeaderCount = 5
	checkEqual(t, "events", f.recordEvents(), "")
	f.broker.LeaderCount, f.previous = 8, nil
	checkEqual(t, "events", f.recordEvents(), "leadership of 3 shards moved to broker")
}

func TestGatewayWithTheNameOfAStoppedBrokerRepeatsNoEvent(t *testing.T) {
	f := newHistoryFixture(t)
	f.broker.State, f.broker.Reachable = NodeDown, false
	f.SetGateway(GatewayRecord{Info: wire.NodeInfo{ID: 3, Name: f.broker.Name, Roles: wire.RoleEgress}})
	f.recordEvents()
	checkEqual(t, "events without a change", f.recordEvents(), "")
}

func TestStatusCountsARecreatedShardOnce(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	var history History
	for range 2 {
		c.kill(c.brokers[:2]...)
		c.start(c.brokers[0])
		c.start(c.brokers[1])
		c.settle()
		now, status := time.Unix(c.getUnixSeconds(), 0), c.getStatus()
		history.CompleteStatus(now, status, nil)
		if problems := strings.Join(status.Problems, ";"); !strings.Contains(problems, "64 shards lost") {
			t.Fatalf("the problems are %q, expected a loss of 64 shards", problems)
		}
	}
}

func TestGatewayThatMostBrokersHaveLostIsDownBeforeTheCatalogNotices(t *testing.T) {
	lost := NodeReport{LostGateways: []wire.NodeID{2}}
	stopped := NodeReport{LostGateways: []wire.NodeID{2}, StoppedGateways: []wire.NodeID{2}}
	for _, test := range []struct {
		name                           string
		reports                        map[string]NodeReport
		expectedHealth, expectedEgress string
	}{
		{"one link", map[string]NodeReport{"a": lost, "b": {}, "c": {}}, "healthy", NodeUp},
		{"most links", map[string]NodeReport{"a": lost, "b": lost, "c": {}}, "critical", NodeDown},
		{"shutdown", map[string]NodeReport{"a": lost, "b": stopped}, "critical", ""},
	} {
		f, status := newHistoryFixture(t), &Status{Summary: problem.NewSummary()}
		for _, name := range []string{"a", "b", "c"} {
			status.Nodes = append(status.Nodes, NewNodeStatus(wire.NodeInfo{Name: name, Roles: wire.RoleBroker}))
		}
		f.CompleteStatus(f.now, status, test.reports)
		states := map[string]string{}
		for _, node := range status.Nodes {
			states[node.Name] = node.State
		}
		checkEqual(t, test.name+": health", status.Health, test.expectedHealth)
		checkEqual(t, test.name+": state", states["egress"], test.expectedEgress)
	}
}
