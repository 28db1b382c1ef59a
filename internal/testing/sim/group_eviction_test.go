package sim

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway"
)

// disconnectClients closes each connection of n as an operator does.
func (s *Simulation) disconnectClients(n *node) (closedCount int) {
	n.process.Call(func() {
		scan := n.engine.Gateway.StartScan(gateway.ClientQuery{Limit: 100})
		for isComplete := false; !isComplete; {
			isComplete = scan.Continue()
		}
		for _, client := range scan.ListClients() {
			closedCount += n.engine.Gateway.DisconnectSubject(cmp.Or(client.Subject, client.Name))
		}
	})
	s.runFor(time.Millisecond)
	return closedCount
}

func TestCloseThatTheGatewayDecidesCountsNoAttempt(t *testing.T) {
	for name, usesMQTT := range map[string]bool{"SDK": false, "MQTT": true} {
		t.Run(name, func(t *testing.T) {
			testScenario(t, func(config *Config) { config.ShardCount = 16 }, func(s *Simulation) {
				g := newGroupService(s)
				g.timeout = time.Minute
				g.handler = groupHandler{concurrency: 4, minHandlingTime: 3 * time.Second, usesMQTT: usesMQTT}
				g.startConfirmedWorker(s.getGateway(0))
				g.startConfirmedWorker(s.getGateway(1))
				for index := range groupTopicCount {
					g.publish(fmt.Sprint("job/", index))
				}
				s.runFor(time.Second)
				runningCount, closedCount := g.workers[0].runningCount, s.disconnectClients(s.getGateway(0))
				if closedCount == 0 || runningCount == 0 {
					s.abortf("closedCount=%d and runningCount=%d, expected a close during a call",
						closedCount, runningCount)
				}
				s.runFor(time.Duration(groupTopicCount) * time.Second)
				if g.finish(); g.maxValidAttempt != 1 || (!usesMQTT && g.repetitionCount > 0) {
					s.abortf("maxValidAttempt=%d and repetitionCount=%d, expected 1, and 0 in the SDK",
						g.maxValidAttempt, g.repetitionCount)
				}
			})
		})
	}
}
