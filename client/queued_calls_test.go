package client_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
	"github.com/hivelane/hivelane/internal/wire"
)

func startCityWithBacklog(t *testing.T, roundCount int) *city {
	c := newCity(t, devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 8}))
	c.publishRounds(roundCount)
	check(t, c.conn.Flush(t.Context()))
	return c
}

func TestSaveDoesNotWaitForTheBacklogOfAHandler(t *testing.T) {
	t.Parallel()
	const roundCount = 100
	c := startCityWithBacklog(t, roundCount)
	saved := make(chan struct{})
	subscription := mustSubscribe(t, c.conn, cityFilter, client.WithCheckpoint("slow"), client.WithReceiveBuffer(64<<10),
		client.WithHandler(func(message client.Message, err error) {
			select {
			case <-time.After(2 * time.Millisecond):
			case <-saved:
			}
			c.handleMessage(message, err)
		}))
	c.waitUntilReceived(1000)
	check(t, subscription.SaveCheckpoint(t.Context()))
	if count := c.countReceived(); count > roundCount*driverCount/2 {
		t.Errorf("the save has returned after %d messages, expected at most half of the backlog", count)
	}
	close(saved)
	c.waitUntilComplete()
}

func TestSaveAfterCloseCoversTheRunningCall(t *testing.T) {
	t.Parallel()
	c := startCityWithBacklog(t, 1)
	started := make(chan struct{})
	delayFirstCall := sync.OnceFunc(func() {
		close(started)
		time.Sleep(300 * time.Millisecond)
	})
	subscription := mustSubscribe(t, c.conn, cityFilter, client.WithCheckpoint("exit"), client.WithHandler(func(message client.Message, err error) {
		delayFirstCall()
		c.handleMessage(message, err)
	}))
	<-started
	subscription.Close()
	check(t, subscription.SaveCheckpoint(t.Context()))
	mustSubscribe(t, c.conn, cityFilter, client.WithCheckpoint("exit"), client.WithHandler(c.handleMessage))
	c.publishRounds(1)
	c.waitUntilComplete()
}

const slowCallDuration = 20 * time.Millisecond

func newMockClusterWithBacklog(messageCount, payloadBytes int) *mockCluster {
	cluster, content := newMockCluster("a:1"), (&wire.Content{Payload: make([]byte, payloadBytes)}).Append(nil)
	for range messageCount {
		cluster.contents = append(cluster.contents, content)
	}
	return cluster
}

// startSlowHandler checks the order of all messages, and publishes an empty result for each one that has a payload.
func startSlowHandler(t *testing.T, conn *client.Conn, done func(client.Position, error)) (callCount *atomic.Uint64) {
	callCount = new(atomic.Uint64)
	mustSubscribe(t, conn, "job", client.WithResumeAfter(client.Position{Epoch: mockEpoch}), client.WithHandler(func(message client.Message, err error) {
		if expected := callCount.Add(1); err != nil || message.Position.Sequence != expected {
			t.Errorf("call %d has position %v and error %v", expected, message.Position, err)
		}
		if len(message.Payload) > 0 {
			time.Sleep(slowCallDuration)
			_ = conn.PublishAsync(t.Context(), "result", nil, done) // It fails only after Close.
		}
	}))
	return callCount
}

func TestHandlerWithABacklogPublishesEveryResult(t *testing.T) {
	// The larger payloads exceed the queue.
	for _, payloadBytes := range []int{7, 32 << 10} {
		synctest.Test(t, func(t *testing.T) {
			const messageCount = 1400
			conn := newMockClusterWithBacklog(messageCount, payloadBytes).connect(t)
			callCount := startSlowHandler(t, conn, nil)
			time.Sleep(time.Minute)
			check(t, conn.Flush(t.Context()))
			if count := callCount.Load(); count != 2*messageCount {
				t.Errorf("payloadBytes=%d: the handler had %d calls, expected %d", payloadBytes, count, 2*messageCount)
			}
		})
	}
}

func TestPublishCallbacksAndCloseDoNotWaitForTheBacklogOfAHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := newMockClusterWithBacklog(5000, 1).connect(t)
		var doneCount atomic.Uint64
		callCount := startSlowHandler(t, conn, func(client.Position, error) { doneCount.Add(1) })
		time.Sleep(5 * time.Second)
		if synctest.Wait(); doneCount.Load()+2 < callCount.Load() {
			t.Errorf("%d publishes have had their callback after %d calls, expected at most 2 fewer", doneCount.Load(), callCount.Load())
		}
		closedAt := time.Now()
		if conn.Close(); time.Since(closedAt) > slowCallDuration {
			t.Errorf("Close took %v, expected at most %v", time.Since(closedAt), slowCallDuration)
		}
	})
}

