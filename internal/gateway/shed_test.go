package gateway

import (
	"testing"
	"time"
)

func TestShedIntervalIsResetOnlyByANewFault(t *testing.T) {
	for _, test := range []struct{ timeWithoutLag, expected time.Duration }{
		{lagCheckInterval, maxShedInterval},
		{shedDuration, maxShedInterval},
		{shedDuration + lagCheckInterval, 0},
	} {
		s := shedder{laggedAt: time.Hour, interval: maxShedInterval}
		s.recordLag(time.Hour + test.timeWithoutLag)
		if s.interval != test.expected {
			t.Errorf("interval = %s after %s without a lag, expected %s", s.interval, test.timeWithoutLag, test.expected)
		}
	}
}
