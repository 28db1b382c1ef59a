package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/wire"
)

// groupHandler describes the handler of a worker. The zero value takes one message at a time, and never fails.
type groupHandler struct {
	batchSize, concurrency int
	// minHandlingTime is added to each call's random time.
	minHandlingTime time.Duration
	// A failed call asks for a retry if requestsRetry. Otherwise it kills the worker, which restarts after restartDelay.
	restartDelay  time.Duration
	requestsRetry bool
	// hangsOnPoison makes a call with an invalid message never return.
	hangsOnPoison bool
	// failsAtOnce makes a failed call take a millisecond.
	failsAtOnce bool
	// failureProbability is 1 for a broken worker.
	failureProbability float64
	// maxFailureCount, unless it is 0, ends the random failures of a message before it becomes a dead letter.
	maxFailureCount uint16
	// retryDelay is what a retry asks for, or 0 for the backoff.
	retryDelay time.Duration
	// usesMQTT joins by $share, without batches and assignments.
	usesMQTT bool
	// tracksAssignment checks each message against the calls of an assignment handler.
	tracksAssignment bool
}

// groupWorker calls its handler as the SDK's ConsumeBatches does.
type groupWorker struct {
	*client
	groupHandler
	service                    *groupService
	state                      *clientcore.Subscription
	handledCount, runningCount int
	// share replaces core and state if usesMQTT.
	share *shareConnection
	// batchKeys has the messages of the latest call.
	batchKeys      map[topicPosition]bool
	assignedShards map[int]bool

	isConfirmed, isHung, isStopping, isKilled, hasEnded bool
}

func (g *groupService) startWorker(servers ...*node) *groupWorker {
	if g.drawHandler != nil {
		return g.startWorkerWithHandler(g.drawHandler(), servers...)
	}
	return g.startWorkerWithHandler(g.handler, servers...)
}

func (g *groupService) startWorkerWithHandler(handler groupHandler, servers ...*node) *groupWorker {
	s := g.sim
	handler.batchSize, handler.concurrency = cmp.Or(handler.batchSize, 1), cmp.Or(handler.concurrency, 1)
	process := s.world.StartProcess(fmt.Sprintf("worker-%d", s.random.Uint64()))
	w := &groupWorker{client: &client{sim: s, process: process}, groupHandler: handler, service: g}
	if servers == nil {
		servers = s.selectNodes(wire.RoleEgress)
	}
	g.workers = append(g.workers, w)
	if w.usesMQTT {
		w.tracksAssignment = false
		w.dialShare(chooseOne(s.random, servers...))
		return w
	}
	w.sockets.process, w.process.Machine = w.process, w.client
	w.core = clientcore.New(clientcore.Config{
		Servers: listAddresses(servers...), Driver: &w.sockets, HandleEvent: w.handleGroupEvent, Random: rand.New(rand.NewPCG(s.random.Uint64(), 0)),
	})
	var err error
	w.state, err = w.core.JoinGroup(wire.JoinGroup{
		Filter: "job/+", Name: groupName, TimeoutMillis: uint32(g.timeout.Milliseconds()), MaxAttemptCount: wire.DefaultMaxAttemptCount,
	}, w)
	if err != nil {
		s.abortf("join the group: %v", err)
	}
	if w.tracksAssignment {
		w.state.ReportAssignments()
	}
	w.core.GrantCredit(w.state, w.batchSize, w.concurrency)
	w.process.Call(func() {})
	return w
}

func (g *groupService) startConfirmedWorker(servers ...*node) *groupWorker {
	w := g.startWorker(servers...)
	if !g.sim.runUntil(livenessTimeout, func() bool { return w.isConfirmed }) {
		g.sim.abortf("liveness: a join is not confirmed after %s", livenessTimeout)
	}
	return w
}

func (g *groupService) forgetWorker(w *groupWorker) {
	g.workers = slices.DeleteFunc(g.workers, func(other *groupWorker) bool { return other == w })
}

