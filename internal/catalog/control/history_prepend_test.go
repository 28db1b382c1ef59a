package control

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestRestartedLeaderContinuesAnObserversHistory(t *testing.T) {
	var earlier, own History
	start := time.Unix(1000, 0)
	earlier.AddEvent(start, "", "first")
	earlier.SetGateway(GatewayRecord{Info: wire.NodeInfo{ID: 1, Name: "dead"}, DownSince: start})
	earlier.SetGateway(GatewayRecord{Info: wire.NodeInfo{ID: 2, Name: "restarted"}, DownSince: start})
	own.AddEvent(start.Add(time.Second), "", "second")
	running := GatewayRecord{Info: wire.NodeInfo{ID: 3, Name: "restarted"}}
	own.SetGateway(running)

	if own.Prepend(own.Clone()) || !own.Prepend(&earlier) {
		t.Fatal("Prepend took the history's own copy, or refused the earlier one")
	}
	if len(own.Events) != 2 || own.Events[0].Text != "first" || len(own.Gateways) != 2 || own.Gateways[1] != running {
		t.Errorf("the history is %+v, expected both events, the dead gateway and the running one", own)
	}
}
