package group_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestCallThatOutlastsADrainIsRepeatedOnlyAfterItsTimeout(t *testing.T) {
	h := newHarness(t, 0, 0)
	slow := h.startWorker()
	slow.mayFail = true
	h.publish(0, "slow")
	slow.expectBatch("slow#1")
	other := h.addGateway().startWorker()
	h.runOnGateway(func() { slow.member.Drain(nil) })
	h.runFor(19 * time.Second)
	h.runOnGateway(h.gateway.Groups.InterruptMembers)
	h.runFor(wire.DefaultGroupTimeout - time.Second)
	other.expectBatch("")
	h.publish(0, "next")
	h.runFor(2 * time.Second)
	other.expectBatch("slow#1 next#1")
}

func TestGatewayWarnsOnceOfAGroupWhoseCallsCanOutlastADrain(t *testing.T) {
	h := newHarness(t, 0, 0)
	for _, test := range []struct {
		maxDrainDuration time.Duration
		expectedCount    int
	}{{wire.MaxGroupTimeout, 0}, {wire.MaxGroupTimeout - time.Second, 1}} {
		var log strings.Builder
		h.process.Kill()
		h.config.Self.ID++
		h.config.MaxDrainDuration, h.config.Logger = test.maxDrainDuration, slog.New(slog.NewTextHandler(&log, nil))
		h.startNode()
		h.startWorker()
		h.startWorker()
		h.checkEqual("warnings", strings.Count(log.String(), "raise --shutdown-timeout"), test.expectedCount)
	}
}
