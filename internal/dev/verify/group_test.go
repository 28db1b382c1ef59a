package verify

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/dev/history"
)

func TestGroupSkipsNothingWhileLeadersAndGatewaysFail(t *testing.T) {
	f := startFixtureWithGroup(t, devcluster.Options{Brokers: 3, Gateways: 2}, 3)
	for index, kind := range []devcluster.FaultKind{devcluster.FaultKill, devcluster.FaultPause, devcluster.FaultRestart} {
		f.surviveFault(devcluster.Fault{Kind: kind}, f.findReplicas(f.FormatTopic("trip", index))[0],
			f.cluster.FindNodes(devcluster.RoleEgress)[index%2])
	}
	if report := f.finish(); report.GapCount > 0 {
		t.Errorf("%d gap notices, expected none", report.GapCount)
	}
}

// A further member of the steady group holds its topics in one slow call. No other client is delayed.
func TestGroupsPauseAboveTheLimitIsAViolation(t *testing.T) {
	const maxPause, callDuration = 2 * time.Second, 3 * time.Second
	f := startFixtureWithLimit(t, devcluster.Options{Combined: 1, Replicas: 1}, 1, maxPause)
	conn, err := f.Connect(f.ctx, f.config.SubscribeServers)
	f.check(err)
	member, err := conn.JoinGroup(f.ctx, f.topicPrefix+"trip/#", groupName)
	f.check(err)
	errSlowCall := errors.New("the slow call has ended")
	err = member.Consume(f.ctx, func(client.GroupMessage, *client.GapError) error {
		time.Sleep(callDuration)
		return errSlowCall
	})
	if !errors.Is(err, errSlowCall) {
		t.Fatalf("Consume() = %v, expected %v", err, errSlowCall)
	}
	report, err := f.Finish(f.ctx)
	f.check(err)
	if err := report.Err(); !strings.Contains(fmt.Sprint(err), string(history.CheckPause)) {
		t.Errorf("verdict = %v after a pause of %s, expected a violation of %s", err, report.MaxPause, history.CheckPause)
	}
}
