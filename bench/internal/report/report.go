// Package report defines the result of a run, decides whether it passes and prints it.
package report

import (
	"fmt"
	"maps"
	"slices"

	"github.com/hivelane/hivelane/bench/internal/audit"
	"github.com/hivelane/hivelane/bench/internal/histogram"
)

// Limits of a passing run.
const (
	DefaultP99LimitMilliseconds = 5.0
	pauseLimitMilliseconds      = 2000.0
)

// Report is the result of a run. docs/workloads.md describes each field.
type Report struct {
	Workload        string  `json:"workload"`
	Target          string  `json:"target"`
	Seed            int64   `json:"seed"`
	Scale           float64 `json:"scale"`
	DurationSeconds float64 `json:"duration_s"`
	PayloadFormat   string  `json:"payload"`
	Valid           bool    `json:"valid"`
	Correct         bool    `json:"correct"`
	Passed          bool    `json:"passed"`
	// Failures has every reason why the run is invalid, is incorrect or does not pass.
	Failures []string `json:"failures"`
	// Faults describes the server faults as they were applied.
	Faults []string `json:"faults"`

	SetupSeconds        float64 `json:"setup_s"`
	DrainSeconds        float64 `json:"drain_s"`
	PublishRate         float64 `json:"publishes_per_s"`
	DeliveryRate        float64 `json:"deliveries_per_s"`
	SubscribeRate       float64 `json:"subscribes_per_s"`
	PeakConnectionCount int64   `json:"peak_connection_count"`

	// LogEntryRate is 0 if the servers' metrics were not read.
	LogEntryRate float64 `json:"log_entries_per_s"`
	MaxPauses    Pauses  `json:"max_pause_ms"`
	RealPhones   *Phones `json:"real_phones,omitempty"`

	Generator        Generator        `json:"generator"`
	Servers          Servers          `json:"servers"`
	HostPauses       HostPauses       `json:"host_pauses"`
	Calibration      Calibration      `json:"calibration"`
	Schedule         Schedule         `json:"schedule"`
	Workers          []Worker         `json:"workers,omitempty"`
	Timeline         []Second         `json:"timeline"`
	TopicClasses     map[string]Class `json:"topic_classes"`
	SubscriberGroups map[string]Group `json:"subscriber_groups"`
}

// Pauses has the longest pause, in milliseconds, of each kind of subscriber without a read limit.
type Pauses struct {
	Services       float64 `json:"services"`
	ConsumerGroups float64 `json:"consumer_groups"`
	Phones         float64 `json:"phones"`
}

// Phones describes the sessions and the wills of real phones.
type Phones struct {
	Wills             audit.WillResult `json:"wills"`
	LostSessionCount  int64            `json:"lost_session_count"`
	StrayMessageCount int64            `json:"stray_message_count"`
	// BrokenConnectionCount counts the connections that ended although the workload did not close them.
	BrokenConnectionCount int64 `json:"broken_connection_count"`
	// WillReaderFailureCount counts the gaps and the ends of the subscriptions that receive the wills.
	WillReaderFailureCount int64 `json:"will_reader_failure_count"`
	// DisconnectedCount counts the phones without a connection at the end of the drain.
	DisconnectedCount int64 `json:"disconnected_count"`
}

// Merge adds other to p.
func (p *Phones) Merge(other Phones) {
	p.Wills.Merge(other.Wills)
	p.LostSessionCount += other.LostSessionCount
	p.StrayMessageCount += other.StrayMessageCount
	p.BrokenConnectionCount += other.BrokenConnectionCount
	p.WillReaderFailureCount += other.WillReaderFailureCount
	p.DisconnectedCount += other.DisconnectedCount
}

func (p *Phones) countViolations() int64 {
	return p.Wills.MissingCount + p.Wills.FalseCount + p.Wills.DuplicateCount +
		p.LostSessionCount + p.StrayMessageCount + p.WillReaderFailureCount
}

