package catalog

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/hivelane/hivelane/internal/catalog/raftstore"
)

// A voter answers after writesPerVote durable writes, which on a slow disk outlast both the call and the election. So a candidate
// repeats the call, and gives its next election twice the time that a vote has taken, its own included.
const (
	writesPerVote   = 3
	maxVoteDuration = writesPerVote * diskTimeout
	// extensionLifetime covers two of the longest elections.
	extensionLifetime = 8 * maxVoteDuration
)

type electionTimeout struct {
	raft  atomic.Pointer[raft.Raft]
	store *raftstore.Store
	// mutex guards resetTimer, and orders the changes of the configuration.
	mutex      sync.Mutex
	resetTimer *time.Timer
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

func (e *electionTimeout) recordVote(duration time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	instance := e.findLeaderlessRaft()
	if instance == nil {
		return
	}
	if duration = max(duration, writesPerVote*e.store.GetWriteDuration()); 2*duration <= instance.ReloadableConfig().ElectionTimeout {
		return
	}
	setTimeout := func(timeout time.Duration) {
		config := instance.ReloadableConfig()
		config.ElectionTimeout = timeout
		_ = instance.ReloadConfig(config) // Every timeout from raftTimeout on is valid.
	}
	setTimeout(2 * min(duration, maxVoteDuration))
	if e.resetTimer != nil {
		e.resetTimer.Stop()
	}
	e.resetTimer = time.AfterFunc(extensionLifetime, func() { setTimeout(raftTimeout) })
}

// RequestVote implements raft.Transport. A voter answers a repetition as it did the first request.
func (t *serialTransport) RequestVote(id raft.ServerID, target raft.ServerAddress, request *raft.RequestVoteRequest, response *raft.RequestVoteResponse) error {
	for startedAt := time.Now(); ; {
		sentAt := time.Now()
		err := t.NetworkTransport.RequestVote(id, target, request, response)
		if err == nil && response.Granted {
			t.electionTimeout.recordVote(time.Since(startedAt))
		}
		hasTimedOut := err != nil && time.Since(sentAt) >= raftCallTimeout
		if !hasTimedOut || time.Since(startedAt) >= maxVoteDuration || t.electionTimeout.findLeaderlessRaft() == nil {
			return err
		}
	}
}
