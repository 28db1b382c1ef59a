package client_test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/sdk/clientcore"
	"github.com/hivelane/hivelane/internal/wire"
)

const tokenLifetime = time.Minute

// withFaultySource returns valid tokens, except that fault answers the calls from the second to lastFaultyCall.
func withFaultySource(lastFaultyCall int32, fault client.TokenSource) client.Option {
	var callCount atomic.Int32
	return client.WithTokenSource(func(ctx context.Context) (string, time.Time, error) {
		if call := callCount.Add(1); call > 1 && call <= lastFaultyCall {
			return fault(ctx)
		}
		return "valid", time.Now().Add(tokenLifetime), nil
	})
}

func (m *mockCluster) closeSessions() {
	m.update(func() {
		for _, server := range m.listActiveServers() {
			server.kill()
			server.isDown = false
		}
	})
}

func TestConnectionOutlastsAFaultyTokenSource(t *testing.T) {
	for _, test := range []struct {
		name           string
		lastFaultyCall int32
		fault          func(ctx context.Context, testEnd <-chan struct{}) (string, time.Time, error)
	}{
		{"expired token", 10, func(context.Context, <-chan struct{}) (string, time.Time, error) {
			return expiredToken, time.Now().Add(-time.Second), nil
		}},
		{"expired token with a wrong expiry", 3, func(context.Context, <-chan struct{}) (string, time.Time, error) {
			return expiredToken, time.Now().Add(time.Hour), nil
		}},
		{"error", 10, func(context.Context, <-chan struct{}) (string, time.Time, error) {
			return "", time.Time{}, errors.New("the issuer is down")
		}},
		{"blocks until its context ends", 2, func(ctx context.Context, _ <-chan struct{}) (string, time.Time, error) {
			<-ctx.Done()
			return "", time.Time{}, ctx.Err()
		}},
		{"blocks and ignores its context", 2, func(_ context.Context, testEnd <-chan struct{}) (string, time.Time, error) {
			<-testEnd
			return "", time.Time{}, errors.New("the test has ended")
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				cluster, testEnd := newMockCluster("a:1", "b:1"), make(chan struct{})
				t.Cleanup(func() { close(testEnd) })
				conn := cluster.connect(t, withFaultySource(test.lastFaultyCall, func(ctx context.Context) (string, time.Time, error) {
					return test.fault(ctx, testEnd)
				}))
				subscription := mustSubscribe(t, conn, "a")
				time.Sleep(tokenLifetime)
				cluster.closeSessions()
				publishNumbers(t, conn, 1, 3)
				expectNumbers(t, subscription, 3)
			})
		})
	}
}

func TestSlowRefreshDoesNotDelayAFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newMockCluster("a:1", "b:1")
		conn := cluster.connect(t, withFaultySource(100, func(ctx context.Context) (string, time.Time, error) {
			<-ctx.Done()
			return "", time.Time{}, ctx.Err()
		}))
		time.Sleep(tokenLifetime*2/3 + time.Second)
		cluster.closeSessions()
		expectDuration(t, 0, func() { publishNumbers(t, conn, 1, 1) })
	})
}

func TestTokenIsUsedThoughTheLocalClockIsAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn := newMockCluster("a:1").connect(t, client.WithTokenSource(func(context.Context) (string, time.Time, error) {
			return "valid", time.Now().Add(-time.Hour), nil
		}))
		publishNumbers(t, conn, 1, 1)
	})
}

func TestRefusedTokenIsRenewedAtABoundedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newMockCluster("a:1")
		var callCount atomic.Int32
		cluster.connect(t, client.WithTokenSource(func(context.Context) (string, time.Time, error) {
			callCount.Add(1)
			return "valid", time.Now().Add(time.Hour), nil
		}))
		cluster.update(func() { cluster.servers["a:1"].helloFailure = wire.StatusForbidden })
		cluster.closeSessions()
		time.Sleep(time.Minute)
		if count := callCount.Load(); count < 10 || count > 61 {
			t.Errorf("%d calls in a minute of refusals, expected 10 to 61", count)
		}
	})
}

