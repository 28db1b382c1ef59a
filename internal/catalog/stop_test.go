package catalog

import (
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

// A supervisor asks while its brokers hang, but they can resume before or after the answer.
func TestStopReservedWithoutAnAgentExcludesOtherStops(t *testing.T) {
	c := startTestCluster(t, 3)
	stopping, other := c.brokers[1], c.brokers[2]
	config := stopping.config
	config.Self = wire.NodeInfo{ID: wire.NodeID(newID()), Name: "supervisor"}
	config.RPCListener, config.RaftListener = nil, nil
	waitUntil(t, func() error { return ReserveStopWithoutAgent(t.Context(), config, []string{stopping.config.Self.Name}) })
	waitUntil(t, func() error {
		err := other.ReserveStop(t.Context())
		if err == nil {
			t.Fatal("ReserveStop of broker-2 succeeded, expected it to wait for broker-1")
		}
		if strings.Contains(err.Error(), `"broker-1" is stopping`) {
			return nil
		}
		return err
	})
	stopping.kill()
	stopping.start()
	waitUntil(t, func() error { return other.ReserveStop(t.Context()) })
}
