package runner

import (
	"fmt"
	"slices"
	"time"

	"github.com/hivelane/hivelane/bench/internal/generator"
	"github.com/hivelane/hivelane/internal/base/hx"
)

// printVariants prints each variant's p50/p99 as the median ratio to the first variant's slot of the same cycle.
func (r *run) printVariants(statistics *generator.Statistics) {
	n, last := int64(len(hx.Variants)), time.Now().UnixMicro()/hx.SlotMicros
	ratios := make([][2][]float64, n)
	for cycle := (last-500)/n + 1; cycle < last/n; cycle++ {
		values := make([][2]float64, n)
		for slot := cycle * n; slot < cycle*n+n; slot++ {
			s := statistics.Slots[slot%512].Summarize()
			values[hx.FindVariant(slot)] = [2]float64{s.P50, s.P99}
		}
		for v := range values {
			for k := range 2 {
				if values[v][k] > 0 && values[0][k] > 0 {
					ratios[v][k] = append(ratios[v][k], values[v][k]/values[0][k])
				}
			}
		}
	}
	line := "HX"
	for v := 1; v < int(n) && len(ratios[v][0]) > 0; v++ {
		slices.Sort(ratios[v][0])
		slices.Sort(ratios[v][1])
		line += fmt.Sprintf(" %s:%+.0f/%+.0f", hx.Variants[v], 100*ratios[v][0][len(ratios[v][0])/2]-100, 100*ratios[v][1][len(ratios[v][1])/2]-100)
	}
	if n > 1 {
		r.printProgress("%s", line)
	}
}
