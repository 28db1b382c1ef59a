package runner

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/hivelane/hivelane/bench/internal/host"
)

const (
	// scrapeTimeout outlasts a host's wait for a paused node.
	scrapeTimeout = 5 * time.Second
	// faultScrapeLead is how long before a fault the brokers are read, since a killed one takes its counter with it.
	faultScrapeLead = 200 * time.Millisecond
	// A scrape delays a busy node's messages for about 100 ms, which would decide the p99 of a short run. So the first
	// and the last one are outside the measurement, as far as the warm-up allows (journal/tail-at-capacity.md).
	firstScrapeLead = 500 * time.Millisecond
	lastScrapeDelay = 50 * time.Millisecond
)

// brokerProcess names one run of a broker. node is empty unless the address is that of a `hivelane serve`.
type brokerProcess struct {
	address, node string
	startTime     float64
}

type brokerCounters struct {
	committedEntryCount, replicaCount, leaderCount float64
}

// measureLogEntryRate reads the brokers' metrics before and after the measurement and before each fault, and at no
// other time, because a scrape interrupts an event loop. It sets logEntryRate unless the first scrape fails.
func (r *run) measureLogEntryRate(ctx context.Context) {
	if len(r.options.AdminAddresses) == 0 {
		return
	}
	firstScrapeTime := max(r.plan.Begin, -firstScrapeLead)
	times := []time.Duration{firstScrapeTime, r.plan.End + lastScrapeDelay}
	for _, fault := range r.plan.Faults {
		if len(fault.Ends) > 0 && fault.Start > faultScrapeLead {
			times = append(times, fault.Start-faultScrapeLead)
		}
	}
	slices.Sort(times)
	var first map[brokerProcess]brokerCounters
	latest := map[brokerProcess]brokerCounters{}
	for _, t := range times {
		if host.SleepUntil(ctx, r.origin+t) != nil {
			return
		}
		counters, err := r.scrapeBrokers(ctx)
		if err != nil {
			r.printProgress("t=%.0f s: the count of log entries lacks some brokers: %v", t.Seconds(), err)
		}
		if first == nil {
			if first = counters; err != nil {
				return
			}
		}
		maps.Copy(latest, counters)
	}
	r.logEntryRate = countLogEntries(first, latest) / (r.plan.End - firstScrapeTime).Seconds()
}

// countLogEntries counts each entry once, although each replica of its shard commits it.
func countLogEntries(first, latest map[brokerProcess]brokerCounters) float64 {
	var total brokerCounters
	for process, counters := range latest {
		total.committedEntryCount += counters.committedEntryCount - first[process].committedEntryCount
		total.replicaCount += first[process].replicaCount
		total.leaderCount += first[process].leaderCount
	}
	return total.committedEntryCount * total.leaderCount / max(total.replicaCount, 1)
}

func (r *run) scrapeBrokers(ctx context.Context) (map[brokerProcess]brokerCounters, error) {
	transport, scheme := &http.Transport{DisableKeepAlives: true}, "http"
	if certificate := r.options.Servers.Target.CACertificate; len(certificate) > 0 {
		transport.TLSClientConfig, scheme = &tls.Config{RootCAs: x509.NewCertPool()}, "https"
		transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(certificate) // target.NewClient has validated it.
	}
	client, addresses := &http.Client{Transport: transport, Timeout: scrapeTimeout}, r.options.AdminAddresses
	families, errs := make([]map[string]*dto.MetricFamily, len(addresses)), make([]error, len(addresses))
	var scrapes sync.WaitGroup
	for i, address := range addresses {
		scrapes.Go(func() { families[i], errs[i] = fetchMetrics(ctx, client, scheme+"://"+address+"/metrics") })
	}
	scrapes.Wait()
	counters := map[brokerProcess]brokerCounters{}
	for i, address := range addresses {
		startTimes := listNodeValues(families[i]["process_start_time_seconds"])
		replicaCounts := listNodeValues(families[i]["hivelane_broker_replicas"])
		leaderCounts := listNodeValues(families[i]["hivelane_broker_leaders"])
		for node, entryCount := range listNodeValues(families[i]["hivelane_broker_committed_entries_total"]) {
			process := brokerProcess{address, node, startTimes[node]}
			counters[process] = brokerCounters{entryCount, replicaCounts[node], leaderCounts[node]}
		}
	}
	return counters, errors.Join(errs...)
}

func fetchMetrics(ctx context.Context, client *http.Client, url string) (map[string]*dto.MetricFamily, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s answered %s", url, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(response.Body)
}

// listNodeValues returns the values of a counter or a gauge by the label "node".
func listNodeValues(family *dto.MetricFamily) map[string]float64 {
	values := map[string]float64{}
	for _, metric := range family.GetMetric() {
		var node string
		for _, label := range metric.GetLabel() {
			if label.GetName() == "node" {
				node = label.GetValue()
			}
		}
		values[node] = metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
	}
	return values
}
