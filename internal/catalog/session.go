package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/internal/base/timer"
	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/control"
)

const (
	// The wait between attempts to open a session grows from minRetryDelay to maxRetryDelay. After a
	// session it is at least retryDelayPerBroker times the cluster's size, because every node has lost the
	// same leader. A new leader ends the wait for brokers by announcing itself.
	minRetryDelay       = 20 * time.Millisecond
	maxRetryDelay       = time.Second
	retryDelayPerBroker = 10 * time.Millisecond
	// warningInterval spaces the log records about a missing session.
	warningInterval = 10 * time.Second
	// registrationTimeout covers the queue of registrations in the cold start of a large cluster.
	registrationTimeout = 10 * time.Second

	// A broker reports at once after a new table. If that has changed one of its shards, the next intervals double from
	// minReportInterval: up to busyReportInterval while its replicas keep changing, and otherwise up to
	// control.ReportInterval.
	minReportInterval  = 25 * time.Millisecond
	busyReportInterval = 100 * time.Millisecond
)

// session is a node's connection to the leader.
type session struct {
	leaderAddress string
	relay         string
	term          uint64
	ctx           context.Context
	cancel        context.CancelFunc
	// incarnation is the one that the session has registered.
	incarnation control.Incarnation
	pollNumber  atomic.Uint64
	// isReady records that the leader has found this broker ready during the session.
	isReady atomic.Bool
	// receivedAt is Agent.getNow at the leader's latest message.
	receivedAt atomic.Int64
	// sentReport is the latest Agent.nodeReport that the session has carried.
	sentReport atomic.Pointer[control.NodeReport]
}

// runSessions keeps a session open until the agent stops.
func (a *Agent) runSessions() {
	failureCount, warnedAt := 0, time.Now().Add(control.SilenceTimeout-warningInterval)
	var retryingSince time.Time
	backoff := busyBackoff{limit: a.getMaxBusyDelay()}
	for {
		address, err := a.findLeaderAddress()
		wasOpen := false
		if err == nil {
			wasOpen, err = a.runSession(address, retryingSince)
		}
		if fatal, isFatal := errors.AsType[fatalError](err); isFatal {
			a.fail(fatal.error)
		}
		if a.ctx.Err() != nil {
			return
		}
		if !errors.Is(err, control.ErrRetry) {
			retryingSince = time.Time{}
		} else if retryingSince.IsZero() {
			retryingSince = time.Now()
		}
		a.mutex.Lock()
		a.connectError, a.deferringLeaderAddress = err, ""
		if !wasOpen && errors.Is(err, control.ErrRetry) {
			a.deferringLeaderAddress = address
		}
		var fleetDelay time.Duration
		if wasOpen && a.isBroker {
			// If only the connection has failed, the broker must be back before the repair delay ends.
			a.leaderHint = cmp.Or(a.leaderHint, address)
		} else if a.wasRegistered {
			fleetDelay = time.Duration(len(a.directory.Brokers)) * retryDelayPerBroker
		}
		a.mutex.Unlock()
		if wasOpen {
			a.logger.Info("catalog session closed", "leader_address", address, "error", err)
			failureCount, warnedAt = 0, time.Now().Add(control.SilenceTimeout-warningInterval)
		} else if time.Since(warnedAt) > warningInterval {
			a.logger.Warn("waiting for the catalog", "error", err)
			warnedAt = time.Now()
		}
		delay := timer.ComputeBackoff(max(minRetryDelay, fleetDelay), max(maxRetryDelay, fleetDelay), failureCount, rand.Uint64())
		if !a.isFounding() {
			delay = max(delay, backoff.computeDelay(a.refusalCount.Load(), wasOpen))
		}
		wakeup.Wait(a.ctx, delay, a.connectSignal)
		failureCount++
	}
}

