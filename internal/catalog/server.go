package catalog

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"time"

	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/driver/admission"
)

const (
	// frameTimeout limits the reading of a request and the writing of a response.
	frameTimeout = 5 * time.Second
	// acceptRetryDelay follows an Accept error, such as the exhaustion of file descriptors.
	acceptRetryDelay = 100 * time.Millisecond
)

// acceptConnections reads each connection's request and passes it to serve. The connection is closed
// when serve returns or the agent stops.
func (a *Agent) acceptConnections(listener net.Listener, serve func(net.Conn, *request)) {
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) || err != nil && !wakeup.Wait(a.ctx, acceptRetryDelay, nil) {
			return
		} else if err != nil {
			continue
		}
		a.goroutines.Go(func() {
			defer conn.Close()
			defer context.AfterFunc(a.ctx, func() { conn.Close() })()
			var message request
			reader := admission.TimeSlicedReader{Reader: conn}
			if conn.SetDeadline(time.Now().Add(frameTimeout)) != nil || readFrame(reader, maxRequestBytes, &message) != nil {
				return
			}
			// Reading waits in the same queue for the time slice as responding, so the slots bound both. They must
			// not be held while a request waits for a commit or for another broker.
			if admitted, hasSlot := conn.(admission.Conn); hasSlot {
				admitted.ReleaseSlot()
			}
			a.recordCaller(&message)
			if err := a.checkRequest(&message); err != nil {
				a.respond(conn, nil, err)
				return
			}
			serve(conn, &message)
		})
	}
}

func (a *Agent) checkRequest(message *request) error {
	if err := a.observePeer(message.Sender, false); err != nil || message.Kind == kindDescribe {
		return err
	}
	// Any request spreads a rebuild's epoch, so this broker can have it before the rebuild's own request
	// arrives here or passes through.
	own := a.getIdentity()
	isEpochAccepted := message.Sender.Epoch == own.Epoch || message.Kind == kindRelay || message.PromisedEpoch != 0 && message.PromisedEpoch == own.Epoch
	if own.Cluster.ID == 0 || message.Sender.ClusterID == 0 || !isEpochAccepted {
		return fmt.Errorf("%q and %q are not yet in the same cluster and catalog epoch: %w", message.Sender.Node.Name, a.config.Self.Name, errNoLeader)
	}
	return nil
}

// respond writes the response and clears the deadlines. It returns whether the request has succeeded.
func (a *Agent) respond(conn net.Conn, body any, err error) bool {
	admission.WaitForTimeSlice()
	answer := response{Sender: a.buildHeader()}
	if err == nil {
		answer.Body, err = json.Marshal(body)
	}
	if err != nil {
		answer.Error = newRemoteError(err)
	}
	return errors.Join(conn.SetDeadline(time.Now().Add(frameTimeout)), writeFrame(conn, answer), conn.SetDeadline(time.Time{}), err) == nil
}

func (a *Agent) serveRequest(conn net.Conn, message *request) {
	a.recordArrival(message.Sender.Node)
	a.mutex.Lock()
	currentLeader := a.leader
	a.mutex.Unlock()

	var body any
	var err error
	switch kind := message.Kind; {
	case kind == kindDescribe && message.NeedsUpgradeReport:
		answer := a.buildDescription(message)
		body, err = &answer, a.addUpgradeReport(&answer)
	case kind == kindDescribe:
		body = a.buildDescription(message)
	case kind == kindAnnounce:
		a.handleAnnouncement(message.Sender.Node.Address, message.Term)
	case kind == kindStopNotice:
		a.handleStopNotice(message.Sender.Node.ID)
	case kind == kindOffer:
		a.serveOffer(conn)
		return
	case kind == kindRelay:
		a.serveRelay(conn, message.Relay)
		return
	case kind == kindInspect:
		body, err = a.buildInspection(message)
	case kind == kindFallbackQuery:
		body, err = a.answerWithoutLeader(a.ctx, message.Query)
	case kind != kindSession && kind != kindQuery:
		err = fmt.Errorf("broker %q does not support the request kind %q", a.config.Self.Name, kind)
	case currentLeader == nil || currentLeader.epoch != message.Sender.Epoch:
		err = fmt.Errorf("%w: broker %q does not lead it", errNoLeader, a.config.Self.Name)
	case kind == kindQuery:
		body, err = currentLeader.answerQuery(message.Query)
	default:
		currentLeader.serveSession(conn, message)
		return
	}
	a.respond(conn, body, err)
}

// serveRaft admits only connections meant for this data directory. The Raft library does not check
// whom a message is for, and a broker with an empty directory must not vote as its predecessor.
func (a *Agent) serveRaft(conn net.Conn, message *request) {
	if message.Kind == kindDescribe || message.Kind == kindSession {
		a.serveRequest(conn, message) // See bypassAdmission.
		return
	}
	node := a.getRaftNode()
	if node == nil || node.identity.DirectoryID != message.VoterID || node.identity.Epoch != message.Sender.Epoch {
		a.respond(conn, nil, fmt.Errorf("broker %q is not catalog voter %016x: %w", a.config.Self.Name, message.VoterID, control.ErrRetry))
	} else if a.respond(conn, nil, nil) {
		node.streams.serve(conn)
	}
}
