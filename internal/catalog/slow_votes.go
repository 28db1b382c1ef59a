package catalog

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/hivelane/hivelane/internal/base/wakeup"
	"github.com/hivelane/hivelane/internal/catalog/raftstore"
)

// A voter answers after writesPerVote durable writes: its vote, and one that is in progress. On a slow disk they
// outlast both the call and the election. So a candidate repeats the call, and extends the election while it or a
// supporter writes. A supporter is a voter that has granted its pre-vote.
const (
	writesPerVote   = 2
	maxVoteDuration = writesPerVote * diskTimeout
	// extensionLifetime outlasts the longest election. A leader uses the same timeout for a transfer of its leadership.
	extensionLifetime = 8 * maxVoteDuration
)

type electionTimeout struct {
	raft  atomic.Pointer[raft.Raft]
	store *raftstore.Store
	// supportedTerms maps a supporter's raft.ServerID to the term of its pre-vote, until its vote fails.
	supportedTerms sync.Map
	// mutex guards resetTimer and preVote, and orders the changes of the configuration.
	mutex      sync.Mutex
	resetTimer *time.Timer
	// preVote is the request of the latest election, which the library shares among the calls.
	preVote *raft.RequestPreVoteRequest
}

// findLeaderlessRaft returns nil unless the Raft instance runs and knows no leader.
func (e *electionTimeout) findLeaderlessRaft() *raft.Raft {
	if instance := e.raft.Load(); instance != nil && instance.State() != raft.Shutdown {
		if _, leader := instance.LeaderWithID(); leader == "" {
			return instance
		}
	}
	return nil
}

// restartElectionTimer does nothing for an unchanged timeout. It shortens the heartbeat timeout by 1 ns, since only that
// makes a running election read the configuration.
func restartElectionTimer(instance *raft.Raft, timeout time.Duration) {
	if config := instance.ReloadableConfig(); config.ElectionTimeout != timeout {
		config.ElectionTimeout = timeout
		config.HeartbeatTimeout--
		_ = instance.ReloadConfig(config) // Every timeout from raftTimeout on is valid.
	}
}

// startElection ends the extension of the previous election.
func (e *electionTimeout) startElection(preVote *raft.RequestPreVoteRequest) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if instance := e.findLeaderlessRaft(); instance != nil && preVote != e.preVote {
		e.preVote = preVote
		restartElectionTimer(instance, raftTimeout)
	}
}

// extendElection restarts the timer, with at least twice the time of the candidate's own vote.
func (e *electionTimeout) extendElection() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if instance := e.findLeaderlessRaft(); instance != nil && instance.State() == raft.Candidate {
		voteDuration := min(writesPerVote*e.store.GetWriteDuration(), maxVoteDuration)
		restartElectionTimer(instance, max(2*voteDuration, instance.ReloadableConfig().ElectionTimeout+1))
		if e.resetTimer != nil {
			e.resetTimer.Stop()
		}
		e.resetTimer = time.AfterFunc(extensionLifetime, func() { restartElectionTimer(instance, raftTimeout) })
	}
}

// isSupporter is false unless term is that of the latest election.
func (e *electionTimeout) isSupporter(id raft.ServerID, term uint64) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	supportedTerm, _ := e.supportedTerms.Load(id)
	return supportedTerm == term && e.preVote != nil && e.preVote.Term == term
}

// RequestPreVote implements raft.WithPreVote.
func (t *serialTransport) RequestPreVote(id raft.ServerID, target raft.ServerAddress, request *raft.RequestPreVoteRequest, response *raft.RequestPreVoteResponse) error {
	t.electionTimeout.startElection(request)
	err := t.NetworkTransport.RequestPreVote(id, target, request, response)
	if err == nil && response.Granted {
		t.electionTimeout.supportedTerms.Store(id, request.Term)
		t.electionTimeout.extendElection()
	}
	return err
}

// RequestVote implements raft.Transport.
func (t *serialTransport) RequestVote(id raft.ServerID, target raft.ServerAddress, request *raft.RequestVoteRequest, response *raft.RequestVoteResponse) error {
	ctx, stopExtension := context.WithTimeout(context.Background(), maxVoteDuration)
	defer stopExtension()
	go func() {
		for wakeup.Wait(ctx, raftTimeout/4, nil) && t.electionTimeout.isSupporter(id, request.Term) {
			t.electionTimeout.extendElection()
		}
	}()
	err := t.repeatVoteRequest(id, target, request, response)
	if err != nil || !response.Granted {
		t.electionTimeout.supportedTerms.CompareAndDelete(id, request.Term)
	}
	return err
}

// repeatVoteRequest relies on a voter answering a repetition as it did the first request.
func (t *serialTransport) repeatVoteRequest(id raft.ServerID, target raft.ServerAddress, request *raft.RequestVoteRequest, response *raft.RequestVoteResponse) error {
	for startedAt := time.Now(); ; {
		sentAt := time.Now()
		err := t.NetworkTransport.RequestVote(id, target, request, response)
		hasTimedOut := err != nil && time.Since(sentAt) >= raftCallTimeout
		if !hasTimedOut || time.Since(startedAt) >= maxVoteDuration || t.electionTimeout.findLeaderlessRaft() == nil {
			return err
		}
	}
}

// filterPreVote returns rpc with a response that refuses a supporter of this candidate's running election. Such a voter
// times out while the candidate still writes, and would start a later term.
func (t *serialTransport) filterPreVote(rpc raft.RPC) raft.RPC {
	request, isPreVote := rpc.Command.(*raft.RequestPreVoteRequest)
	if !isPreVote {
		return rpc
	}
	results := make(chan raft.RPCResponse, 1)
	go func() {
		select {
		case result := <-results:
			response, isResponse := result.Response.(*raft.RequestPreVoteResponse)
			if instance := t.electionTimeout.raft.Load(); isResponse && instance != nil && instance.State() == raft.Candidate &&
				t.electionTimeout.isSupporter(raft.ServerID(request.ID), instance.CurrentTerm()) {
				response.Granted = false
			}
			rpc.RespChan <- result
		case <-t.done:
		}
	}()
	return raft.RPC{Command: request, RespChan: results}
}
