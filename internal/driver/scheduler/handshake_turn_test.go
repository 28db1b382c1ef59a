package scheduler

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func TestHandshakeTurnKeepsUpWithTheSteps(t *testing.T) {
	turnsByStepTime := map[time.Duration]time.Duration{0: minQuantum / 2, time.Millisecond: time.Millisecond}
	for stepTime, expected := range turnsByStepTime {
		f := newFixture()
		f.startEndlessJob(stream.Handshake, func() { f.now += writeCost })
		if f.runRound(Load{HandshakeStepTime: stepTime}); f.now != expected {
			t.Errorf("the turn took %s with HandshakeStepTime=%s, expected %s", f.now, stepTime, expected)
		}
	}
}
