package breakdown

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/hivelane/hivelane/bench/internal/report"
)

// WriteTables prints the breakdown of a run as Markdown.
func WriteTables(output io.Writer, run *report.Report, recordings []*Recording) error {
	phases, err := listPhases(run, recordings)
	if err != nil {
		return err
	}
	roles := map[string][]*Recording{}
	for _, recording := range recordings {
		roles[recording.Role] = append(roles[recording.Role], recording)
	}
	var text bytes.Buffer
	writePhases(&text, phases, roles)
	writeShares(&text, phases, roles)
	writeRequests(&text, run)
	_, err = text.WriteTo(output)
	return err
}

func (r result) format(unit string) string {
	if r.isUnfinished {
		return fmt.Sprintf("over %.1f %s", r.value, unit)
	}
	return fmt.Sprintf("%.1f %s", r.value, unit)
}

func writePhases(text io.Writer, phases []phase, roles map[string][]*Recording) {
	fmt.Fprint(text, "| Phase | Machines | 50% | 90% | Last | The last machine, against its role's median |\n")
	fmt.Fprint(text, "|---|---|---|---|---|---|\n")
	for _, p := range phases {
		last := p.getQuantile(100)
		fmt.Fprintf(text, "| %s | %d | %s | %s | %s | %s |\n", p.name, len(p.results), p.getQuantile(50).format(p.unit),
			p.getQuantile(90).format(p.unit), last.format(p.unit),
			describeMachine(last.machine, roles[last.machine.Role], p.during))
	}
}

// describeMachine shows whether a machine was slower than its peers, had more work, or waited.
func describeMachine(machine *Recording, peers []*Recording, during interval) string {
	divideByMedian := func(getValue func(*Recording) float64) float64 {
		var values []float64
		for _, peer := range peers {
			values = append(values, getValue(peer))
		}
		slices.Sort(values)
		return getValue(machine) / cmp.Or(values[len(values)/2], 1)
	}
	percents := computePercents(machine.measureRates(during), machine.CoreCount)
	return fmt.Sprintf("%s: calibration ×%.2f, packets ×%.2f; %.0f%% stolen, %.0f%% waiting", machine.Name,
		divideByMedian(func(r *Recording) float64 { return r.CalibrationMilliseconds }),
		divideByMedian(func(r *Recording) float64 { return r.measureRates(during)[sentPackets] }),
		percents.stolen, percents.waiting)
}

// timePercents divides the time of some cores.
type timePercents struct {
	computing, kernel, otherPrograms, disk, stolen, waiting float64
}

func computePercents(rates Counters, coreCount int) timePercents {
	factor := 100 / float64(coreCount)
	ownTime := rates[ownUserTime] + rates[ownSystemTime]
	// Linux samples the cores' times at ticks, but measures those of a process, which can therefore be the larger.
	allTime := max(rates[busyTime], ownTime)
	return timePercents{
		computing: rates[ownUserTime] * factor, kernel: rates[ownSystemTime] * factor,
		otherPrograms: (allTime - ownTime) * factor, disk: rates[diskWaitTime] * factor, stolen: rates[stealTime] * factor,
		waiting: max(100-(allTime+rates[diskWaitTime]+rates[stealTime])*factor, 0),
	}
}

func writeShares(text io.Writer, phases []phase, roles map[string][]*Recording) {
	fmt.Fprint(text, "\n| Phase | Role | Computing | In the kernel | Other programs | Disk | Stolen | Waiting; least "+
		"| Packets/s; most | MB/s | Retransmissions/s | RSS, MiB |\n|---|---|---|---|---|---|---|---|---|---|---|---|\n")
	for _, p := range phases {
		for _, role := range slices.Sorted(maps.Keys(roles)) {
			fmt.Fprintf(text, "| %s | %s | %s |\n", p.name, role, formatShares(roles[role], p.during))
		}
	}
}

// formatShares returns the means of the machines, and the extremes of two figures.
func formatShares(machines []*Recording, during interval) string {
	var total Counters
	var coreCount int
	var maxPacketRate, rssBytes float64
	minWaiting, count := 100.0, float64(len(machines))
	for _, machine := range machines {
		rates := machine.measureRates(during)
		for i, rate := range rates {
			total[i] += rate
		}
		coreCount += machine.CoreCount
		rssBytes += machine.Samples[machine.findSample(during.end)].OwnRSSBytes
		maxPacketRate = max(maxPacketRate, rates[sentPackets])
		minWaiting = min(minWaiting, computePercents(rates, machine.CoreCount).waiting)
	}
	p := computePercents(total, coreCount)
	return fmt.Sprintf("%.1f%% | %.1f%% | %.1f%% | %.1f%% | %.1f%% | %.0f%%; %.0f%% | %.0f; %.0f | %.1f | %.0f | %.0f",
		p.computing, p.kernel, p.otherPrograms, p.disk, p.stolen, p.waiting, minWaiting, total[sentPackets]/count,
		maxPacketRate, total[sentBytes]/count/1e6, total[retransmittedSegments]/count, rssBytes/count/(1<<20))
}

func writeRequests(text io.Writer, run *report.Report) {
	fmt.Fprint(text, "\n| Request | p50, ms | p99, ms |\n|---|---|---|\n")
	for _, name := range slices.Sorted(maps.Keys(run.TopicClasses)) {
		latency := run.TopicClasses[name].AckLatency
		fmt.Fprintf(text, "| Acknowledgment of %s | %.1f | %.1f |\n", name, latency.P50, latency.P99)
	}
	for _, name := range slices.Sorted(maps.Keys(run.SubscriberGroups)) {
		latency := run.SubscriberGroups[name].LatencyBeforeFaults
		fmt.Fprintf(text, "| Delivery to %s, before any fault | %.1f | %.1f |\n", name, latency.P50, latency.P99)
	}
}
