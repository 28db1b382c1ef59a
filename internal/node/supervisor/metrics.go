package supervisor

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"

	"github.com/hivelane/hivelane/internal/node/hoststate"
)

// nodeLabel tells the series of a host's nodes apart.
const nodeLabel = "node"

// newGatherer returns the metrics of all nodes that answer, and those of their processes.
func (p *adminProcess) newGatherer() prometheus.Gatherer {
	return prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) {
		gatherers := make(prometheus.Gatherers, len(p.Nodes))
		var scrapes sync.WaitGroup
		for index := range p.Nodes {
			scrapes.Go(func() { gatherers[index] = p.scrapeNode(index) })
		}
		scrapes.Wait()
		return gatherers.Gather()
	})
}

func (p *adminProcess) scrapeNode(index int) prometheus.Gatherer {
	var families []*dto.MetricFamily
	header := http.Header{"Accept": {string(expfmt.NewFormat(expfmt.TypeProtoDelim))}}
	scrapeError := p.callNode(context.Background(), index, "/metrics", header, func(response *http.Response) (err error) {
		families, err = decodeFamilies(response)
		return err
	})
	entry := &p.table.Nodes[index]
	families = append(families,
		newFlagFamily("hivelane_host_node_up", "Whether the node's process answers its host's admin process.", scrapeError == nil),
		newFlagFamily("hivelane_host_node_down", "Whether the node stays down after three crashes in a row.", p.getPhase(index) == hoststate.PhaseDown),
		newCounterFamily("hivelane_host_node_restarts_total", "Times that the supervisor has restarted the node.", entry.RestartCount.Load()),
		newCounterFamily("hivelane_host_watchdog_kills_total", "Times that the supervisor has killed the node because it was hung.", entry.WatchdogKillCount.Load()),
		newCounterFamily("hivelane_host_watchdog_resets_total", "Client connections that the supervisor has reset because the node was hung.", entry.WatchdogResetCount.Load()),
	)
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			metric.Label = append(metric.Label, &dto.LabelPair{Name: new(nodeLabel), Value: new(p.Nodes[index].Name)})
		}
	}
	return prometheus.GathererFunc(func() ([]*dto.MetricFamily, error) { return families, nil })
}

func decodeFamilies(response *http.Response) (families []*dto.MetricFamily, err error) {
	decoder := expfmt.NewDecoder(response.Body, expfmt.ResponseFormat(response.Header))
	for {
		family := &dto.MetricFamily{}
		if err := decoder.Decode(family); errors.Is(err, io.EOF) {
			return families, nil
		} else if err != nil {
			return nil, err
		}
		families = append(families, family)
	}
}

func newFlagFamily(name, help string, isTrue bool) *dto.MetricFamily {
	value := 0.0
	if isTrue {
		value = 1
	}
	return &dto.MetricFamily{Name: &name, Help: &help, Type: dto.MetricType_GAUGE.Enum(), Metric: []*dto.Metric{{Gauge: &dto.Gauge{Value: &value}}}}
}

func newCounterFamily(name, help string, count uint64) *dto.MetricFamily {
	return &dto.MetricFamily{Name: &name, Help: &help, Type: dto.MetricType_COUNTER.Enum(), Metric: []*dto.Metric{{Counter: &dto.Counter{Value: new(float64(count))}}}}
}
