package runner

import "github.com/hivelane/hivelane/bench/internal/histogram"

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
	series := "SL"
	for slot := last - 500; slot < last; slot++ {
		if s := statistics.Slots[slot%512].Summarize(); s.P99 > 0 {
			series += fmt.Sprintf(" %.0f", s.P99)
		}
	}
	r.printProgress("%s", series)
	line := "HX"
	totals := make([]histogram.Histogram, n)
	for slot := last - 500; slot < last; slot++ {
		totals[hx.FindVariant(slot)].Merge(&statistics.Slots[slot%512])
	}
	for v := range totals {
		line += fmt.Sprintf(" %.1f/%.0f", totals[v].Summarize().P99, totals[v].Summarize().P999)
	}
	for v := 1; v < int(n) && len(ratios[v][0]) > 0; v++ {
		slices.Sort(ratios[v][0])
		slices.Sort(ratios[v][1])
		line += fmt.Sprintf(" %s:%+.0f/%+.0f", hx.Variants[v], 100*ratios[v][0][len(ratios[v][0])/2]-100, 100*ratios[v][1][len(ratios[v][1])/2]-100)
	}
	if n > 1 {
		r.printProgress("%s", line)
	}
}
