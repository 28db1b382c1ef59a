package runner

import (
	"slices"
	"time"

	"github.com/hivelane/hivelane/bench/internal/generator"
	"github.com/hivelane/hivelane/bench/internal/histogram"
	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/report"
)

// workerTotals accumulates the processes of one report.Worker. Its times are on the coordinator's clock.
type workerTotals struct {
	connectEnd, subscribeEnd, lastDelivery time.Duration
	latencyBeforeFaults, sendLag           histogram.Histogram
	maxLatencies                           []float64
}

func (r *run) addWorkerStatistics(processIndex int, statistics *generator.Statistics) {
	totals, clockOffset := &r.workerTotals[processIndex%len(r.workerTotals)], r.fleet.clockOffsets[processIndex]
	totals.connectEnd = max(totals.connectEnd, statistics.LastConnectTime-clockOffset)
	totals.subscribeEnd = max(totals.subscribeEnd, statistics.SetupEndTime-clockOffset)
	totals.lastDelivery = max(totals.lastDelivery, r.fleet.lastDeliveryTimes[processIndex])
	totals.sendLag.Merge(&statistics.SendLag)
	if totals.maxLatencies == nil {
		totals.maxLatencies = make([]float64, r.plan.CountSeconds())
	}
	for i := range statistics.Groups {
		group := &statistics.Groups[i]
		totals.latencyBeforeFaults.Merge(r.mergeLatencyBeforeFaults(group))
		for second := range group.SecondLatencies {
			totals.maxLatencies[second] = max(totals.maxLatencies[second], group.SecondLatencies[second].GetMax())
		}
	}
}

// mergeLatencyBeforeFaults omits the second before the first fault too, whose messages may still be in transit.
func (r *run) mergeLatencyBeforeFaults(group *generator.GroupStatistics) *histogram.Histogram {
	latency := new(histogram.Histogram)
	for second := range group.SecondLatencies {
		if r.plan.HasServerFault(r.plan.Begin, time.Duration(second+1)*time.Second) {
			break
		}
		latency.Merge(&group.SecondLatencies[second])
	}
	return latency
}

// describeWorkers omits the workers that had no process.
func (r *run) describeWorkers() (workers []report.Worker) {
	for index := range min(len(r.workerTotals), len(r.fleet.remotes)) {
		totals := &r.workerTotals[index]
		workers = append(workers, report.Worker{
			Address:             r.options.Workers[index],
			ConnectEndSeconds:   (totals.connectEnd - r.origin).Seconds(),
			SubscribeEndSeconds: (totals.subscribeEnd - r.origin).Seconds(),
			LastDeliverySeconds: (max(totals.lastDelivery, totals.subscribeEnd) - r.origin).Seconds(),
			LatencyBeforeFaults: totals.latencyBeforeFaults.Summarize(),
			SendLag:             totals.sendLag.Summarize(),
			MaxLatencies:        totals.maxLatencies,
		})
	}
	return workers
}

func (r *run) describeSchedule() report.Schedule {
	schedule := report.Schedule{
		OriginUnixSeconds:  convertToUnixTime(r.origin),
		SetupStartSeconds:  (r.setupStart - r.origin).Seconds(),
		WarmupStartSeconds: r.plan.Begin.Seconds(),
	}
	for _, fault := range r.plan.Faults {
		if len(fault.Ends) > 0 {
			schedule.ServerFaults = append(schedule.ServerFaults, report.ServerFault{
				Name:         fault.Action + " " + fault.Target,
				StartSeconds: fault.Start.Seconds(),
				EndSeconds:   slices.Max(fault.Ends).Seconds(),
			})
		}
	}
	return schedule
}

// convertToUnixTime converts a value of host.ReadClock to seconds on the wall clock.
func convertToUnixTime(clockTime time.Duration) float64 {
	return float64(time.Now().Add(clockTime-host.ReadClock()).UnixMicro()) / 1e6
}
