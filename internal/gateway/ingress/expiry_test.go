package ingress

import (
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestHeldRetainedPublishCarriesItsAge(t *testing.T) {
	const heldDuration, earlierAge, tolerance = time.Second, 3 * time.Second, 50 * time.Millisecond
	for _, test := range []struct {
		name          string
		version       int
		isConditional bool
		expectedAge   time.Duration
	}{
		{name: "finalized", version: wire.Version7, expectedAge: earlierAge + heldDuration},
		{name: "conditional", version: wire.Version7, isConditional: true},
		{name: "before the finalization", version: wire.MinPeerProtocolVersion},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixtureAtVersion(t, test.version)
			f.Brokers[0].Kill()
			f.RunFor(20 * time.Millisecond)
			publish := newPublish(1)
			publish.Flags, publish.ExpiryAge = wire.PublishRetain, earlierAge
			publish.Headers = publish.Headers.Add(wire.MessageExpiryHeader, "10")
			if test.isConditional {
				publish.Flags |= wire.PublishConditional
				publish.Headers = append(wire.Headers(nil).AddCondition(wire.Position{}), publish.Headers...)
			}
			f.publish(publish)
			f.RunFor(heldDuration)
			f.AnnounceRoutes(2, 3)
			command, content := f.decodeProposal(0), wire.Content{}
			if err := content.Decode(command.Content); err != nil {
				t.Fatal(err)
			}
			shardAge := time.Duration(command.RetainedAgeMillis) * time.Millisecond
			gatewayAge := content.ComputeExpiryAge(f.node.Clock.GetClusterTime(), f.node.Clock.UnixMicro)
			if (shardAge-test.expectedAge).Abs() > tolerance || (gatewayAge-test.expectedAge).Abs() > tolerance {
				t.Errorf("shardAge=%s and gatewayAge=%s, expected %s", shardAge, gatewayAge, test.expectedAge)
			}
		})
	}
}