func (a *Agent) findLeaderAddress() (string, error) {
	a.mutex.Lock()
	hint := a.leaderHint
	a.leaderHint = ""
	canUseHint := hint != "" && a.hasEnteredCluster.Load()
	a.mutex.Unlock()
	if canUseHint {
		return hint, nil
	}
	return a.discoverLeader()
}

// handleAnnouncement moves the session to a new leader without waiting for the old one to time out.
func (a *Agent) handleAnnouncement(address string, term uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.session != nil {
		if a.session.term >= term {
			return
		}
		a.session.cancel()
	}
	if a.pendingSession != nil && a.pendingSession.leaderAddress != address {
		a.pendingSession.cancel()
	}
	a.leaderHint = address
	a.connectSignal.Notify()
}

// runSession opens a session and runs it until it fails. retryingSince is the time of the first of the
// consecutive answers ErrRetry before this attempt, if any.
func (a *Agent) runSession(address string, retryingSince time.Time) (wasOpen bool, err error) {
	message := request{Kind: kindSession, ExplicitSettings: a.config.ExplicitSettings}
	current := &session{leaderAddress: address}
	current.ctx, current.cancel = context.WithCancel(a.ctx)
	defer current.cancel()
	a.mutex.Lock()
	message.Registration = a.buildRegistration()
	current.incarnation = message.Registration.GetIncarnation()
	if !retryingSince.IsZero() {
		message.Registration.RetryDuration = time.Since(retryingSince)
	}
	if a.isBroker && a.wasRegistered {
		// It must be back before the repair delay ends, however many gateways wait.
		message.onRefusal = bypassAdmission
	}
	state := a.state
	message.Registration.Revision = cmp.Or(state, a.savedState).GetRevision()
	message.BanVersion = new(a.bans.Version)
	a.pendingSession = current
	a.mutex.Unlock()
	if state != nil {
		message.StateVersion, message.Registration.HasReplicas = state.Version, state.HasMemberOn(a.config.Self.ID)
	}

	conn, term, err := a.dialSession(current, message)
	a.mutex.Lock()
	a.pendingSession = nil
	if err == nil {
		current.term, a.session, a.wasRegistered, a.deferringLeaderAddress = term, current, true, ""
	}
	a.mutex.Unlock()
	if errors.Is(err, errRefused) {
		return false, fatalError{err}
	} else if err != nil {
		return false, err
	}
	a.logger.Debug("catalog session opened", "leader_address", address, "term", term)

	stream := newMessageStream(conn, a.isBroker)
	context.AfterFunc(current.ctx, func() { conn.Close() })
	var history *control.History
	if a.isBroker && a.IsObserver() {
		history = a.history.Load()
	}
	sendResult := make(chan error, 1)
	go func() {
		sendResult <- a.sendReports(current, stream, history)
		current.cancel()
	}()
	err = a.receiveUpdates(current, stream, state)
	current.cancel()
	a.mutex.Lock()
	a.session = nil
	a.mutex.Unlock()
	return true, fmt.Errorf("%w: the session with %s has ended: %w", errNoLeader, address, errors.Join(err, <-sendResult))
}

// buildRegistration describes a broker by what its directory holds, so that the next process there proves it gone even if
// the disk has taken no write. The caller holds mutex.
func (a *Agent) buildRegistration() control.Registration {
	registration := control.Registration{
		Info: a.config.Self, DirectoryID: a.identity.DirectoryID, StartCount: a.identity.StartCount, WasRegistered: a.wasRegistered,
		FormerDirectoryID: a.identity.FormerDirectoryID, IsSaveOff: a.config.IsSaveOff,
	}
	if a.isBroker {
		saved := a.dataDirectory.savedIdentity.Load()
		registration.IsStartUnsaved = saved.StartCount < a.identity.StartCount
		if saved.DirectoryID == a.identity.FormerDirectoryID {
			registration.DirectoryID = saved.DirectoryID
		}
	}
	return registration
}

