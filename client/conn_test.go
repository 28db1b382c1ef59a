package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/wire"
)

// All times in this file are those of testing/synctest, so they are exact.

func mustSubscribe(t testing.TB, conn *client.Conn, topic string, options ...client.SubscribeOption) *client.Subscription {
	t.Helper()
	subscription, err := conn.Subscribe(t.Context(), topic, options...)
	if err != nil {
		t.Fatal(err)
	}
	return subscription
}

// publishNumbers publishes the numbers from first to last, and waits for their acknowledgments.
func publishNumbers(t *testing.T, conn *client.Conn, first, last int) {
	t.Helper()
	for number := first; number <= last; number++ {
		if err := conn.PublishAsync(t.Context(), "a", []byte(strconv.Itoa(number)), nil); err != nil {
			t.Fatal(err)
		}
	}
	if err := conn.Flush(t.Context()); err != nil {
		t.Fatal(err)
	}
}

func expectNumbers(t *testing.T, subscription *client.Subscription, last int) {
	t.Helper()
	expected := 1
	for message, err := range subscription.ReceiveMessages(t.Context()) {
		if err != nil || string(message.Payload) != strconv.Itoa(expected) || message.Position.Sequence != uint64(expected) {
			t.Fatalf("received %q at %v with error %v, expected message %d", message.Payload, message.Position, err, expected)
		}
		if expected++; expected > last {
			return
		}
	}
	t.Fatalf("the subscription ended before message %d", expected)
}

func TestFailoverPause(t *testing.T) {
	pause := func(server *mockServer) { server.isPaused = true }
	for _, test := range []struct {
		name            string
		fault           func(*mockServer)
		hasPausedBackup bool
		limit           time.Duration
	}{
		{"killed", (*mockServer).kill, false, 0},
		{"killed and another paused", (*mockServer).kill, true, 50 * time.Millisecond},
		{"paused", pause, false, 1500 * time.Millisecond},
		{"paused and another paused", pause, true, 1550 * time.Millisecond},
		{"asked to move", func(server *mockServer) {
			for session := range server.sessions {
				session.output <- wire.AppendEmptyFrame(nil, wire.TypeGoAway)
			}
			server.isPaused = true
		}, false, 0},
	} {
		// The order of the servers is random, so each case is repeated.
		for range 10 {
			synctest.Test(t, func(t *testing.T) {
				cluster := newMockCluster("a:1", "b:1", "c:1")
				conn := cluster.connect(t)
				subscription := mustSubscribe(t, conn, "a")
				publishNumbers(t, conn, 1, 10)
				cluster.update(func() {
					active := cluster.listActiveServers()[0]
					for _, other := range cluster.servers {
						if other != active {
							other.isPaused = test.hasPausedBackup
							break
						}
					}
					test.fault(active)
				})
				faultAt := time.Now()
				publishNumbers(t, conn, 11, 20)
				expectNumbers(t, subscription, 20)
				if elapsed := time.Since(faultAt); elapsed > test.limit {
					t.Errorf("%s: the pause is %v, expected at most %v", test.name, elapsed, test.limit)
				}
			})
		}
	}
}

func TestBlockedHandlerKeepsItsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newMockCluster("a:1", "b:1")
		conn, release := cluster.connect(t), make(chan struct{})
		mustSubscribe(t, conn, "a", client.WithHandler(func(client.Message, error) { <-release }))
		if _, err := conn.Publish(t.Context(), "a", nil); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute)
		close(release)
		time.Sleep(time.Minute)
		cluster.update(func() {
			if len(cluster.tokens) != 1 {
				t.Errorf("the client connected %d times, expected once", len(cluster.tokens))
			}
		})
	})
}

func TestSlowReceiverPausesOnlyItself(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newMockCluster("a:1")
		conn := cluster.connect(t)
		slow, fast := mustSubscribe(t, conn, "a", client.WithReceiveBuffer(10_000)), mustSubscribe(t, conn, "a")
		publishNumbers(t, conn, 1, 500)
		expectNumbers(t, fast, 500)
		expectNumbers(t, slow, 500)
		cluster.update(func() {
			if cluster.subscribeCount <= 2 {
				t.Errorf("%d subscribes, expected the slow subscription to have resumed from its cursor", cluster.subscribeCount)
			}
		})
	})
}

func TestJumpIsRepairedAndGapIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newMockCluster("a:1")
		conn, after := cluster.connect(t), client.Position{Epoch: mockEpoch - 1, Sequence: 4}
		subscription := mustSubscribe(t, conn, "a", client.WithResumeAfter(after))
		for _, err := range subscription.ReceiveMessages(t.Context()) {
			expected := client.GapError{Topic: "a", Reason: client.GapExpired, After: after, Next: client.Position{Epoch: mockEpoch}}
			if gap, isGap := errors.AsType[*client.GapError](err); !isGap || *gap != expected {
				t.Fatalf("first item has error %v, expected %v", err, &expected)
			}
			break
		}
		cluster.update(func() {
			for session := range cluster.servers["a:1"].sessions {
				session.cursors[1] = 2
			}
		})
		publishNumbers(t, conn, 1, 5)
		expectNumbers(t, subscription, 5)
	})
}

func TestSecondConnectionOnlyForAMissingRole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newMockCluster("in:1", "in:2", "out:1", "out:2")
		for address, server := range cluster.servers {
			if server.roles = wire.RoleEgress; strings.HasPrefix(address, "in") {
				server.roles = wire.RoleIngress
			}
		}
		expectConnections := func(expected int) {
			time.Sleep(time.Minute)
			cluster.update(func() {
				if count := len(cluster.listActiveServers()); count != expected {
					t.Errorf("%d connections, expected %d", count, expected)
				}
			})
		}
		conn := cluster.connect(t)
		expectConnections(1)
		subscription := mustSubscribe(t, conn, "a")
		publishNumbers(t, conn, 1, 3)
		expectNumbers(t, subscription, 3)
		expectConnections(2)
	})
	synctest.Test(t, func(t *testing.T) {
		cluster := newMockCluster("out:1", "out:2")
		cluster.servers["out:1"].roles, cluster.servers["out:2"].roles = wire.RoleEgress, wire.RoleEgress
		_, err := cluster.connect(t).Publish(t.Context(), "a", nil)
		if !errors.Is(err, client.ErrRefused) || !strings.Contains(err.Error(), "ingress role") {
			t.Errorf("error = %v, expected a refusal that names the role", err)
		}
	})
}

func TestRoleMovesToTheOtherOpenConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newMockCluster("in:1", "both:1")
		ingress, gateway := cluster.servers["in:1"], cluster.servers["both:1"]
		ingress.roles, gateway.isDown = wire.RoleIngress, true
		conn := cluster.connect(t)
		cluster.update(func() { gateway.isDown = false })
		subscription := mustSubscribe(t, conn, "a")
		cluster.update(ingress.kill)
		publishNumbers(t, conn, 1, 3)
		expectNumbers(t, subscription, 3)
	})
}

func TestPublishOutcomes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newMockCluster("a:1")
		conn := cluster.connect(t)
		var err error
		expectFailure := func(ctx context.Context, topic string, payload []byte, outcome, cause error) {
			t.Helper()
			_, err = conn.Publish(ctx, topic, payload)
			if !errors.Is(err, outcome) || cause != nil && !errors.Is(err, cause) || errors.Is(err, client.ErrRefused) == errors.Is(err, client.ErrUnknown) {
				t.Errorf("error = %v, expected %v and %v", err, outcome, cause)
			}
		}
		expectFailure(t.Context(), "a/+", nil, client.ErrRefused, client.ErrInvalidTopic)
		expectFailure(t.Context(), "a", make([]byte, client.MaxPayloadBytes+1), client.ErrRefused, nil)

		cluster.update(func() { cluster.dropsResults = true })
		expectFailure(t.Context(), "a", nil, client.ErrUnknown, client.ErrTimeout)
		unknown := err
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		expectFailure(ctx, "a", nil, client.ErrUnknown, context.DeadlineExceeded)
		expectFailure(ctx, "a", nil, client.ErrRefused, context.DeadlineExceeded)
		cluster.update(func() { cluster.dropsResults = false })
		if position, err := conn.RetryPublish(t.Context(), unknown); err != nil || position.Sequence != 1 {
			t.Errorf("RetryPublish = %v, %v, expected the original sequence 1", position, err)
		}
		time.Sleep(wire.MaxRetryAge)
		if _, err := conn.RetryPublish(t.Context(), unknown); !errors.Is(err, client.ErrUnknown) {
			t.Errorf("late RetryPublish: error = %v, expected ErrUnknown", err)
		}

		cluster.update(func() { cluster.refusal = wire.StatusTopicQuota })
		expectFailure(t.Context(), "a", nil, client.ErrRefused, client.ErrTopicQuota)
		if err := errors.Join(conn.PublishAsync(t.Context(), "a", nil, nil), conn.Flush(t.Context())); !errors.Is(err, client.ErrTopicQuota) {
			t.Errorf("Flush = %v, expected the failure of the publish without a callback", err)
		}
		cluster.update(cluster.servers["a:1"].kill)
		synctest.Wait()
		expectFailure(t.Context(), "a", nil, client.ErrRefused, client.ErrTimeout)
		conn.Close()
		expectFailure(t.Context(), "a", nil, client.ErrRefused, client.ErrClosed)
	})
}

