package ingress

import "github.com/hivelane/hivelane/internal/wire"

// CountAcknowledgments returns the number of acknowledged proposals, without the cost of GetStatistics.
func (i *Ingress) CountAcknowledgments() uint64 {
	return i.statistics.ResultCounts[wire.StatusAcknowledged]
}
