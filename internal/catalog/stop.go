package catalog

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// stopReservationLifetime exceeds a broker's shutdown. It ends the reservation of one that has not exited after all.
const stopReservationLifetime = 30 * time.Second

// stopReservation is the leader's permission for one broker process to stop.
type stopReservation struct {
	node      wire.NodeID
	name      string
	expiresAt time.Time
}

// ReserveStop returns nil if this broker may stop now: that is safe, no other broker's replicas are
// incomplete, and no other broker is about to stop. Otherwise the error gives the reasons.
func (a *Agent) ReserveStop(ctx context.Context) error {
	// A leader of protocol version 2 ignores Node, and answers as it does for `hivelane safe-to-stop`.
	q := query{Operation: operationSafeToStop, Names: []string{a.config.Self.Name}, Node: a.config.Self.ID}
	var verdict control.StopVerdict
	if err := a.queryLeader(ctx, q, &verdict); err != nil {
		return err
	}
	if !verdict.Safe {
		return errors.New(strings.Join(verdict.Reasons, "; "))
	}
	return nil
}

// reserveStop answers ReserveStop. Once the holder of the reservation has exited, the view shows its absence.
func (l *leader) reserveStop(view *control.View, node wire.NodeID, name string) *control.StopVerdict {
	verdict := view.CheckRestart(name)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if holder := l.stopReservation; holder.node != node && view.IsLive(holder.node) && time.Now().Before(holder.expiresAt) {
		verdict.Safe, verdict.Reasons = false, append(verdict.Reasons, fmt.Sprintf("broker %q is stopping", holder.name))
	}
	if verdict.Safe {
		l.stopReservation = stopReservation{node: node, name: name, expiresAt: time.Now().Add(stopReservationLifetime)}
	}
	return verdict
}
