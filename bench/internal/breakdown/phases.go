package breakdown

import (
	"cmp"
	"fmt"
	"net"
	"slices"

	"github.com/hivelane/hivelane/bench/internal/report"
)

// connectedShare of its connections at the end of the setup completes a server's connect phase.
const connectedShare = 0.99

// phase is a part of a run, with one result for each machine that has a part in it.
type phase struct {
	name, unit string
	// results is in ascending order.
	results []result
	// during is the time for which the machines' shares are shown. If the results are end times, it lasts until 90%
	// of the machines had finished.
	during interval
}

type result struct {
	machine *Recording
	value   float64
	// isUnfinished means that value is only a lower bound.
	isUnfinished bool
}

// getQuantile returns the result of the machine with which the given percentage of all had finished.
func (p *phase) getQuantile(percent int) result {
	return p.results[(len(p.results)*percent+99)/100-1]
}

// phaseLister derives the phases of one run.
type phaseLister struct {
	report  *report.Report
	servers []*Recording
	// workers has the recording of each of report.Workers.
	workers []*Recording
	phases  []phase
}

func listPhases(run *report.Report, recordings []*Recording) ([]phase, error) {
	l := phaseLister{report: run}
	for _, recording := range recordings {
		if slices.ContainsFunc(recording.Samples, func(sample Sample) bool { return sample.IsReady }) {
			l.servers = append(l.servers, recording)
		}
	}
	for _, worker := range run.Workers {
		name, _, _ := net.SplitHostPort(worker.Address)
		index := slices.IndexFunc(recordings, func(recording *Recording) bool { return recording.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("no recording has the name %q of worker %s", name, worker.Address)
		}
		l.workers = append(l.workers, recordings[index])
	}
	if len(l.servers) == 0 || len(l.workers) == 0 {
		return nil, fmt.Errorf("server count=%d and worker count=%d, expected a run with --workers and a recording "+
			"whose --ready-url succeeded", len(l.servers), len(l.workers))
	}
	l.addStart()
	l.addSetup()
	l.addSteadyLoad()
	for index := range run.Schedule.ServerFaults {
		l.addFault(index)
	}
	l.addEndTimes("Drain: last delivery", l.getUnixTime(run.DurationSeconds), l.listWorkerResults(
		func(worker *report.Worker) float64 { return max(worker.LastDeliverySeconds-run.DurationSeconds, 0) }))
	return l.phases, nil
}

func (l *phaseLister) getUnixTime(t float64) float64 {
	return l.report.Schedule.OriginUnixSeconds + t
}

func (l *phaseLister) listWorkerResults(getValue func(*report.Worker) float64) (results []result) {
	for index, machine := range l.workers {
		results = append(results, result{machine: machine, value: getValue(&l.report.Workers[index])})
	}
	return results
}

func (l *phaseLister) addPhase(name, unit string, during interval, results []result) *phase {
	slices.SortStableFunc(results, func(a, b result) int { return cmp.Compare(a.value, b.value) })
	l.phases = append(l.phases, phase{name, unit, results, during})
	return &l.phases[len(l.phases)-1]
}

// addEndTimes adds a phase whose results are seconds from start, unless it has none.
func (l *phaseLister) addEndTimes(name string, start float64, results []result) {
	if len(results) > 0 {
		added := l.addPhase(name, "s", interval{}, results)
		added.during = interval{start, start + added.getQuantile(90).value}
	}
}

// addStart counts from the start of the last server's recording, since a cluster cannot form without its hosts.
func (l *phaseLister) addStart() {
	var start float64
	for _, server := range l.servers {
		start = max(start, server.Samples[0].UnixSeconds)
	}
	var results []result
	for _, server := range l.servers {
		first := slices.IndexFunc(server.Samples, func(sample Sample) bool { return sample.IsReady })
		results = append(results, result{machine: server, value: max(server.Samples[first].UnixSeconds-start, 0)})
	}
	l.addEndTimes("Start: servers ready", start, results)
}

func (l *phaseLister) addSetup() {
	setupStart := l.report.Schedule.SetupStartSeconds
	setup := interval{l.getUnixTime(setupStart), l.getUnixTime(setupStart + l.report.SetupSeconds)}
	var results []result
	for _, server := range l.servers {
		samples := server.listSamples(setup)
		expectedCount := connectedShare * samples[len(samples)-1].ConnectionCount
		if expectedCount > 2*samples[0].ConnectionCount { // Otherwise the server has only links to other servers.
			index := slices.IndexFunc(samples, func(sample Sample) bool { return sample.ConnectionCount >= expectedCount })
			results = append(results, result{machine: server, value: samples[index].UnixSeconds - setup.start})
		}
	}
	l.addEndTimes("Connect: servers", setup.start, results)
	l.addEndTimes("Connect: workers", setup.start, l.listWorkerResults(
		func(worker *report.Worker) float64 { return worker.ConnectEndSeconds - setupStart }))
	l.addEndTimes("Subscribe: workers", setup.start, l.listWorkerResults(
		func(worker *report.Worker) float64 { return worker.SubscribeEndSeconds - setupStart }))
}

// getFaultStart returns the end of the measurement for an index after the last fault.
func (l *phaseLister) getFaultStart(index int) float64 {
	if faults := l.report.Schedule.ServerFaults; index < len(faults) {
		return faults[index].StartSeconds
	}
	return l.report.DurationSeconds
}

// addSteadyLoad shows latencies, because an open loop ends on all machines at once.
func (l *phaseLister) addSteadyLoad() {
	l.addPhase("Steady load: a worker's p99", "ms", interval{l.getUnixTime(0), l.getUnixTime(l.getFaultStart(0))},
		l.listWorkerResults(func(worker *report.Worker) float64 { return worker.LatencyBeforeFaults.P99 }))
}

// addFault adds the recovery of the clients from the fault's start, and that of the servers from its end.
func (l *phaseLister) addFault(index int) {
	fault, nextStart := l.report.Schedule.ServerFaults[index], l.getFaultStart(index+1)
	name := fmt.Sprintf("%s at %g s", fault.Name, fault.StartSeconds)
	// A message that was scheduled shortly before the fault is delayed by it too.
	firstSecond := max(int(fault.StartSeconds)-1, 0)
	lastSecond := max(int(min(fault.EndSeconds, nextStart))-1, firstSecond)
	l.addEndTimes(name+": a worker's longest delay", l.getUnixTime(fault.StartSeconds), l.listWorkerResults(
		func(worker *report.Worker) float64 {
			return slices.Max(worker.MaxLatencies[firstSecond:lastSecond+1]) / 1e3
		}))
	afterFault := interval{l.getUnixTime(fault.EndSeconds), l.getUnixTime(max(nextStart, fault.EndSeconds))}
	var results []result
	for _, server := range l.servers {
		if readyTime, isReady := server.findReadyTime(afterFault); readyTime > afterFault.start {
			results = append(results, result{server, readyTime - afterFault.start, !isReady})
		}
	}
	l.addEndTimes(name+": servers ready after its end", afterFault.start, results)
}
