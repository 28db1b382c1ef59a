package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestLateSaveIdlesNoHandlerWhileNothingIsReceived(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const callCount, callDuration = 10, 50 * time.Millisecond
		s := &Subscription{conn: new(Conn), handler: func(Message, error) { time.Sleep(callDuration) }}
		s.queue = newReceiveQueue("#", defaultReceiveBufferBytes, &s.conn.backlogs)
		s.progress, _ = newFilterProgress("#", &subscribeSettings{checkpoint: "slow", partition: wire.AllShards})
		for range callCount {
			s.queue.push(new(delivery))
		}
		defer s.progress.checkpoint.startAwaitingAnswer()()
		startedAt := time.Now()
		if s.runQueuedCalls(); time.Since(startedAt) != callCount*callDuration {
			t.Errorf("the calls took %v, expected %v", time.Since(startedAt), callCount*callDuration)
		}
	})
}
