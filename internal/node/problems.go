package node

import (
	"context"
	"fmt"
	"time"

	"github.com/hivelane/hivelane/internal/node/engine"
	"github.com/hivelane/hivelane/internal/peer/health"
)

// problemsTimeout keeps a stuck event loop from hiding the problems that are known without it.
const problemsTimeout = 500 * time.Millisecond

// listOwnProblems describes what only this node knows.
func (n *node) listOwnProblems() []string {
	problems := append(n.listCredentialProblems(), n.listSiblingProblems()...)
	ctx, cancel := context.WithTimeout(context.Background(), problemsTimeout)
	defer cancel()
	var machine string
	var tierProblems []string
	err := n.callEngine(ctx, func(e *engine.Engine) {
		machine = e.Links.GetStatistics().QuarantinedMachine
		if status := e.Health.GetStatus(); status.State == health.Degraded || status.State == health.Isolated {
			tierProblems = append(tierProblems, fmt.Sprintf("the node is %s; check its machine's network and CPU", status))
		}
		if e.Broker != nil {
			tierProblems = append(tierProblems, e.Broker.ListProblems()...)
		}
		if e.Gateway != nil {
			tierProblems = append(tierProblems, e.Gateway.ListProblems()...)
		}
	})
	if err != nil {
		return problems
	}
	problems = append(problems, tierProblems...)
	if machine != "" {
		problems = append(problems, fmt.Sprintf("machine %q answered far more slowly than the others and is quarantined "+
			"until it has been fast for 30 s or more; if several nodes say so, check its network and CPU", machine))
	}
	return problems
}