func (p *Phones) describeViolations() string {
	return fmt.Sprintf("wills missing %d, false %d, duplicated %d; "+
		"lost sessions %d, stray messages %d, failed will readers %d",
		p.Wills.MissingCount, p.Wills.FalseCount, p.Wills.DuplicateCount,
		p.LostSessionCount, p.StrayMessageCount, p.WillReaderFailureCount)
}

// CoreUse describes a set of cores of this host during the measurement.
type CoreUse struct {
	CoreCount int `json:"core_count"`
	// BusyPercent includes other programs on the same cores.
	BusyPercent  float64 `json:"busy_percent"`
	StealPercent float64 `json:"steal_percent"`
}

// Generator describes the load generator.
type Generator struct {
	CoreUse
	SendLag                histogram.Summary `json:"send_lag_ms"`
	CPUSeconds             float64           `json:"cpu_s"`
	ClockErrorMilliseconds float64           `json:"clock_error_ms"`
	ProcessCount           int               `json:"process_count"`
	CollectionCount        int64             `json:"garbage_collection_count"`
}

// Servers describes the servers that the benchmark started.
type Servers struct {
	CoreUse
	Layout                    string  `json:"layout"`
	HostCount                 int     `json:"host_count"`
	CPUSeconds                float64 `json:"cpu_s"`
	CPUMicrosecondsPerPublish float64 `json:"cpu_us_per_publish"`
	// PacketsPerPublish counts the TCP segments with data of all programs, the generator included.
	PacketsPerPublish float64 `json:"packets_per_publish"`
	PeakRSSBytes      uint64  `json:"peak_rss_bytes"`
	Nodes             []Node  `json:"nodes"`
}

// HostPauses describes the pauses of 5 ms or more that a sleeping thread on each server core had.
type HostPauses struct {
	Count           int     `json:"count"`
	MaxMilliseconds float64 `json:"max_ms"`
	// GeneratorMaxMilliseconds is the longest pause of such a thread on the generator's cores.
	GeneratorMaxMilliseconds float64 `json:"generator_max_ms"`
}

// Calibration has the CPU time of a fixed loop, which shows how fast the cores were around the run.
type Calibration struct {
	Before LoopTimes `json:"before"`
	After  LoopTimes `json:"after"`
}

// LoopTimes summarizes the calibration loop over the cores that ran it.
type LoopTimes struct {
	MedianMilliseconds float64 `json:"median_ms"`
	MaxMilliseconds    float64 `json:"max_ms"`
}

// Node describes one server.
type Node struct {
	Name         string   `json:"name"`
	Host         string   `json:"host"`
	Roles        []string `json:"roles"`
	Cores        string   `json:"cores"`
	CPUSeconds   float64  `json:"cpu_s"`
	PeakRSSBytes uint64   `json:"peak_rss_bytes"`
}

// Second describes one second of scheduled time.
type Second struct {
	Time     int    `json:"t_s"`
	RSSBytes uint64 `json:"rss_bytes"`
	audit.SecondResult
	HostPauseMilliseconds float64 `json:"host_pause_ms"`
	// MaxLatency has the same groups as P99.
	MaxLatency map[string]float64 `json:"max_ms"`
	// P99 omits the groups that have no sample in this second.
	P99 map[string]float64 `json:"p99_ms"`
}

// Deliveries describes the subscriptions of one group, or of all the groups of a class.
type Deliveries struct {
	Latency              histogram.Summary `json:"latency_ms"`
	SteadyLatency        histogram.Summary `json:"steady_latency_ms"`
	SubscribeLatency     histogram.Summary `json:"subscribe_latency_ms"`
	ResumeLatency        histogram.Summary `json:"resume_latency_ms"`
	MaxPauseMilliseconds float64           `json:"max_pause_ms"`
	audit.GroupResult
	SubscribeFailureCount int64 `json:"subscribe_failure_count"`
}

// Class describes a topic class.
type Class struct {
	AckLatency    histogram.Summary `json:"ack_latency_ms"`
	LongAckDelays LongDelays        `json:"long_ack_delays,omitempty"`
	audit.ClassResult
	Deliveries
}