func TestFullBufferBlocksAndCloseResolves(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newMockCluster("a:1")
		conn := cluster.connect(t, client.WithPublishBuffer(1))
		subscription := mustSubscribe(t, conn, "a")
		publishNumbers(t, conn, 1, 20)
		expectNumbers(t, subscription, 20)
		subscription = mustSubscribe(t, conn, "a")
		cluster.update(func() { cluster.servers["a:1"].isPaused = true })
		var outcome error
		if err := conn.PublishAsync(t.Context(), "a", nil, func(_ client.Position, err error) { outcome = err }); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := conn.PublishAsync(ctx, "a", nil, nil); !errors.Is(err, client.ErrRefused) || ctx.Err() == nil {
			t.Errorf("PublishAsync on a full buffer = %v, expected a refusal at the deadline", err)
		}
		if conn.Close(); !errors.Is(outcome, client.ErrUnknown) || !errors.Is(outcome, client.ErrClosed) {
			t.Errorf("outcome after Close = %v, expected ErrUnknown and ErrClosed", outcome)
		}
		var errs []error
		for _, err := range subscription.ReceiveMessages(t.Context()) {
			errs = append(errs, err)
		}
		if len(errs) != 1 || !errors.Is(errs[0], client.ErrClosed) {
			t.Errorf("items after Close = %v, expected only ErrClosed", errs)
		}
	})
}

func TestLargestMessageWithHeaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := newMockCluster("a:1").connect(t)
		subscription, payload := mustSubscribe(t, conn, "a"), bytes.Repeat([]byte("0123456789abcdef"), client.MaxPayloadBytes/16)
		if _, err := conn.Publish(t.Context(), "a", payload, client.WithHeader("x", "1"), client.WithHeader("y", "2")); err != nil {
			t.Fatal(err)
		}
		for message, err := range subscription.ReceiveMessages(t.Context()) {
			if value, _ := message.Headers.Get("y"); err != nil || value != "2" || !bytes.Equal(message.Payload, payload) {
				t.Errorf("received %d bytes with header %q and error %v", len(message.Payload), value, err)
			}
			subscription.Close()
		}
	})
}

func TestConnectFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newMockCluster("a:1", "b:1")
		cluster.servers["a:1"].isDown, cluster.servers["b:1"].helloFailure = true, wire.StatusForbidden
		if _, err := cluster.tryConnect(t); !errors.Is(err, client.ErrForbidden) || !strings.Contains(err.Error(), "a:1: connection refused") {
			t.Errorf("error = %v, expected each server's failure", err)
		}
		for _, option := range []client.Option{client.WithKeepalive(0), client.WithPublishTimeout(time.Hour), client.WithPublishBuffer(-1)} {
			if err := client.ValidateOptions([]string{"a:1"}, option); err == nil {
				t.Error("an invalid option was accepted")
			}
		}
	})
}

func TestConnectTimeoutNamesTheRefusalOfAFullServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newMockCluster("a:1")
		cluster.servers["a:1"].helloFailure = wire.StatusBusy
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := client.Connect(ctx, []string{"a:1"}, client.WithDialer(cluster.dial))
		if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), "a:1: "+wire.StatusBusy.String()) {
			t.Errorf("error = %v, expected the timeout and the server's refusal", err)
		}
	})
}

func TestServerOfAnotherClusterIsSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newMockCluster("a:1", "b:1")
		first, foreign := cluster.servers["a:1"], cluster.servers["b:1"]
		foreign.isDown, foreign.clusterID = true, 2
		conn := cluster.connect(t)
		cluster.update(func() { first.kill(); foreign.isDown = false })
		synctest.Wait()
		if _, err := conn.Publish(t.Context(), "a", nil); !errors.Is(err, client.ErrRefused) {
			t.Errorf("error = %v, expected a refusal", err)
		}
		// A new cluster at the known address is the same deployment, re-created.
		cluster.update(func() { first.isDown, first.clusterID = false, 3 })
		publishNumbers(t, conn, 1, 1)
	})
}

func TestTokenIsRefreshedOnTheOpenConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, callCount := newMockCluster("a:1"), 0
		cluster.connect(t, client.WithTokenSource(func(context.Context) (string, time.Time, error) {
			if callCount++; callCount == 2 {
				return "", time.Time{}, errors.New("the issuer is down")
			}
			return fmt.Sprint("token-", callCount), time.Now().Add(time.Minute), nil
		}))
		time.Sleep(59 * time.Second)
		cluster.update(func() {
			if expected := []string{"token-1", "token-3"}; !slices.Equal(cluster.tokens, expected) {
				t.Errorf("tokens = %v, expected %v", cluster.tokens, expected)
			}
		})
	})
}
