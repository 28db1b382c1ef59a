package control

import (
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/testing/knownbug"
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
	var advice string
	for startedAt := c.now; c.now-startedAt < 1500*time.Millisecond && advice == ""; c.step() {
		if problems := strings.Join(c.getStatus().Problems, "; "); strings.Contains(problems, "hivelane recover") {
			advice = problems
		}
	}
	knownbug.Expect(t, "WEB-6b", advice != "", "the problems within 2 s of the start are %q", advice)
}
