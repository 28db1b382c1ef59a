package scheduler

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func TestHandshakeTurnKeepsUpWithTheSteps(t *testing.T) {
	for stepTime, expected := range map[time.Duration]time.Duration{0: minQuantum / 2, time.Millisecond: time.Millisecond} {
		f := newFixture()
		f.startEndlessJob(stream.Handshake, func() { f.now += writeCost })
		if f.runRound(Load{HandshakeStepTime: stepTime}); f.now != expected {
			t.Errorf("the turn took %s with HandshakeStepTime=%s, expected %s", f.now, stepTime, expected)
		}
	}
}
