package control

import (
	"strings"
	"testing"
	"time"
)

// Two of three brokers have started, and the third follows within seconds.
func TestStatusAdvisesNoRecoveryJustAfterAPlannedStart(t *testing.T) {
	c := newTestCluster(t, 3, 3)
	for phase := ShutdownNone + 1; phase <= ShutdownExiting; phase++ {
		c.commit(c.state.AdvanceShutdown(phase))
	}
	c.kill(c.brokers...)
	c.now += time.Minute
	c.replaceController()
	c.start(c.brokers[0])
	c.start(c.brokers[1])
	c.run(500 * time.Millisecond)
	hasAdvisedStart := false
	for startedAt := c.now; c.now-startedAt < 1500*time.Millisecond; c.step() {
		problems := strings.Join(c.getStatus().Problems, "; ")
		if strings.Contains(problems, "hivelane recover") {
			t.Fatalf("the problems %s after the start are %q, expected no recovery", c.now-startedAt, problems)
		}
		hasAdvisedStart = hasAdvisedStart || strings.Contains(problems, "so start those brokers")
	}
	if !hasAdvisedStart {
		t.Error("no status has advised a start of the third broker")
	}
}
