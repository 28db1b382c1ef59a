package catalog

import (
	"context"
	"net"
	"time"

	"github.com/hivelane/hivelane/internal/assignment"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// pollTimeout is how long a poll waits for a broker before it counts as unreachable.
	pollTimeout = time.Second
	// pollInterval spaces the polls. All the queries that arrive in between share the next one.
	pollInterval = 50 * time.Millisecond
)

// leaderSession is the leader's end of a session. It has no queue: its writer sends whatever is new.
type leaderSession struct {
	info       wire.NodeInfo
	isBroker   bool
	sendSignal signal
	cancel     context.CancelFunc
	// answeredPoll is the highest poll number in the broker's reports.
	answeredPoll uint64
}

// serveSession registers a broker, or lists a gateway, and runs the session until it fails.
func (l *leader) serveSession(conn net.Conn, message *request) {
	ctx, cancel := context.WithCancel(l.ctx)
	defer cancel()
	current := &leaderSession{info: message.Sender.Node, isBroker: message.Registration != nil, sendSignal: newSignal(), cancel: cancel}
	var err error
	if current.isBroker {
		_, err = l.commit(func(now time.Duration, state *control.State) (*control.Change, error) {
			return l.controller.Register(now, state, *message.Registration)
		})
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
		l.sendUpdates(ctx, current, stream, message.StateVersion)
	})
	var report assignment.Report
	for {
		var received nodeMessage
		if stream.receive(&received) != nil {
			return
		}
		report = mergeReport(report, &received)
		report.Node = current.info.ID
		if current.isBroker && !l.handleReport(current, report, &received) {
			return
		}
		current.sendSignal.notify()
	}
}

func (l *leader) addSession(current *leaderSession) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if previous := l.sessions[current.info.ID]; previous != nil {
		previous.cancel()
	}
	l.sessions[current.info.ID] = current
	current.sendSignal.notify()
}

func (l *leader) removeSession(current *leaderSession) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sessions[current.info.ID] == current {
		delete(l.sessions, current.info.ID)
		l.controller.HandleDisconnect(current.info.ID)
		l.pollSignal.notify()
	}
}

// handleReport returns false if the session or its broker has been replaced, or declared lost.
func (l *leader) handleReport(current *leaderSession, report assignment.Report, message *nodeMessage) bool {
	broker, _ := l.node.fsm.getState().FindBroker(current.info.Name)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sessions[current.info.ID] != current || broker.Info.ID != current.info.ID || broker.Lost {
		return false
	}
	if l.controller.HandleReport(l.agent.getNow(), report) {
		l.planSignal.notify()
	}
	l.controller.HandleVoterDigest(current.info.ID, message.VoterDigest)
	if message.PollNumber > current.answeredPoll {
		current.answeredPoll = message.PollNumber
		l.pollSignal.notify()
	}
	return true
}

func (l *leader) sendUpdates(ctx context.Context, current *leaderSession, stream *messageStream, version uint64) {
	for {
		select {
		case <-current.sendSignal:
		case <-ctx.Done():
			return
		}
		var message leaderMessage
		if current.isBroker {
			l.mutex.Lock()
			message.PollNumber = l.pollNumber
			l.mutex.Unlock()
			var err error
			if message.Updates, version, err = l.node.fsm.getUpdatesAfter(version); err != nil {
				return
			}
		}
		if stream.send(&message) != nil {
			return
		}
	}
}

func (l *leader) notifySessions() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, current := range l.sessions {
		if current.isBroker {
			current.sendSignal.notify()
		}
	}
}

// pollBrokers makes every broker send a report built after this call, and returns those that did not.
func (l *leader) pollBrokers() ([]wire.NodeID, error) {
	result := make(chan []wire.NodeID, 1)
	select {
	case l.pollRequests <- result:
		if unresponsive := <-result; l.ctx.Err() == nil {
			return unresponsive, nil
		}
	case <-l.ctx.Done():
	}
	return nil, errNoLeader
}

func (l *leader) runPolls() {
	for {
		var results []chan []wire.NodeID
		select {
		case result := <-l.pollRequests:
			results = append(results, result)
		case <-l.ctx.Done():
			return
		}
		for hasMore := true; hasMore; {
			select {
			case result := <-l.pollRequests:
				results = append(results, result)
			default:
				hasMore = false
			}
		}
		unresponsive := l.runPoll()
		for _, result := range results {
			result <- unresponsive
		}
		sleep(l.ctx, pollInterval, nil)
	}
}

func (l *leader) runPoll() []wire.NodeID {
	l.mutex.Lock()
	l.pollNumber++
	l.mutex.Unlock()
	l.notifySessions()
	deadline := time.Now().Add(pollTimeout)
	for {
		// A new leader also waits for the brokers that have yet to find it.
		isNew := time.Since(l.startedAt) < pollTimeout
		var unresponsive []wire.NodeID
		isWaiting := false
		l.mutex.Lock()
		for _, broker := range l.node.fsm.getState().Brokers {
			if current := l.sessions[broker.Info.ID]; current == nil || current.answeredPoll < l.pollNumber {
				unresponsive = append(unresponsive, broker.Info.ID)
				isWaiting = isWaiting || current != nil || isNew && !broker.Down
			}
		}
		l.mutex.Unlock()
		if !isWaiting || time.Now().After(deadline) || !sleep(l.ctx, min(pollInterval, time.Until(deadline)), l.pollSignal) {
			return unresponsive
		}
	}
}
