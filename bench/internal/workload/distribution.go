package workload

import (
	"fmt"
	"math"
)

type distributionKind int

const (
	// kindWeighted also represents a constant, as one value.
	kindWeighted distributionKind = iota
	kindUniform
	kindZipf
)

// Distribution is a number, or a uniform, weighted or zipf distribution.
type Distribution struct {
	kind              distributionKind
	values            []float64 // weighted: the values; uniform: minimum and maximum; zipf: the maximum
	cumulativeWeights []float64
	exponent          float64
}

func newConstant(value float64) Distribution {
	return Distribution{values: []float64{value}, cumulativeWeights: []float64{1}}
}

// parseValue takes a decoded TOML value.
func (d *Distribution) parseValue(data any) error {
	if value, ok := convertNumber(data); ok {
		*d = newConstant(value)
		return nil
	}
	if table, _ := data.(map[string]any); len(table) == 1 {
		if pair, ok := convertPair(table["uniform"]); ok && pair[0] <= pair[1] {
			*d = Distribution{kind: kindUniform, values: pair[:]}
			return nil
		}
		if pair, ok := convertPair(table["zipf"]); ok && pair[1] >= 0 {
			*d = Distribution{kind: kindZipf, values: pair[:1], exponent: pair[1]}
			return nil
		}
		if weighted, ok := convertWeighted(table["weighted"]); ok {
			*d = weighted
			return nil
		}
	}
	return fmt.Errorf("%v is not a number, { uniform = [min, max] } with min <= max, "+
		"{ weighted = [[value, weight], ...] } with a positive total weight, or { zipf = [max, exponent] } with exponent >= 0", data)
}

func convertNumber(data any) (float64, bool) {
	switch value := data.(type) {
	case int64:
		return float64(value), true
	case float64:
		return value, !math.IsNaN(value) && !math.IsInf(value, 0)
	}
	return 0, false
}

func convertPair(data any) ([2]float64, bool) {
	elements, _ := data.([]any)
	if len(elements) != 2 {
		return [2]float64{}, false
	}
	first, isFirstValid := convertNumber(elements[0])
	second, isSecondValid := convertNumber(elements[1])
	return [2]float64{first, second}, isFirstValid && isSecondValid
}

func convertWeighted(data any) (Distribution, bool) {
	elements, _ := data.([]any)
	var distribution Distribution
	totalWeight := 0.0
	for _, element := range elements {
		pair, ok := convertPair(element)
		if !ok || pair[1] < 0 {
			return Distribution{}, false
		}
		totalWeight += pair[1]
		distribution.values = append(distribution.values, pair[0])
		distribution.cumulativeWeights = append(distribution.cumulativeWeights, totalWeight)
	}
	return distribution, totalWeight > 0
}

// DrawReal returns a sample of a uniform or weighted distribution.
func (d *Distribution) DrawReal(random *Random) float64 {
	if d.kind == kindUniform {
		return d.values[0] + random.DrawFraction()*(d.values[1]-d.values[0])
	}
	last := len(d.values) - 1
	weight := random.DrawFraction() * d.cumulativeWeights[last]
	for i, cumulativeWeight := range d.cumulativeWeights {
		if weight < cumulativeWeight {
			return d.values[i]
		}
	}
	return d.values[last]
}

// DrawInteger is DrawReal for bytes and counts: both ends of a uniform range are included.
func (d *Distribution) DrawInteger(random *Random) int {
	if d.kind == kindUniform {
		return int(d.values[0]) + random.DrawIndex(int(d.values[1]-d.values[0])+1)
	}
	return int(d.DrawReal(random))
}

// listRanges returns closed intervals whose union contains every possible sample.
func (d *Distribution) listRanges() [][2]float64 {
	if d.kind == kindUniform {
		return [][2]float64{{d.values[0], d.values[1]}}
	}
	ranges := make([][2]float64, len(d.values))
	for i, value := range d.values {
		ranges[i] = [2]float64{value, value}
	}
	return ranges
}
