package group_test

import (
	"flag"
	"fmt"
	"os"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

// defaultVersion is the finalized version of a harness that names none.
var defaultVersion = wire.PeerProtocolVersion

// TestMain runs the tests with a coordinator and then with leases, since a worker must see the same from both.
func TestMain(m *testing.M) {
	if code := m.Run(); code != 0 || flag.Lookup("test.fuzz").Value.String() != "" {
		os.Exit(code)
	}
	defaultVersion = wire.MinPeerProtocolVersion
	if code := m.Run(); code != 0 {
		fmt.Println("These failures are with leases, at version", defaultVersion)
		os.Exit(code)
	}
}
