package node

import (
	"bytes"
	"context"
	"fmt"
	"runtime"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/common/expfmt"
)

// familiesPerYield take about 0.1 ms to encode.
const familiesPerYield = 32

// metricScraper has one registry per collector, so that they run one after the other. A scrape takes about 2 ms of the
// event loop's only processor, which it yields between these steps. No family may belong to two collectors.
type metricScraper []*prometheus.Registry

func (n *node) newMetricScraper() metricScraper {
	var scraper metricScraper
	for _, collector := range []prometheus.Collector{
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		metricCollector{n}, credentialCollector{n}, consumerCollector{n},
	} {
		registry := prometheus.NewRegistry()
		registry.MustRegister(collector)
		scraper = append(scraper, registry)
	}
	return scraper
}

// scrapeMetrics returns the metrics in Prometheus's text format.
func (s metricScraper) scrapeMetrics(context.Context) ([]byte, error) {
	var text bytes.Buffer
	for _, registry := range s {
		runtime.Gosched()
		families, err := registry.Gather()
		if err != nil {
			return nil, fmt.Errorf("gather metrics: %w", err)
		}
		for index, family := range families {
			if index%familiesPerYield == 0 {
				runtime.Gosched()
			}
			if _, err := expfmt.MetricFamilyToText(&text, family); err != nil {
				return nil, fmt.Errorf("encode metric %s: %w", family.GetName(), err)
			}
		}
	}
	return text.Bytes(), nil
}
