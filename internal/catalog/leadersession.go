package catalog

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// Each broker answers new updates with a report. So in a large cluster, the updates of a series share their messages,
// and the leader gets about as many reports per second as in a small one. maxUpdateDelay is far below pollTimeout.
const (
	updateDelayPerBroker = 500 * time.Microsecond
	maxUpdateDelay       = pollTimeout / 4
)

// leaderSession is the leader's end of a session. It has no queue: its writer sends whatever is new.
type leaderSession struct {
	info       wire.NodeInfo
	isBroker   bool
	sendSignal wakeup.Signal
	cancel     context.CancelFunc
	// answeredPoll is the highest poll number in the broker's reports.
	answeredPoll uint64
	// savedVersion is the latest nodeMessage.SavedVersion. canSave is set if the broker's disk works.
	savedVersion uint64
	canSave      bool
	// banVersion is the latest nodeMessage.BanVersion.
	banVersion uint64
	// settingsError is the result of CheckSettings for the node.
	settingsError error
	// nodeReport is nil until the node has sent one.
	nodeReport *control.NodeReport
	// sentHistory belongs to the writer.
	sentHistory *control.History
}

// serveSession registers a broker, or lists a gateway, and runs the session until it fails.
func (l *leader) serveSession(conn net.Conn, message *request) {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	current := &leaderSession{info: message.Sender.Node, isBroker: message.Sender.Node.Roles.Has(wire.RoleBroker), sendSignal: wakeup.NewSignal(), cancel: cancel}
	current.settingsError = CheckSettings(message.ExplicitSettings, l.node.identity.Cluster)
	var err error
	if current.isBroker {
		err = l.registerBroker(message.Registration)
	} else if err = l.checkGatewayName(message.Registration); err == nil {
		err = l.checkBanVersion(current.info.Name, message.BanVersion)
	}
	if err != nil {
		l.agent.respond(conn, nil, err)
		return
	}
	l.addSession(current)
	defer l.removeSession(current)
	if !l.agent.respond(conn, l.term, nil) {
		return
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	stream := newMessageStream(conn, current.isBroker)
	l.agent.goroutines.Go(func() {
		defer cancel()
		l.sendUpdates(ctx, current, stream, message.StateVersion, message.BanVersion)
	})
	var report assignment.Report
	for {
		var received nodeMessage
		if stream.receive(&received) != nil || message.Sender.MaxVersion < l.agent.GetFinalizedVersion() {
			return
		}
		l.mutex.Lock()
		current.nodeReport, current.banVersion = cmp.Or(received.NodeReport, current.nodeReport), received.BanVersion
		l.mutex.Unlock()
		if received.History != nil {
			l.inheritHistory(received.History)
		}
		report = mergeReport(report, &received)
		report.Node = current.info.ID
		if current.isBroker && !l.handleReport(current, report, &received, message.Sender.MaxVersion) {
			return
		}
		current.sendSignal.Notify()
	}
}

// checkGatewayName refuses a starting gateway whose name a running node has. A gateway that has had a
// session is never refused, so that a mistake elsewhere cannot stop one that serves clients.
func (l *leader) checkGatewayName(registration control.Registration) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, other := range l.sessions {
		if registration.WasRegistered || other.info.Name != registration.Info.Name || other.info.ID == registration.Info.ID {
			continue
		}
		// The session of a process that died silently ends within this time.
		if registration.RetryDuration > gatewayHeartbeatInterval+control.SilenceTimeout+control.ReportInterval {
			return fmt.Errorf("the name %q is in use by a running node at %s; give each node its own --name", other.info.Name, other.info.Address)
		}
		return fmt.Errorf("node %q at %s may still be running: %w", other.info.Name, other.info.Address, control.ErrRetry)
	}
	return nil
}

