package broker

import (
	"testing"
	"time"
)

func TestSourceBackoffFollowsLateRepliesBesideLiveTraffic(t *testing.T) {
	const excess, first = 10 * time.Millisecond, excessDelayFactor * 10 * time.Millisecond
	var backoff sourceBackoff
	for index, step := range []struct {
		name                       string
		age, excessDelay, expected time.Duration
		liveBytes                  uint64
	}{
		{name: "late without live traffic", excessDelay: excess},
		{name: "in time", liveBytes: 1},
		{name: "late", excessDelay: excess, liveBytes: 2, expected: first},
		{name: "sent before the backoff", age: time.Hour, excessDelay: excess, liveBytes: 3, expected: first},
		{name: "late again", excessDelay: excess, liveBytes: 4, expected: 2 * first},
		{name: "in time again", liveBytes: 5, expected: first},
		{name: "far too late", excessDelay: time.Minute, liveBytes: 6, expected: maxSourceBackoff},
		{name: "late after the live traffic", excessDelay: excess, liveBytes: 6, expected: maxSourceBackoff / 2},
	} {
		now := time.Duration(index+1) * time.Minute
		backoff.recordReply(now, now-step.age, step.excessDelay, step.liveBytes)
		if backoff.duration != step.expected {
			t.Fatalf("%s: duration = %s, expected %s", step.name, backoff.duration, step.expected)
		}
	}
}
