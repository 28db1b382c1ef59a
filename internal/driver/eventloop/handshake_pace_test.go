package eventloop

import (
	"crypto/tls"
	"runtime"
	"testing"
	"time"
)

func TestStepsGetTheirShareOfIterationsOfAnyLength(t *testing.T) {
	const iterationCount = 2000
	for _, otherWork := range []time.Duration{50 * time.Microsecond, time.Millisecond, 4 * time.Millisecond} {
		for _, opening := range []time.Duration{250 * time.Microsecond, time.Millisecond} {
			var pacer handshakePacer
			var now, stepTime time.Duration
			isAnswered := false
			for range iterationCount {
				now += otherWork
				pacer.addCredit(now, true)
				for ; pacer.credit > 0; isAnswered = !isAnswered {
					duration := opening
					if isAnswered {
						duration /= 10
					}
					pacer.recordStep(isAnswered, pacer.chargeStep(isAnswered), duration)
					now, stepTime = now+duration, stepTime+duration
				}
			}
			if share := float64(stepTime) / float64(now); share < 0.2 || share > 0.35 {
				t.Errorf("steps of %s beside %s of other work got %.2f of the time, expected about a quarter",
					opening, otherWork, share)
			}
		}
	}
}

func TestPacerBoundsTurnsAndPauses(t *testing.T) {
	var pacer handshakePacer
	pacer.addCredit(time.Hour, true)
	if pacer.credit != maxStepTurn {
		t.Errorf("credit=%s after an hour without steps, expected %s", pacer.credit, maxStepTurn)
	}
	for pacer.credit > 0 {
		pacer.chargeStep(false)
	}
	if !pacer.isAtLimit(1) || !pacer.isAtLimit(2) || pacer.isAtLimit(3) {
		t.Errorf("runningTime=%s, expected it to fill exactly one processor beside the loop's", pacer.runningTime)
	}
	pacer.recordStep(false, 0, time.Minute)
	if estimate := *pacer.getEstimate(false); estimate > 2*initialStepEstimate {
		t.Errorf("the estimate is %s after one stalled step, expected at most %s", estimate, 2*initialStepEstimate)
	}
	creditTime := pacer.getCreditTime()
	if pacer.addCredit(creditTime, true); pacer.credit <= 0 {
		t.Errorf("credit=%s at getCreditTime()=%s, expected a positive one", pacer.credit, creditTime)
	}
	pacer.chargeStep(false)
	if pacer.addCredit(creditTime, false); pacer.credit <= 0 {
		t.Errorf("credit=%s for a loop without other work, expected a positive one", pacer.credit)
	}
}

// A loop on a slow or shared core has long iterations.
func TestLongIterationGrantsSeveralSteps(t *testing.T) {
	const clientCount = 20
	credentials, clientTLS := generateCredentials(t)
	serverTLS := credentials.ClientTLS.Clone()
	release := make(chan struct{})
	serverTLS.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		<-release
		return nil, nil
	}
	for _, processorCount := range []int{1, 2} {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(processorCount))
		loop := startLoop(t, Config{HandshakeTimeout: time.Hour})
		address := serveClients(t, loop, ListenerConfig{TLS: serverTLS}, acceptEcho)
		withholdSteps(t, loop)
		s := &loop.handshakes
		queueHandshakes(t, loop, address, clientTLS, &s.queue.phones, clientCount)
		callOnLoop(t, loop, func() {
			s.pacer = handshakePacer{updatedAt: loop.readTime() - time.Second}
			for range clientCount {
				loop.Offload(func() {}, func() {})
			}
			loop.runHandshakes(true)
			loop.startOffloads()
			expected := int(maxStepTurn/initialStepEstimate) + 1
			if s.grantedCount != expected || loop.offloads.runningCount != expected {
				t.Errorf("an iteration with %d processors granted %d steps and started %d offloads, expected %d of each",
					processorCount, s.grantedCount, loop.offloads.runningCount, expected)
			}
		})
	}
	close(release)
}

func TestStepsLeaveTheIdleTimeToAMarkingCollector(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	credentials, clientTLS := generateCredentials(t)
	for _, test := range []struct {
		hasBacklog, isMarking bool
		expectedCount         int
	}{{false, false, 1}, {true, false, 0}, {false, true, 0}} {
		loop := startLoop(t, Config{HandshakeTimeout: time.Hour})
		address := serveClients(t, loop, ListenerConfig{TLS: credentials.ClientTLS}, acceptEcho)
		withholdSteps(t, loop)
		s := &loop.handshakes
		queueHandshakes(t, loop, address, clientTLS, &s.queue.phones, 2)
		callOnLoop(t, loop, func() {
			s.pacer = handshakePacer{credit: -time.Hour, updatedAt: loop.readTime()}
			loop.marking.isMarking, loop.marking.checkAt = test.isMarking, loop.clock.Now+markingCheckInterval
			if loop.runHandshakes(test.hasBacklog); s.grantedCount != test.expectedCount {
				t.Errorf("%+v: an iteration without credit granted %d steps", test, s.grantedCount)
			}
		})
	}
}

func TestMarkingMonitor(t *testing.T) {
	var pauseCount, cycleCount uint64
	monitor := &markingMonitor{readCollectorCounts: func() (uint64, uint64) { return pauseCount, cycleCount }}
	for index, test := range []struct {
		name                   string
		pauseCount, cycleCount uint64
		expected               bool
	}{
		{"after a cycle", 2, 1, false},
		{"marking", 3, 1, true},
		{"after a cycle that repeated its last pause", 5, 2, false},
		{"marking again", 6, 2, true},
		{"still marking", 6, 2, true},
		{"after that cycle", 7, 3, false},
	} {
		pauseCount, cycleCount = test.pauseCount, test.cycleCount
		if actual := monitor.checkMarking(time.Duration(index) * markingCheckInterval); actual != test.expected {
			t.Errorf("%s: checkMarking() = %t, expected %t", test.name, actual, test.expected)
		}
	}
}
