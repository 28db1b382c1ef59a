package quota

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
	"github.com/hivelane/hivelane/internal/peer/route/routetest"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

const subject = "driver-7"

type fixture struct {
	*routetest.Cluster
	ledgers []*Ledger
	tables  []*Table
}

func newFixture(t *testing.T, gatewayCount int) *fixture {
	f := &fixture{Cluster: routetest.NewCluster(t, 3, 1)}
	for _, broker := range f.Brokers {
		ledger := NewLedger(&broker.Clock, broker.Links)
		broker.Tiers, f.ledgers = []stream.Machine{ledger}, append(f.ledgers, ledger)
	}
	for range gatewayCount {
		gateway := f.AddGateway()
		table := NewTable(&gateway.Clock, gateway.Links)
		gateway.Tiers, f.tables = []stream.Machine{table}, append(f.tables, table)
	}
	f.RunFor(time.Second)
	return f
}

// connect adds a connection on each of the gateways at the same time, and returns the admitted ones by gateway.
func (f *fixture) connect(maxConnectionCount int, gateways ...int) map[int]*Quota {
	admitted, answerCount := map[int]*Quota{}, 0
	for _, index := range gateways {
		f.Gateways[index].Call(func() {
			q := f.tables[index].Open(subject)
			q.AddConnection(maxConnectionCount, func(isAdmitted bool) {
				answerCount++
				if isAdmitted {
					admitted[index] = q
				}
			})
		})
	}
	f.WaitUntil(time.Second, "all admissions", func() bool { return answerCount == len(gateways) })
	return admitted
}

func TestRacingConnectionsStayWithinTheLimitThroughFailures(t *testing.T) {
	f := newFixture(t, 6)
	admitted := f.connect(2, 0, 1, 2, 3)
	if len(admitted) != 2 {
		t.Fatalf("%d connections were admitted, expected 2", len(admitted))
	}
	f.Brokers[f.tables[0].selectCoordinator(subject).GetInfo().ID-1].Kill()
	f.RunFor(2 * time.Second)
	if len(f.connect(2, 4)) != 0 {
		t.Fatal("a third connection was admitted after the coordinator's crash")
	}
	for index := range 4 {
		if admitted[index] != nil {
			f.Gateways[index].Kill()
			break
		}
	}
	f.RunFor(2 * time.Second)
	if count := len(f.connect(2, 4, 5)); count != 1 {
		t.Fatalf("%d connections were admitted after a gateway's crash, expected 1", count)
	}
}

func TestRateIsSharedByAllGatewaysAndStateIsForgotten(t *testing.T) {
	const gatewayCount, rate, seconds = 4, 100, 20
	for _, limits := range [][2]int64{{rate, 0}, {0, rate * 500}} {
		f := newFixture(t, gatewayCount)
		quotas, publishCount := f.connect(0, 0, 1, 2, 3), 0
		for range seconds * 100 {
			for index := range gatewayCount {
				f.Gateways[index].Call(func() {
					for q := quotas[index]; q.GetDelay() == 0; publishCount++ {
						q.ChargePublish(500, limits[0], limits[1])
					}
				})
			}
			f.RunFor(10 * time.Millisecond)
		}
		if publishCount < rate*seconds*9/10 || publishCount > rate*(seconds+gatewayCount) {
			t.Errorf("limits %v: %d publishes in %d s, expected %d per second and one burst per gateway", limits, publishCount, seconds, rate)
		}
		for index := range gatewayCount {
			f.RunOn(f.Gateways[index].Process, quotas[index].RemoveConnection)
		}
		f.WaitUntil(10*time.Second, "no state", func() bool {
			count := 0
			for _, table := range f.tables {
				count += len(table.bySubject) + table.rotation.Len()
			}
			for _, ledger := range f.ledgers {
				count += len(ledger.bySubject) + ledger.rotation.Len()
			}
			return count == 0
		})
	}
}

func TestReconnectingDoesNotRefillTheBucket(t *testing.T) {
	f := newFixture(t, 2)
	first := f.connect(0, 0)[0]
	f.RunOn(f.Gateways[0].Process, func() {
		first.ChargePublish(5000, 0, 1000)
		first.RemoveConnection()
	})
	f.RunFor(time.Second)
	quotas := f.connect(0, 0, 1)
	f.RunFor(4 * syncInterval)
	for index, q := range quotas {
		if delay := q.GetDelay(); delay < 2*time.Second {
			t.Errorf("gateway %d has a delay of %s, expected most of the remaining 3 s", index, delay)
		}
	}
}

func TestDebtReachesEveryLaterGateway(t *testing.T) {
	const gatewayCount, debt = 4, 100 * time.Second
	f := newFixture(t, gatewayCount)
	first, startedAt := f.connect(0, 0)[0], f.Gateways[0].Clock.Now
	f.RunOn(f.Gateways[0].Process, func() {
		first.ChargePublish(int(debt/time.Millisecond), 0, 1000)
		first.RemoveConnection()
	})
	for index := 1; index < gatewayCount; index++ {
		f.RunFor(2 * time.Second)
		q := f.connect(0, index)[index]
		f.RunFor(4 * syncInterval)
		f.RunOn(f.Gateways[index].Process, func() {
			if delay, expected := q.GetDelay(), debt-burstDuration-(f.Gateways[0].Clock.Now-startedAt); (delay - expected).Abs() > time.Second {
				t.Errorf("gateway %d has a delay of %s, expected %s", index, delay, expected)
			}
			q.RemoveConnection()
		})
	}
}

func TestJoiningGatewayIsNotChargedTwiceForItsOwnPublish(t *testing.T) {
	f := newFixture(t, 2)
	first := f.connect(0, 0)[0]
	for range 100 {
		f.RunOn(f.Gateways[0].Process, func() {
			for first.GetDelay() < time.Second {
				first.ChargePublish(0, 1, 0)
			}
		})
		f.RunFor(100 * time.Millisecond)
	}
	second := f.connect(2, 1)[1]
	f.RunOn(f.Gateways[1].Process, func() {
		second.ChargePublish(0, 1, 0)
		second.RemoveConnection()
	})
	f.RunFor(6 * syncInterval)
	var delays [2]time.Duration
	for index, q := range []*Quota{first, second} {
		f.RunOn(f.Gateways[index].Process, func() { delays[index] = q.GetDelay() })
	}
	if (delays[0] - delays[1]).Abs() > 2*syncInterval {
		t.Errorf("the delays are %v, expected a difference of at most %s", delays, 2*syncInterval)
	}
}

func TestGatewaysWithoutACommonBrokerShareALimit(t *testing.T) {
	f := newFixture(t, 2)
	// The first gateway reaches only the first broker, and the second only the others. The brokers reach each other.
	for index, broker := range f.Brokers {
		gateway := f.Gateways[0]
		if index == 0 {
			gateway = f.Gateways[1]
		}
		f.Block(gateway.Info.Address, broker.Info.Address)
		f.Block(broker.Info.Address, gateway.Info.Address)
	}
	f.RunFor(10 * time.Second)
	admittedCount := len(f.connect(1, 0))
	f.RunFor(2 * time.Second)
	admittedCount += len(f.connect(1, 1))
	knownbug.Expect(t, "UNL-34", admittedCount > 1, "admittedCount=%d with maxConnectionCount=1", admittedCount)
}