func (l *leader) registerBroker(registration control.Registration) error {
	if err := l.refuseRollbackWitness(&registration); err != nil {
		return err
	}
	info := registration.Info
	// A broker on record must not wait behind a slow commit, during which it would count as silent.
	broker, _ := l.node.fsm.getState().FindBroker(info.Name)
	if broker.Info.ID == info.ID && !broker.Lost && broker.Incarnation == registration.GetIncarnation() {
		return nil
	}
	// A broker that its peers cannot dial would receive replicas that never catch up.
	message := request{Kind: kindDescribe, DirectoryVersion: math.MaxUint64, onRefusal: bypassAdmission}
	reached, err := l.agent.call(l.ctx, requestTimeout, info.Address, message, nil)
	if err == nil && reached.Node.ID != info.ID {
		err = fmt.Errorf("node %q answered", reached.Node.Name)
	}
	if err != nil {
		return fmt.Errorf("the catalog leader cannot reach broker %q at its --advertise address %s (%s): %w", info.Name, info.Address, err.Error(), control.ErrRetry)
	}
	l.mutex.Lock()
	l.waitingRegistrations = append(l.waitingRegistrations, registration)
	l.mutex.Unlock()
	_, err = l.commit(func(now time.Duration, state *control.State) (*control.Change, error) {
		change, err := l.controller.Register(now, state, registration)
		if change != nil {
			l.controller.AddNewBrokers(now, state, change, l.waitingRegistrations)
		}
		l.waitingRegistrations = slices.DeleteFunc(l.waitingRegistrations, func(other control.Registration) bool {
			return other.Info.ID == info.ID
		})
		return change, err
	})
	return err
}

func (l *leader) addSession(current *leaderSession) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if previous := l.sessions[current.info.ID]; previous != nil {
		previous.cancel()
	}
	l.sessions[current.info.ID] = current
	if current.isBroker {
		l.history.RemoveGateway(current.info.Name)
	} else {
		l.history.SetGateway(control.GatewayRecord{Info: current.info})
	}
	current.sendSignal.Notify()
}

func (l *leader) removeSession(current *leaderSession) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sessions[current.info.ID] == current {
		delete(l.sessions, current.info.ID)
		if !current.isBroker {
			l.recordGatewayExit(current)
		}
		l.controller.HandleDisconnect(current.info.ID)
		l.pollSignal.Notify()
	}
}

// handleReport returns false if the session or its broker has been replaced, or declared lost.
func (l *leader) handleReport(current *leaderSession, report assignment.Report, message *nodeMessage, peerVersion int) bool {
	broker, _ := l.node.fsm.getState().FindBroker(current.info.Name)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sessions[current.info.ID] != current || broker.Info.ID != current.info.ID || broker.Lost {
		return false
	}
	if l.controller.HandleReport(l.agent.getNow(), report) {
		l.planSignal.Notify()
	}
	l.controller.HandleVoterDigest(current.info.ID, message.VoterDigest)
	current.savedVersion, current.canSave = message.SavedVersion, report.DiskError == ""
	if message.PollNumber > current.answeredPoll {
		current.answeredPoll = message.PollNumber
		l.pollSignal.Notify()
	}
	return true
}

func (l *leader) sendUpdates(ctx context.Context, current *leaderSession, stream *messageStream, version uint64, banVersion *uint64) {
	var policyVersion uint64
	for {
		select {
		case <-current.sendSignal:
		case <-ctx.Done():
			return
		}
		var message leaderMessage
		if current.isBroker {
			l.mutex.Lock()
			message.PollNumber, message.ProjectedMemoryBytes = l.pollNumber, l.projectedMemoryBytes[current.info.Name]
			l.mutex.Unlock()
			message.History = l.selectHistory(current)
			var err error
			if message.Updates, version, err = l.node.fsm.getUpdatesAfter(version); err != nil {
				return
			}
		} else if bans := l.node.fsm.getState().Bans; banVersion != nil && bans.Version != *banVersion {
			message.Bans, banVersion = &bans, &bans.Version
		}
		if policy := l.node.fsm.getState().RetentionPolicy; !current.isBroker && policy.Version > policyVersion {
			message.RetentionPolicy, policyVersion = &policy, policy.Version
		}
		if stream.send(&message) != nil {
			return
		}
		if len(message.Updates) > 0 {
			wakeup.Wait(ctx, min(time.Duration(len(l.node.fsm.getState().Brokers))*updateDelayPerBroker, maxUpdateDelay), nil)
		}
	}
}

func (l *leader) notifySessions() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, current := range l.sessions {
		if current.isBroker {
			current.sendSignal.Notify()
		}
	}
}
