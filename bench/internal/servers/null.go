package servers

import (
	"context"
	"slices"

	"github.com/hivelane/hivelane/bench/internal/workload"
)

// startNullServer starts one process on all the cores.
func (c *Cluster) startNullServer(ctx context.Context, plan *workload.Plan, options Options) error {
	n, err := c.newSingleNode("null", plan, options)
	if err != nil {
		return err
	}
	// Its heap grows only with the topics and the send queues.
	n.Command, n.Environment = slices.Concat(options.NullCommand, []string{n.ClientAddress}), []string{"GOGC=1000"}
	return c.startListener(ctx, n)
}
