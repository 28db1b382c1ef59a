package gateway_test

import (
	"testing"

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
