package link

import (
	"testing"
	"time"
)

func TestOnlyAConstantRoundTripWithinThePauseLimitIsSteady(t *testing.T) {
	for _, test := range []struct {
		name                      string
		initial, growth, expected time.Duration
	}{
		{"long route", time.Second, 0, time.Second},
		{"short route", 100 * time.Millisecond, 0, 0},
		{"growing queue", 400 * time.Millisecond, 10 * time.Millisecond, 0},
		{"queue of several seconds", 5 * time.Second, 10 * time.Millisecond, 0},
	} {
		var meter steadyDelayMeter
		for tickIndex := range time.Duration(60) {
			meter.addSample(tickIndex*shortTickInterval, test.initial+tickIndex*test.growth)
		}
		if meter.roundTrip != test.expected {
			t.Errorf("%s: roundTrip = %s, expected %s", test.name, meter.roundTrip, test.expected)
		}
	}
}
