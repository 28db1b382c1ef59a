package gateway_test

import (
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestUnavailableKeyIsTransient(t *testing.T) {
	f := newAuthenticatingFixture(t)
	connecting := f.dial()
	connecting.send(newHello(unverifiableToken))
	connecting.expectDisconnection(wire.StatusBusy, "not available")

	refreshing := f.connect(newHello("ann #"))
	refreshing.send(&wire.RefreshToken{Token: unverifiableToken}, f.newPublish(1, "a", 1))
	refreshing.expectResult(wire.StatusAcknowledged, "")
}

// rotatingVerifier returns newKeyErr, unless that is nil, for the tokens with the prefix "new ".
type rotatingVerifier struct {
	*fixture
	newKeyErr error
}

func (v *rotatingVerifier) VerifyToken(token string) (*auth.Identity, error) {
	token, hasNewKey := strings.CutPrefix(token, "new ")
	if hasNewKey && v.newKeyErr != nil {
		return nil, v.newKeyErr
	}
	return v.fixture.VerifyToken(token)
}

// newRotatingFixture fails the tokens of the new key with newKeyErr until delay has passed.
func newRotatingFixture(t *testing.T, newKeyErr error, delay time.Duration) *fixture {
	verifier := &rotatingVerifier{newAuthenticatingFixture(t), newKeyErr}
	verifier.gateway.SetVerifier(verifier)
	verifier.Schedule(delay, func() { verifier.newKeyErr = nil })
	return verifier.fixture
}

func TestRequestsAfterARefreshWaitForTheFetchOfItsKey(t *testing.T) {
	f := newRotatingFixture(t, auth.ErrKeyFetchPending, 500*time.Millisecond)
	c := f.connect(newHello("ann a"))
	c.send(&wire.RefreshToken{Token: "new ann b"}, &wire.Subscribe{ID: 1, Topic: []byte("b")})
	f.RunFor(4 * time.Second)
	c.expectFrame(wire.TypeSubscribed, new(wire.Subscribed))
}

func TestLatestRefreshAppliesAfterAnOutageOfTheKeys(t *testing.T) {
	for _, newKeyErr := range []error{auth.ErrKeysUnavailable, auth.ErrKeyFetchPending} {
		for _, tokens := range [][]string{{"new ann b"}, {"new ann c", "new ann b"}, {"new ann c", "ann b"}} {
			f := newRotatingFixture(t, newKeyErr, 12*time.Second)
			c := f.connect(newHello("ann a"))
			for _, token := range tokens {
				c.send(&wire.RefreshToken{Token: token})
			}
			f.RunFor(14 * time.Second)
			c.send(f.newPublish(1, "b", 1))
			c.expectResult(wire.StatusAcknowledged, "")
		}
	}
}

func TestRefreshToATokenWithoutLimitsEndsThem(t *testing.T) {
	f := newAuthenticatingFixture(t)
	limits := auth.Limits{BytesPerSecond: 10, Connections: 1}
	f.limits = limits
	c := f.connect(newHello("ann #"))
	c.send(f.newPublish(1, "a", 1000))
	c.expectResult(wire.StatusAcknowledged, "")
	f.limits = auth.Limits{}
	c.send(&wire.RefreshToken{Token: "ann #"}, f.newPublish(2, "a", 1))
	c.expectResult(wire.StatusAcknowledged, "")
	f.limits = limits
	f.connect(newHello("ann #"))
}

func TestSubscribeIsNotRefusedFinallyWhileARefreshIsPending(t *testing.T) {
	f := newRotatingFixture(t, auth.ErrKeysUnavailable, time.Second)
	c := f.connect(newHello("ann a"))
	c.send(&wire.RefreshToken{Token: "new ann b"}, &wire.Subscribe{ID: 1, Topic: []byte("b")})
	c.expectSubscribeFailure(wire.StatusBusy, "not available yet")
	f.RunFor(3 * time.Second)
	c.send(&wire.Subscribe{ID: 2, Topic: []byte("a")})
	c.expectSubscribeFailure(wire.StatusForbidden, "")
}

func TestSaveThatNeedsAPendingTokenIsNotRefused(t *testing.T) {
	f := newRotatingFixture(t, auth.ErrKeysUnavailable, time.Minute)
	c := f.connect(newHello("ann a"))
	for _, expected := range []wire.Status{wire.StatusForbidden, wire.StatusBusy} {
		var result wire.CheckpointResult
		c.send(&wire.SaveCheckpoint{Request: 1, Filter: []byte("b/#"), Checkpoint: []byte("name"), Cursors: wire.DeletionCursors})
		if c.expectFrame(wire.TypeCheckpointResult, &result); result.Status != expected {
			t.Errorf("the save has status %v, expected %v", result.Status, expected)
		}
		c.send(&wire.RefreshToken{Token: "new ann #"})
	}
}

func TestSlowFetchDelaysOnlyWhatNeedsTheNewToken(t *testing.T) {
	f := newRotatingFixture(t, auth.ErrKeyFetchPending, 3*time.Second)
	connecting, c := f.dial(), f.connect(newHello("ann a"))
	connecting.send(newHello("new bob b"))
	c.send(&wire.RefreshToken{Token: "new ann #"}, f.newPublish(1, "a", 1))
	c.expectResult(wire.StatusAcknowledged, "")
	c.send(f.newPublish(2, "b", 1))
	c.expectResult(wire.StatusBusy, "not available yet")
	f.RunFor(4 * time.Second)
	c.send(f.newPublish(2, "b", 1))
	c.expectResult(wire.StatusAcknowledged, "")
	connecting.expectFrame(wire.TypeWelcome, new(wire.Welcome))
}
