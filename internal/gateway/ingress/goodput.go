package ingress

import "github.com/hivelane/hivelane/internal/wire"

// CountAcknowledgments returns the number of acknowledged proposals and conflicts, without the cost of GetStatistics.
func (i *Ingress) CountAcknowledgments() uint64 {
	return i.statistics.ResultCounts[wire.StatusAcknowledged] + i.statistics.ResultCounts[wire.StatusConditionFailed]
}

// CountExcesses returns a number that grows while the cluster has a queue and the demand is above the usual rate. That
// precedes the first wait of a client by up to half a second.
func (i *Ingress) CountExcesses() uint64 { return i.windows.excessCount }