func (a *Agent) isRegistrationCurrent(current *session) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	registration := a.buildRegistration()
	return registration.GetIncarnation() == current.incarnation
}

// dialSession verifies the route first, since a broken one would hold the request for registrationTimeout.
func (a *Agent) dialSession(current *session, message request) (conn net.Conn, term uint64, err error) {
	current.relay, err = a.searchRoute(current.ctx, current.leaderAddress, sessionRelayCount, 0)
	if err != nil {
		return nil, 0, err
	}
	ctx, cancel := context.WithTimeout(current.ctx, registrationTimeout)
	defer cancel()
	target := relayTarget{Address: current.leaderAddress}
	conn, _, err = a.openWhenAdmitted(ctx, a.config.DialRPC, current.relay, target, message, &term)
	return conn, term, err
}

// receiveUpdates applies the leader's updates to state, which the session started from.
func (a *Agent) receiveUpdates(current *session, stream *messageStream, state *control.State) error {
	var decoder updateDecoder
	for {
		var message leaderMessage
		err := stream.receive(&message)
		if err != nil {
			return err
		}
		if message.Bans != nil {
			a.mutex.Lock()
			a.setBans(message.Bans)
			a.mutex.Unlock()
		}
		current.receivedAt.Store(int64(a.getNow()))
		if message.ProjectedMemoryBytes > 0 {
			a.projectedMemoryBytes.Store(message.ProjectedMemoryBytes)
		}
		if message.RetentionPolicy != nil {
			a.retentionPolicy.Store(message.RetentionPolicy)
		}
		if message.History != nil {
			a.history.Store(message.History)
			a.historySignal.Notify()
		}
		for _, encoded := range message.Updates {
			if state, err = decoder.applyUpdate(state, encoded); err != nil {
				return err
			}
		}
		if len(message.Updates) > 0 {
			if err := a.acceptState(state); err != nil {
				return err
			}
		}
		if current.pollNumber.Swap(message.PollNumber) != message.PollNumber || len(message.Updates) > 0 {
			a.reportSignal.Notify()
		}
	}
}

// sendReports sends heartbeats. A broker's are built on its event loop, so they stop if the loop does.
func (a *Agent) sendReports(current *session, stream *messageStream, history *control.History) error {
	var previous assignment.Report
	// reportedState is at most as new as previous.
	var reportedState *control.State
	for interval := minReportInterval; ; {
		if !a.isRegistrationCurrent(current) {
			return errors.New("the broker has saved its start, and registers again")
		}
		pollNumber, state := current.pollNumber.Load(), a.getState()
		report, err := a.syncBroker(current.ctx)
		if err != nil {
			return fmt.Errorf("build the broker's report: %w", err)
		}
		a.handleUnlinkedBrokers(current, report.UnlinkedBrokers)
		message := diffReports(previous, report)
		message.PollNumber, message.SavedVersion = pollNumber, a.savedVersion.Load()
		message.History, history = history, nil
		message.BanVersion = a.enforcedBanVersion.Load()
		if node := a.getRaftNode(); node != nil {
			message.VoterDigest = control.DigestVoters(node.listVoters())
		}
		nodeReport := a.nodeReport.Load()
		if nodeReport != current.sentReport.Load() {
			message.NodeReport = nodeReport
		}
		if err := stream.send(&message); err != nil {
			return err
		}
		current.sentReport.Store(nodeReport)
		switch {
		case !a.isBroker:
			interval = gatewayHeartbeatInterval
		case report.TableVersion != previous.TableVersion && hasChangedShardOf(a.config.Self.ID, reportedState, a.getState()):
			interval = minReportInterval
		case message.hasReplicaChanges():
			interval = min(2*interval, busyReportInterval)
		default:
			interval = min(2*interval, control.ReportInterval)
		}
		previous, reportedState = report, state
		if !wakeup.Wait(current.ctx, interval, a.reportSignal) {
			return nil
		}
	}
}
