package catalog

import (
	"time"

	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// pollTimeout is how long a poll waits for a broker before it counts as unreachable.
	pollTimeout = time.Second
	// pollInterval spaces the polls. All the queries that arrive in between share the next one.
	pollInterval = 50 * time.Millisecond
	// A view costs a report of each broker and a pass over all shards, and every broker that is not ready asks for one
	// at each probe. So in a large cluster, views are viewIntervalPerBroker times its size apart. Otherwise they would
	// take the processor from the planning and the registrations for which those brokers wait.
	viewIntervalPerBroker = 2 * time.Millisecond
	// maxPollCount bounds the polls behind one view.
	maxPollCount = 3
)

// pollResult is a view and the brokers that it counts as unreachable for lack of an answer.
type pollResult struct {
	view         *control.View
	unresponsive []wire.NodeID
}

func (l *leader) buildView(unresponsive []wire.NodeID) *control.View {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.controller.NewView(l.agent.getNow(), l.node.fsm.getState(), unresponsive...)
}

func (l *leader) computeViewInterval() time.Duration {
	return min(max(time.Duration(len(l.node.fsm.getState().Brokers))*viewIntervalPerBroker, pollInterval), pollTimeout)
}

// getRecentView returns a view of the periodic reports, which callers share for computeViewInterval.
func (l *leader) getRecentView() *control.View {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.recentViewAt) > l.computeViewInterval() {
		l.recentView, l.recentViewAt = l.controller.NewView(l.agent.getNow(), l.node.fsm.getState()), time.Now()
	}
	return l.recentView
}

// requestPoll returns a view of reports that the brokers have built after this call.
func (l *leader) requestPoll() (pollResult, error) {
	results := make(chan pollResult, 1)
	select {
	case l.pollRequests <- results:
		if result := <-results; l.ctx.Err() == nil {
			return result, nil
		}
	case <-l.ctx.Done():
	}
	return pollResult{}, errNoLeader
}

func (l *leader) runPolls() {
	for {
		var requests []chan pollResult
		select {
		case results := <-l.pollRequests:
			requests = append(requests, results)
		case <-l.ctx.Done():
			return
		}
		for hasMore := true; hasMore; {
			select {
			case results := <-l.pollRequests:
				requests = append(requests, results)
			default:
				hasMore = false
			}
		}
		result := l.pollUntilConclusive()
		for _, results := range requests {
			results <- result
		}
		wakeup.Wait(l.ctx, l.computeViewInterval(), nil)
	}
}

// pollUntilConclusive polls again while reports disagree, so that a routine change of leaders does not
// show as an outage.
func (l *leader) pollUntilConclusive() (result pollResult) {
	startedAt := time.Now()
	for pollCount := 1; ; pollCount++ {
		earlier := result.view
		result.unresponsive = l.pollBrokers()
		result.view = l.buildView(result.unresponsive)
		if earlier != nil {
			result.view.Include(earlier)
		}
		if pollCount == maxPollCount || time.Since(startedAt) > pollTimeout || !result.view.IsInconclusive() || !wakeup.Wait(l.ctx, pollInterval, nil) {
			return result
		}
	}
}

// pollBrokers makes every broker send a new report, and returns those that did not.
func (l *leader) pollBrokers() []wire.NodeID {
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
		if !isWaiting || time.Now().After(deadline) || !wakeup.Wait(l.ctx, min(pollInterval, time.Until(deadline)), l.pollSignal) {
			return unresponsive
		}
	}
}
