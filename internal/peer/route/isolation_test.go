package route_test

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/peer/route/routetest"
)

func TestIsolationCountsMachinesAndNotBrokers(t *testing.T) {
	machines := []string{"large", "large", "large", "b", "c"}
	for _, test := range []struct {
		deadIndexes []int
		expected    bool
	}{{[]int{3, 4}, true}, {[]int{0, 1, 2}, false}} {
		c := routetest.NewCluster(t, len(machines), 1)
		gateway := c.AddGateway()
		for index, machine := range machines {
			gateway.Links.GetDirectory().Brokers[index].Machine = machine
		}
		c.RunFor(time.Second)
		for _, index := range test.deadIndexes {
			c.Brokers[index].Kill()
		}
		c.RunFor(time.Second)
		if actual := gateway.Routes.IsIsolated(); actual != test.expected {
			t.Errorf("without the brokers %v, IsIsolated() = %t, expected %t", test.deadIndexes, actual, test.expected)
		}
	}
}
