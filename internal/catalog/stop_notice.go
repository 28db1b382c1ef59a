package catalog

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/hivelane/hivelane/internal/wire"
)

// A gateway's last report reaches no leader during an election, and a leader can fail before it has shared its
// history. So a stopping gateway also tells a few brokers, whose own reports inform every later leader.

const (
	// kindStopNotice tells a broker that the sender, a gateway, is shutting down.
	kindStopNotice requestKind = "stop_notice"
	// stopNoticeBrokerCount brokers get a notice, so that it survives the failure of two.
	stopNoticeBrokerCount = 3
	// maxStoppedGatewayCount limits the notices that a broker keeps. On overflow the oldest is dropped.
	maxStoppedGatewayCount = 256
)

// SendStopNotices announces a gateway's shutdown to some of brokers, and waits for the answers until ctx ends. On a
// broker it does nothing.
func (a *Agent) SendStopNotices(ctx context.Context, brokers []wire.NodeInfo) {
	if a.isBroker {
		return
	}
	var calls sync.WaitGroup
	for _, index := range rand.Perm(len(brokers))[:min(len(brokers), stopNoticeBrokerCount)] {
		calls.Go(func() {
			address := brokers[index].Address
			if _, err := a.call(ctx, requestTimeout, address, request{Kind: kindStopNotice}, nil); err != nil {
				a.logger.Debug("stop notice failed", "address", address, "error", err)
			}
		})
	}
	calls.Wait()
}

func (a *Agent) handleStopNotice(gatewayID wire.NodeID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.stoppedGateways = append(a.stoppedGateways[max(len(a.stoppedGateways)+1-maxStoppedGatewayCount, 0):], gatewayID)
}

// ListStoppedGateways returns this node's control.NodeReport.StoppedGateways.
func (a *Agent) ListStoppedGateways() []wire.NodeID {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Clone(a.stoppedGateways)
}

// removeStoppedGateways forgets the gateways that have sent a notice and have no session. It runs under l.mutex.
func (l *leader) removeStoppedGateways() {
	absentNames := map[wire.NodeID]string{}
	for _, record := range l.history.Gateways {
		if l.sessions[record.Info.ID] == nil {
			absentNames[record.Info.ID] = record.Info.Name
		}
	}
	for _, current := range l.sessions {
		if current.nodeReport == nil || len(absentNames) == 0 {
			continue
		}
		for _, gatewayID := range current.nodeReport.StoppedGateways {
			if name, isAbsent := absentNames[gatewayID]; isAbsent {
				l.history.RemoveGateway(name)
			}
		}
	}
}
