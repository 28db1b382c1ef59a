package generator

import (
	"time"

	"github.com/hivelane/hivelane/bench/internal/histogram"
	"github.com/hivelane/hivelane/bench/internal/report"
	"github.com/hivelane/hivelane/bench/internal/target"
)

// minLongDelay is half of the pause limit.
const minLongDelay = time.Second

// keepLongestDelay replaces the only element of delays if latency is longer.
func keepLongestDelay(delays *report.LongDelays, topic string, scheduled, latency time.Duration, client target.Connection) {
	delay := report.LongDelay{Topic: topic, ScheduledSeconds: scheduled.Seconds(), Milliseconds: histogram.ConvertToMilliseconds(latency)}
	if len(*delays) > 0 && (*delays)[0].Milliseconds >= delay.Milliseconds {
		return
	}
	if describer, isDescriber := client.(target.SocketDescriber); isDescriber {
		delay.Socket = describer.DescribeSocket()
	}
	*delays = append((*delays)[:0], delay)
}
