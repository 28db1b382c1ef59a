package supervisor

import (
	"bytes"
	"testing"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

func TestMergedMetricsHaveEachFamilyOnce(t *testing.T) {
	const (
		first = `# HELP up Whether it runs.
# TYPE up gauge
up 1
# HELP latency The latency.
# TYPE latency histogram
latency_bucket{stage="a",le="+Inf"} 2
latency_sum{stage="a"} 0.5
latency_count{stage="a"} 2
`
		second = `# HELP disk A disk.
# TYPE disk gauge
disk{directory="/a b} \"c\" }"} 1e+06
# HELP up Whether it runs.
# TYPE up gauge
up 0
`
		expected = `# HELP up Whether it runs.
# TYPE up gauge
up{node="a"} 1
up{node="b\"\\"} 0
# HELP latency The latency.
# TYPE latency histogram
latency_bucket{stage="a",le="+Inf",node="a"} 2
latency_sum{stage="a",node="a"} 0.5
latency_count{stage="a",node="a"} 2
# HELP disk A disk.
# TYPE disk gauge
disk{directory="/a b} \"c\" }",node="b\"\\"} 1e+06
`
	)
	var merger metricMerger
	merger.addText([]byte(first), "a")
	merger.addText([]byte(second), `b"\`)
	merged := merger.joinFamilies()
	if string(merged) != expected {
		t.Errorf("merged text:\n%s\nexpected:\n%s", merged, expected)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	if families, err := parser.TextToMetricFamilies(bytes.NewReader(merged)); err != nil || len(families) != 3 {
		t.Errorf("TextToMetricFamilies returned %d families and error %v, expected 3 and none", len(families), err)
	}
}