func TestLateAnswersIdleNoHandler(t *testing.T) {
	const messageCount = 100
	expectCalls := func(t *testing.T, callCount *atomic.Uint64, expected uint64) {
		time.Sleep(messageCount * slowCallDuration)
		if synctest.Wait(); callCount.Load() != expected {
			t.Errorf("the handler had %d calls, expected %d", callCount.Load(), expected)
		}
	}
	t.Run("publish", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			cluster := newMockClusterWithBacklog(messageCount, 1)
			cluster.dropsResults = true
			expectCalls(t, startSlowHandler(t, cluster.connect(t), nil), 2*messageCount)
		})
	})
	t.Run("save", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			cluster, callCount := newMockClusterWithBacklog(messageCount, 1), new(atomic.Uint64)
			mustSubscribe(t, cluster.connect(t), "#",
				client.WithCheckpoint("slow"), client.WithCheckpointInterval(5*slowCallDuration),
				client.WithHandler(func(_ client.Message, err error) {
					check(t, err)
					time.Sleep(slowCallDuration)
					callCount.Add(1)
				}))
			expectCalls(t, callCount, messageCount)
			cluster.update(func() {
				if cluster.saveCount != 1 {
					t.Errorf("saveCount=%d, expected 1 unanswered save", cluster.saveCount)
				}
			})
		})
	})
}

func TestManyHandlersWithLargeMessagesShareTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Each gets one message, so that no pause discards a frame.
		const subscriptionCount = 80
		cluster := newMockClusterWithBacklog(0, 0)
		cluster.dropsResults = true
		conn := cluster.connect(t)
		var callCount atomic.Int32
		for range subscriptionCount {
			mustSubscribe(t, conn, "job", client.WithHandler(func(client.Message, error) {
				callCount.Add(1)
				time.Sleep(time.Second)
			}))
		}
		check(t, conn.PublishAsync(t.Context(), "job", make([]byte, 1<<20), nil))
		time.Sleep(5 * time.Second)
		cluster.update(func() {
			for session := range cluster.servers["a:1"].sessions {
				// Of 80 messages and about 10 pongs, the client has handled 6 messages and queued 32.
				if unreadCount := len(session.output); unreadCount < 44 || unreadCount > 56 {
					t.Errorf("%d frames are unread, expected 44 to 56", unreadCount)
				}
			}
		})
		time.Sleep(2 * time.Minute)
		if count := callCount.Load(); count != subscriptionCount {
			t.Errorf("the handlers had %d calls, expected %d", count, subscriptionCount)
		}
	})
}

func TestBurstThatFitsIntoASocketPausesNoHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messageCount = 30_000
		cluster := newMockClusterWithBacklog(messageCount, 1)
		conn := cluster.connect(t)
		var callCount atomic.Int32
		mustSubscribe(t, conn, "job", client.WithResumeAfter(client.Position{Epoch: mockEpoch}), client.WithHandler(func(client.Message, error) {
			if callCount.Add(1) == 1 {
				check(t, conn.PublishAsync(t.Context(), "result", nil, nil))
			}
			time.Sleep(time.Millisecond)
		}))
		time.Sleep(time.Minute)
		check(t, conn.Flush(t.Context()))
		cluster.update(func() {
			if cluster.subscribeCount != 1 || callCount.Load() != messageCount+1 {
				t.Errorf("%d subscribes gave %d calls, expected 1 and %d", cluster.subscribeCount, callCount.Load(), messageCount+1)
			}
		})
	})
}

func TestQueuedBacklogDelaysNoOtherSubscription(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := newMockClusterWithBacklog(5000, 1).connect(t)
		startSlowHandler(t, conn, nil)
		time.Sleep(5 * time.Second)
		startedAt, receivedCount := time.Now(), 0
		for _, err := range mustSubscribe(t, conn, "job", client.WithResumeAfter(client.Position{Epoch: mockEpoch})).ReceiveMessages(t.Context()) {
			check(t, err)
			if receivedCount++; receivedCount == 1000 {
				break
			}
		}
		if elapsed := time.Since(startedAt); elapsed > 2*slowCallDuration {
			t.Errorf("%d messages took %v, expected at most %v", receivedCount, elapsed, 2*slowCallDuration)
		}
	})
}

func TestFastHandlerKeepsItsPaceBesideASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messageCount = 5000
		conn := newMockClusterWithBacklog(messageCount, 1).connect(t)
		startSlowHandler(t, conn, nil)
		time.Sleep(5 * time.Second)
		var callCount atomic.Int32
		mustSubscribe(t, conn, "job", client.WithResumeAfter(client.Position{Epoch: mockEpoch}), client.WithHandler(func(client.Message, error) { callCount.Add(1) }))
		if time.Sleep(2 * slowCallDuration); callCount.Load() < messageCount {
			t.Errorf("the fast handler had %d calls, expected at least %d", callCount.Load(), messageCount)
		}
	})
}