func (w *groupWorker) stop() {
	w.service.forgetWorker(w)
	w.isStopping = true
	if w.usesMQTT {
		w.process.Call(w.share.leave)
		return
	}
	w.process.Call(func() {
		w.core.DrainMember(w.state)
		w.startCalls()
	})
}

func (w *groupWorker) kill() {
	w.service.forgetWorker(w)
	w.isKilled = true
	w.process.Kill()
}

func (w *groupWorker) handleGroupEvent(event clientcore.Event) {
	switch event.Kind {
	case clientcore.EventSubscribed:
		w.isConfirmed = true
	case clientcore.EventSubscriptionEnded:
		if event.Err != nil && (w.isConfirmed || !isOutage(event.Err)) {
			w.sim.failf("liveness: a member has ended: %v", event.Err)
		}
		w.service.forgetWorker(w)
		w.hasEnded = true
	}
	w.sim.world.Schedule(0, func() { w.process.Call(w.startCalls) })
}

func (w *groupWorker) startCalls() {
	if w.isStopping && w.runningCount == 0 {
		w.core.LeaveGroup(w.state, false)
	}
	for !w.isStopping && w.runningCount < w.concurrency {
		batch := new(clientcore.GroupBatch)
		if !w.core.TakeBatch(w.process.Clock.Now, w.state, w.batchSize, batch) {
			w.core.FlushResults(w.state)
			return
		}
		if batch.Assignment != nil {
			w.checkAssignment(batch.Assignment)
			w.core.FinishBatch(w.process.Clock.Now, w.state, batch, wire.GroupAcknowledged, 0)
			continue
		}
		w.startCall(batch.Messages, func(hasFailed bool) {
			outcome, delay := wire.GroupAcknowledged, time.Duration(0)
			if hasFailed {
				outcome, delay = wire.GroupFailed, w.retryDelay
			}
			w.core.FinishBatch(w.process.Clock.Now, w.state, batch, outcome, delay)
			w.startCalls()
		})
	}
}

// startCall calls sendResult when the handler has returned.
func (w *groupWorker) startCall(messages []wire.GroupMessage, sendResult func(hasFailed bool)) {
	s, g := w.sim, w.service
	w.runningCount++
	w.batchKeys = make(map[topicPosition]bool)
	isSpared := func(message wire.GroupMessage) bool {
		return w.maxFailureCount > 0 && message.Attempt > w.maxFailureCount
	}
	mayFail := w.failureProbability > 0 && !slices.ContainsFunc(messages, isSpared)
	hasFailed := g.isDependencyDown || (mayFail && s.random.Float64() < w.failureProbability)
	for index := range messages {
		g.recordStart(w, &messages[index])
		key := getMessageKey(&messages[index])
		hasFailed = hasFailed || g.isPoison(key) || (g.needsFailedService != nil && g.needsFailedService(key))
	}
	isPoison := func(message wire.GroupMessage) bool { return g.isPoison(getMessageKey(&message)) }
	if !w.isHung && (!w.hangsOnPoison || !slices.ContainsFunc(messages, isPoison)) {
		duration := w.minHandlingTime + s.world.DrawDuration(g.maxHandlingTime)
		if hasFailed && w.failsAtOnce {
			duration = time.Millisecond
		}
		s.world.Schedule(duration, func() {
			w.process.Call(func() { w.finishCall(messages, hasFailed, sendResult) })
		})
	}
}

func (w *groupWorker) finishCall(messages []wire.GroupMessage, hasFailed bool, sendResult func(hasFailed bool)) {
	for index := range messages {
		w.service.recordEnd(&messages[index], hasFailed)
		w.service.recordCallEnd(w, &messages[index])
	}
	switch {
	case !hasFailed:
		w.handledCount += len(messages)
	case !w.requestsRetry:
		w.sim.world.Schedule(0, w.crash)
		return
	}
	w.runningCount--
	sendResult(hasFailed)
}

func (w *groupWorker) crash() {
	if slices.Contains(w.service.workers, w) {
		w.sim.world.Schedule(w.restartDelay, func() { w.service.startWorkerWithHandler(w.groupHandler) })
	}
	w.kill()
}