func TestRefreshKeepsTheSubject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		encodeToken := func(claims string) string {
			return "e30." + base64.RawURLEncoding.EncodeToString([]byte(claims)) + ".c2ln"
		}
		cluster, renewed := newMockCluster("a:1"), encodeToken(`{"sub":"ann","Sub":"bob"}`)
		conn := cluster.connect(t, client.WithToken(encodeToken(`{"sub":"ann"}`)))
		check(t, conn.RefreshToken(renewed))
		if err := conn.RefreshToken(encodeToken(`{"sub":"bob"}`)); !errors.Is(err, client.ErrForbidden) {
			t.Errorf("RefreshToken() = %v for another subject, expected ErrForbidden", err)
		}
		cluster.expectTokenAfterReconnect(t, conn, renewed)
	})
}

func (m *mockCluster) expectTokenAfterReconnect(t *testing.T, conn *client.Conn, expected string) {
	t.Helper()
	m.closeSessions()
	publishNumbers(t, conn, 1, 1)
	m.update(func() {
		if token := m.tokens[len(m.tokens)-1]; token != expected {
			t.Errorf("the reconnect has the token %q, expected %q", token, expected)
		}
	})
}

func TestLateTokenDoesNotReplaceANewerOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newMockCluster("a:1")
		conn := cluster.connect(t, withFaultySource(2, func(context.Context) (string, time.Time, error) {
			expiresAt := time.Now().Add(tokenLifetime)
			time.Sleep(tokenLifetime / 4)
			return "older", expiresAt, nil
		}))
		time.Sleep(tokenLifetime)
		cluster.expectTokenAfterReconnect(t, conn, "valid")
	})
}

func TestRunningSourceCallDoesNotReplaceARefreshedToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newMockCluster("a:1")
		conn := cluster.connect(t, withFaultySource(2, func(context.Context) (string, time.Time, error) {
			time.Sleep(300 * time.Millisecond)
			return "older", time.Now().Add(tokenLifetime), nil
		}))
		time.Sleep(tokenLifetime*2/3 + 100*time.Millisecond)
		check(t, conn.RefreshToken("refreshed"))
		for _, delay := range []time.Duration{300 * time.Millisecond, tokenLifetime / 2} {
			time.Sleep(delay)
			cluster.expectTokenAfterReconnect(t, conn, "refreshed")
		}
		time.Sleep(tokenLifetime / 4)
		cluster.expectTokenAfterReconnect(t, conn, "valid")
	})
}

func TestTokenIsReloadedBeforeEachDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newMockCluster("a:1")
		ctx := clientcore.WithTokenReload(t.Context(), func(_ context.Context, current string) string { return current + "-reloaded" })
		conn, err := client.Connect(ctx, []string{"a:1"}, client.WithDialer(cluster.dial), client.WithToken("first"))
		check(t, err)
		defer conn.Close()
		cluster.expectTokenAfterReconnect(t, conn, "first-reloaded-reloaded")
	})
}

func makeExpiringToken(lifetime time.Duration) string {
	return "header." + base64.RawURLEncoding.EncodeToString(fmt.Appendf(nil, `{"exp":%d}`, time.Now().Add(lifetime).Unix())) + ".signature"
}

func TestReconnectWithARefreshedTokenDoesNotWaitForTheSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newMockCluster("a:1")
		conn := cluster.connect(t, withFaultySource(1000, func(context.Context) (string, time.Time, error) {
			return "", time.Time{}, errors.New("the issuer is down")
		}))
		check(t, conn.RefreshToken(makeExpiringToken(time.Hour)))
		time.Sleep(2 * tokenLifetime)
		cluster.closeSessions()
		_, err := conn.Publish(t.Context(), "trip", nil)
		check(t, err)
	})
}

func TestSourceReplacesARefreshedTokenBeforeItsExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newMockCluster("a:1")
		conn := cluster.connect(t, withFaultySource(0, nil))
		time.Sleep(5 * time.Second)
		check(t, conn.RefreshToken(makeExpiringToken(9*time.Second)))
		time.Sleep(7 * time.Second)
		cluster.update(func() {
			if len(cluster.tokens) != 3 || cluster.tokens[2] != "valid" {
				t.Errorf("tokens = %q, expected the source's as the third and last", cluster.tokens)
			}
		})
	})
}