// Group describes a subscriber group.
type Group struct {
	Deliveries
	// LatencyBeforeFaults ends before the first server fault, whose effects can outlast the steady latency's exclusions.
	LatencyBeforeFaults histogram.Summary `json:"latency_before_faults_ms"`
	// ReceiveLag is the generator's share of the latency: how long data waited in a sample of the sockets.
	ReceiveLag histogram.Summary `json:"receive_lag_ms"`
	// ArrivalLatency is the steady latency without that share, for the same sample. No verdict depends on it.
	ArrivalLatency histogram.Summary `json:"arrival_latency_ms"`
	// P99LimitMilliseconds is 0 for a group with a read limit, whose latency and pause have no limit.
	P99LimitMilliseconds float64    `json:"p99_limit_ms"`
	LongDelays           LongDelays `json:"long_delays,omitempty"`
}

// SetVerdicts sets Valid, Correct, Passed and Failures. invalidReasons are the reasons why the run is not valid.
func (r *Report) SetVerdicts(invalidReasons []string) {
	r.Failures = append([]string{}, invalidReasons...)
	r.Valid, r.Correct = len(invalidReasons) == 0, true
	addFailure := func(isFailure bool, format string, arguments ...any) {
		if isFailure {
			r.Failures = append(r.Failures, fmt.Sprintf(format, arguments...))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.TopicClasses)) {
		class := r.TopicClasses[name]
		if violations := class.describeViolations(); violations != "" {
			r.Correct = false
			addFailure(true, "class %s: %s", name, violations)
		}
		addFailure(class.SteadyFailureCount > 0, "class %s: %d publishes refused or unknown outside faults", name, class.SteadyFailureCount)
	}
	for _, name := range slices.Sorted(maps.Keys(r.SubscriberGroups)) {
		group := r.SubscriberGroups[name]
		addFailure(group.LateCount > 0, "group %s: %d messages arrived late, after drain_s", name, group.LateCount)
		addFailure(group.SubscribeFailureCount > 0, "group %s: %d subscribes failed", name, group.SubscribeFailureCount)
		if limit := group.P99LimitMilliseconds; limit > 0 {
			addFailure(group.SteadyLatency.P99 >= limit, "group %s: steady p99 of %.2f ms, limit %g ms", name, group.SteadyLatency.P99, limit)
			addFailure(group.MaxPauseMilliseconds > pauseLimitMilliseconds, "group %s: pause of %.0f ms, limit %g ms", name, group.MaxPauseMilliseconds, pauseLimitMilliseconds)
		}
	}
	if phones := r.RealPhones; phones != nil {
		r.Correct = r.Correct && phones.countViolations() == 0
		addFailure(phones.countViolations() > 0, "real phones: %s", phones.describeViolations())
		involuntaryCount := phones.Wills.InvoluntaryCount
		addFailure(involuntaryCount > 0, "real phones: %d wills of phones that did not stay away", involuntaryCount)
		addFailure(phones.DisconnectedCount > 0,
			"real phones: %d had no connection at the end, so their undelivered messages count as lost",
			phones.DisconnectedCount)
	}
	r.Passed = len(r.Failures) == 0
}

func (d Deliveries) describeViolations() string {
	if d.LostCount+d.GapCount+d.ReorderedCount+d.MismatchCount+d.EarlyExpiredCount == 0 {
		return ""
	}
	return fmt.Sprintf("lost %d, gaps %d, reordered %d, mismatches %d, expired early %d",
		d.LostCount, d.GapCount, d.ReorderedCount, d.MismatchCount, d.EarlyExpiredCount)
}

// GetWorstSteadyLatency returns the steady latency of the group with the highest p99 among those with a limit.
func (r *Report) GetWorstSteadyLatency() histogram.Summary {
	var worst histogram.Summary
	for _, group := range r.SubscriberGroups {
		if group.P99LimitMilliseconds > 0 && group.SteadyLatency.P99 > worst.P99 {
			worst = group.SteadyLatency
		}
	}
	return worst
}
