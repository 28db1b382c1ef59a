package gateway

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/base/fairshare"
	"github.com/hivelane/hivelane/internal/base/fifo"
)

const (
	// maxDisconnectionCount limits each list of a disconnectionLog. On overflow the oldest entry is dropped.
	maxDisconnectionCount = 512
	maxCauseBytes         = 256
	// minServiceDeliveryRate tells a service, whose timeout is a problem, from a phone that has lost its network.
	minServiceDeliveryRate = 50
)

// Disconnection describes a connection that has ended or was refused.
type Disconnection struct {
	Time    time.Time `json:"time"`
	Gateway string    `json:"gateway"`
	// Subject is only the token's claim if Cause is the refusal of that token.
	Subject  string `json:"subject"`
	Name     string `json:"name"`
	Address  string `json:"address"`
	Protocol string `json:"protocol"`
	Cause    string `json:"cause"`
}

// disconnectionLog has two lists, so that the many clients that just leave displace no error.
type disconnectionLog struct {
	byGateway, byClient fifo.Queue[Disconnection]
	// refusedTokens limits the log entries, and silentServices has the problems.
	refusedTokens, silentServices fairshare.Refusals
}

func (c *Client) recordDisconnection(list *fifo.Queue[Disconnection], cause string) {
	if list.Len() == maxDisconnectionCount {
		list.Pop()
	}
	if len(cause) > maxCauseBytes {
		cause = strings.Clone(cause[:maxCauseBytes])
	}
	list.Push(Disconnection{
		Time: time.UnixMicro(c.gateway.Clock.UnixMicro).UTC(), Gateway: c.gateway.Self.Name, Subject: c.claimedSubject,
		Name: c.name, Address: c.Conn.GetRemoteAddress(), Protocol: c.protocol.GetProtocolName(), Cause: cause,
	})
}

// hasLabel reports whether text is the connection's subject, name or address, or its label in a problem.
func (d *Disconnection) hasLabel(text string) bool {
	return text == d.Subject || text == d.Name || text == d.Address || text == joinLabel(d.Name, d.Subject, d.Address)
}

func joinLabel(name, subject, address string) string {
	return strings.Join(strings.Fields(name+" "+subject+" "+address), " ")
}

// ListDisconnections returns the recent ones that have the label subject, or all if that is empty, in no order.
func (g *Gateway) ListDisconnections(subject string) (selected []Disconnection) {
	for _, list := range []*fifo.Queue[Disconnection]{&g.disconnections.byGateway, &g.disconnections.byClient} {
		for index := range list.Len() {
			if entry := list.GetPointer(index); subject == "" || entry.hasLabel(subject) {
				selected = append(selected, *entry)
			}
		}
	}
	return selected
}

// reportRefusedToken counts a failed authentication, and logs those of a few subjects per minute.
func (c *Client) reportRefusedToken(err error) {
	g := c.gateway
	if claimsError, found := errors.AsType[*auth.ClaimsError](err); found && c.identity == nil {
		c.claimedSubject = truncateName(claimsError.Subject)
	}
	if errors.Is(err, auth.ErrTokenExpired) {
		g.statistics.ExpiredTokenCount++
	} else {
		g.statistics.InvalidTokenCount++
	}
	key := fairshare.NewPrincipal([]byte(c.claimedSubject), 0).Key
	g.disconnections.refusedTokens.Record(g.Clock.Now, key, "", func() string {
		g.Logger.Warn("token refused", "claimed_subject", c.claimedSubject, "name", c.name, "address", c.Conn.GetRemoteAddress(),
			"error", fmt.Sprintf("%.*s", maxCauseBytes, err))
		return ""
	})
}

// reportTimeout makes it a problem that a connection with many deliveries has been silent for its idle timeout.
func (c *Client) reportTimeout() {
	g := c.gateway
	if float64(c.deliveryCount) < minServiceDeliveryRate*(g.Clock.Now-c.connectedAt).Seconds() {
		return
	}
	g.disconnections.silentServices.Record(g.Clock.Now, c.getPrincipal().Key, "", func() string {
		subscriber := fmt.Sprintf("subscriber %q", c.formatLabel())
		if subscriptions := c.listSubscriptions("", 1); len(subscriptions) > 0 {
			subscriber += fmt.Sprintf(" of %q", subscriptions[0].Filter)
		}
		return subscriber + " stopped responding and was disconnected; see `hivelane clients --closed`"
	})
}
