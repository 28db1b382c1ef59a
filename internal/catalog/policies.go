package catalog

import (
	"context"
	"net"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// A gateway can have newer bans and retention rules than every surviving broker, and answers no request. So while the
// catalog has no leader, it offers them to the brokers that it finds, which keep them for a rebuild.

const (
	// kindOffer is followed, after its response, by a frame with the sender's policies. They can exceed maxRequestBytes.
	kindOffer requestKind = "offer"
	// offerDelay is how long one broker must have run before a rebuild, so that the gateways have found it.
	offerDelay = 4 * time.Second
	// offerProbeCount limits the brokers that a gateway asks after a sample without a running one.
	offerProbeCount = 16
)

// policies are the operator's settings in the catalog. Each has the version of the state in which it last changed.
type policies struct {
	Bans      control.BanList      `json:"bans"`
	Retention wire.RetentionPolicy `json:"retention"`
}

// policyVersions describes policies without their content.
type policyVersions struct {
	Bans      uint64 `json:"bans"`
	Retention uint64 `json:"retention"`
}

func getStatePolicies(state *control.State) policies {
	return policies{Bans: state.Bans, Retention: state.RetentionPolicy}
}

func (p *policies) adoptNewer(other policies) {
	if other.Bans.Version > p.Bans.Version {
		p.Bans = other.Bans
	}
	if other.Retention.Version > p.Retention.Version {
		p.Retention = other.Retention
	}
}

// getNewestPolicies includes those that were offered. The caller holds mutex.
func (a *Agent) getNewestPolicies() policies {
	newest := policies{Bans: a.bans}
	if retention := a.retentionPolicy.Load(); retention != nil {
		newest.Retention = *retention
	} else if a.savedState != nil {
		newest.Retention = a.savedState.RetentionPolicy
	}
	newest.adoptNewer(a.offeredPolicies)
	return newest
}

// offerPolicies sends a gateway's policies to each broker of replies that has older ones.
func (a *Agent) offerPolicies(replies []reply[description]) {
	a.mutex.Lock()
	own := a.getNewestPolicies()
	a.mutex.Unlock()
	for _, result := range replies {
		known := result.body.PolicyVersions
		if known == nil || known.Bans >= own.Bans.Version && known.Retention >= own.Retention.Version {
			continue
		}
		if err := a.sendOffer(result.sender.Node.Address, own); err != nil {
			a.logger.Debug("cannot offer the bans and retention rules", "address", result.address, "error", err)
		}
	}
}

func (a *Agent) sendOffer(address string, offered policies) error {
	ctx, cancel := context.WithTimeout(a.ctx, requestTimeout)
	defer cancel()
	conn, _, err := a.openConnection(ctx, a.config.DialRPC, address, request{Kind: kindOffer}, nil)
	if err != nil {
		return err
	}
	defer conn.Close()
	if err := conn.SetDeadline(time.Now().Add(frameTimeout)); err != nil {
		return err
	}
	return writeFrame(conn, offered)
}

// serveOffer ignores a failed connection, after which the gateway repeats its offer.
func (a *Agent) serveOffer(conn net.Conn) {
	var offered policies
	if !a.respond(conn, nil, nil) || conn.SetDeadline(time.Now().Add(frameTimeout)) != nil || readFrame(conn, maxMessageBytes, &offered) != nil {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.offeredPolicies.adoptNewer(offered)
}
