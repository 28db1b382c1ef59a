// Package plot draws latency against load as an SVG image.
package plot

import (
	"cmp"
	"errors"
	"fmt"
	"html"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/hivelane/hivelane/bench/internal/report"
)

// The geometry, in pixels.
const (
	width, height            = 860, 480
	left, right, top, bottom = 70, 620, 30, 420
	legendRowHeight          = 20
)

// colors are Okabe and Ito's palette, which colorblind readers can tell apart.
var colors = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#000000"}

// Point is one run.
type Point struct {
	Rate     float64 // publishes per second
	P50, P99 float64 // milliseconds
}

// axis is a logarithmic axis from 10^first to 10^last.
type axis struct {
	first, last int
	start, end  float64 // pixels
}

func newAxis(values []float64, start, end float64) axis {
	first := int(math.Floor(math.Log10(slices.Min(values))))
	return axis{first, max(int(math.Ceil(math.Log10(slices.Max(values)))), first+1), start, end}
}

func (a axis) getPixel(value float64) float64 {
	return a.start + (math.Log10(value)-float64(a.first))/float64(a.last-a.first)*(a.end-a.start)
}

func (a axis) listTicks() []float64 {
	var ticks []float64
	for exponent := a.first; exponent < a.last; exponent++ {
		ticks = append(ticks, math.Pow10(exponent), 2*math.Pow10(exponent), 5*math.Pow10(exponent))
	}
	return append(ticks, math.Pow10(a.last))
}

func formatTick(value float64) string {
	switch {
	case value >= 1e6:
		return formatTick(value/1e6) + "M"
	case value >= 1e3:
		return formatTick(value/1e3) + "k"
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}

// WriteSVG draws p99 as a solid line and p50 as a dashed one for each series. It omits points that are not positive.
func WriteSVG(output io.Writer, series map[string][]Point) error {
	var rates []float64
	latencies, visible := []float64{report.DefaultP99LimitMilliseconds}, map[string][]Point{}
	for name, points := range series {
		for _, point := range points {
			if point.Rate > 0 && point.P50 > 0 && point.P99 > 0 {
				visible[name], rates, latencies = append(visible[name], point), append(rates, point.Rate), append(latencies, point.P50, point.P99)
			}
		}
	}
	if len(rates) == 0 {
		return errors.New("no report has both publishes and latency samples")
	}
	x, y := newAxis(rates, left, right), newAxis(latencies, bottom, top)
	var svg strings.Builder
	fmt.Fprintf(&svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="12">
<title>Latency against load</title><rect width="100%%" height="100%%" fill="white"/>
`, width, height)
	writeAxes(&svg, x, y)
	for index, name := range slices.Sorted(maps.Keys(visible)) {
		points, color := visible[name], colors[index%len(colors)]
		slices.SortFunc(points, func(a, b Point) int { return cmp.Compare(a.Rate, b.Rate) })
		var p50Path, p99Path []string
		for _, point := range points {
			p50Path = append(p50Path, fmt.Sprintf("%.1f,%.1f", x.getPixel(point.Rate), y.getPixel(point.P50)))
			p99Path = append(p99Path, fmt.Sprintf("%.1f,%.1f", x.getPixel(point.Rate), y.getPixel(point.P99)))
			fmt.Fprintf(&svg, `<circle cx="%.1f" cy="%.1f" r="3" fill="%s"/>`+"\n", x.getPixel(point.Rate), y.getPixel(point.P99), color)
		}
		fmt.Fprintf(&svg, `<g fill="none" stroke="%s"><polyline points="%s" stroke-width="2"/><polyline points="%s" stroke-dasharray="4 3"/></g>`+"\n",
			color, strings.Join(p99Path, " "), strings.Join(p50Path, " "))
		fmt.Fprintf(&svg, `<text x="%d" y="%d" fill="%s">%s</text>`+"\n", right+16, top+(index+2)*legendRowHeight, color, html.EscapeString(name))
	}
	svg.WriteString("</svg>\n")
	_, err := io.WriteString(output, svg.String())
	return err
}

func writeAxes(svg io.Writer, x, y axis) {
	for _, tick := range x.listTicks() {
		fmt.Fprintf(svg, `<path d="M%.1[1]f %[2]dV%[3]d" stroke="#e4e4e4"/><text x="%.1[1]f" y="%[4]d" text-anchor="middle">%[5]s</text>`+"\n",
			x.getPixel(tick), top, bottom, bottom+18, formatTick(tick))
	}
	for _, tick := range y.listTicks() {
		fmt.Fprintf(svg, `<path d="M%[2]d %.1[1]fH%[3]d" stroke="#e4e4e4"/><text x="%[4]d" y="%.1[1]f" dy="4" text-anchor="end">%[5]s</text>`+"\n",
			y.getPixel(tick), left, right, left-8, formatTick(tick))
	}
	fmt.Fprintf(svg, `<path d="M%d %.1fH%d" stroke="#777"/>`+"\n", left, y.getPixel(report.DefaultP99LimitMilliseconds), right)
	fmt.Fprintf(svg, `<text x="%d" y="%d" text-anchor="middle">publishes per second</text>`+"\n", (left+right)/2, bottom+44)
	fmt.Fprintf(svg, `<text transform="translate(20 %d) rotate(-90)" text-anchor="middle">latency (ms)</text>`+"\n", (top+bottom)/2)
	fmt.Fprintf(svg, `<text x="%d" y="%d">solid: p99, dashed: p50</text>`+"\n", right+16, top+legendRowHeight/2)
}
