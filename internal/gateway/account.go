package gateway

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/wire"
)

// account is what one principal holds on this gateway. The connections of a subject share one, and a
// connection without a token has its own. Unlike a broker, a gateway has state for each client anyway, so the
// amounts are exact and need no sketch.
type account struct {
	holdings
	connectionCount int
	// recentCost orders the principals in the fairQueue.
	recentCost decayingCost
	// Until leadEndsAt, the subject's debt may include what computePermittedDebt has allowed.
	leadEndsAt time.Duration
}

// holdings are the amounts that a connection or a principal has taken from each pool of the memoryBudget.
type holdings struct {
	stateBytes, bufferBytes, cursorCount int64
}

func (h *holdings) add(other holdings, sign int64) {
	h.stateBytes += sign * other.stateBytes
	h.bufferBytes += sign * other.bufferBytes
	h.cursorCount += sign * other.cursorCount
}

// joinAccount moves a connection that has just authenticated to the account of its subject.
func (c *Client) joinAccount(subject string) {
	accounts := c.gateway.accounts
	if shared := accounts[subject]; shared != nil {
		shared.add(c.charged, 1)
		shared.connectionCount++
		c.account = shared
	} else {
		accounts[subject] = c.account
	}
}

// leaveAccount leaves a closed connection with an account of its own, until the driver has freed its buffers.
func (c *Client) leaveAccount() {
	if c.account.connectionCount > 1 {
		c.account.add(c.charged, -1)
		c.account.connectionCount--
		c.account = &account{holdings: c.charged, connectionCount: 1}
	} else if c.identity != nil {
		delete(c.gateway.accounts, c.identity.Subject)
	}
}

func (c *Client) getPrincipal() fairshare.Principal {
	return fairshare.NewPrincipal(c.publisher, c.protocol.GetProducerID())
}

// AppendPrincipal appends the encoded principal that the brokers charge. It implements that part of egress.Sink.
func (c *Client) AppendPrincipal(buffer []byte) []byte { return c.getPrincipal().Append(buffer) }

// NoteBrokerAnswer reports a connection that is at a broker's quota, since the broker knows neither its name nor its address.
func (c *Client) NoteBrokerAnswer(status wire.Status) {
	if c.identity == nil && (status == wire.StatusSubjectQuota || status == wire.StatusTopicQuota) {
		c.ReportRefusal("a quota of the brokers", "is refused by a broker")
	}
}

// describePrincipal adds the name and the address to a principal that is a connection.
func (c *Client) describePrincipal() string {
	if c.identity != nil {
		return c.getPrincipal().String()
	}
	return fmt.Sprintf("%s (%q)", c.getPrincipal(), strings.TrimSpace(c.name+" "+c.Conn.GetRemoteAddress()))
}

// ReportRefusal makes a refusal a problem of this node. action continues a sentence about the principal,
// and limit is a constant that identifies it.
func (c *Client) ReportRefusal(limit, action string) {
	g := c.gateway
	g.refusals.Record(g.Clock.Now, c.getPrincipal().Key, limit, func() string {
		principal := c.describePrincipal()
		g.Logger.Warn("a client has reached a limit", "principal", principal, "limit", limit)
		return principal + " " + action
	})
}

// ListProblems describes the refusals and timeouts of the last minute, and a shortage of memory.
func (g *Gateway) ListProblems() []problem.Problem {
	problems := slices.Concat(
		problem.NewList(problem.ClientLimited, g.refusals.List(g.Clock.Now)),
		problem.NewList(problem.SubscriberLagging, g.disconnections.silentServices.List(g.Clock.Now)),
		problem.NewList(problem.Configuration, g.describeOutdatedReaders()),
	)
	if m := &g.memory; !m.state.AdmitsAnyone(0) || !m.buffers.AdmitsAnyone(0) {
		problems = append(problems, problem.New(problem.MemoryHigh,
			"the gateway's clients use most of its --memory-limit; `hivelane clients` lists the largest"))
	}
	return problems
}
