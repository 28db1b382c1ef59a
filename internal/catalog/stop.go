package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// stopReservationLifetime exceeds a broker's shutdown. It ends the reservation of one that has not exited after all.
const stopReservationLifetime = 30 * time.Second

// stopReservation is the leader's permission for the named brokers to stop, which the process node has requested.
type stopReservation struct {
	node      wire.NodeID
	names     []string
	expiresAt time.Time
}

// ReserveStop returns nil if this broker may stop now: that is safe, no other broker's replicas are
// incomplete, and no other broker is about to stop. Otherwise the error gives the reasons.
func (a *Agent) ReserveStop(ctx context.Context) error {
	return a.reserveStop(ctx, []string{a.config.Self.Name})
}

// ReserveBrokerStop is ReserveStop on behalf of another broker, which cannot ask by itself.
func (a *Agent) ReserveBrokerStop(ctx context.Context, name string) error {
	return a.reserveStop(ctx, []string{name})
}

// ReserveMachineStop is ReserveStop for all brokers of this broker's machine together.
func (a *Agent) ReserveMachineStop(ctx context.Context) error {
	names := []string{a.config.Self.Name}
	a.mutex.Lock()
	for _, broker := range a.directory.Brokers {
		if broker.Machine == a.config.Self.Machine {
			names = append(names, broker.Name)
		}
	}
	a.mutex.Unlock()
	return a.reserveStop(ctx, names)
}

func (a *Agent) reserveStop(ctx context.Context, names []string) error {
	q := query{Operation: operationSafeToStop, Names: names, Node: a.config.Self.ID}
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
func (l *leader) reserveStop(view *control.View, node wire.NodeID, names []string) *control.StopVerdict {
	verdict := view.CheckRestart(names...)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	holder := l.stopReservation
	isOwn := slices.ContainsFunc(holder.names, func(name string) bool { return slices.Contains(names, name) })
	if !isOwn && view.IsLive(holder.node) && time.Now().Before(holder.expiresAt) {
		verdict.Safe, verdict.Reasons = false, append(verdict.Reasons, fmt.Sprintf("broker %q is stopping", holder.names[0]))
	}
	if verdict.Safe {
		l.stopReservation = stopReservation{node: node, names: names, expiresAt: time.Now().Add(stopReservationLifetime)}
	}
	return verdict
}
