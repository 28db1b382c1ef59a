package mqtt

import (
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

// A retained message from before a loss beyond f may have been replaced or removed. MQTT 5 clients are told by a user
// property, and those with positions also by a notice. MQTT 3.1.1 has no means for it: ending the session, as for a
// gap, would repeat at each SUBSCRIBE.

const propertyPossiblyStale = "possibly_stale"

func addPossiblyStaleProperty(properties packet.Properties) packet.Properties {
	return properties.AddUser([]byte(propertyPossiblyStale), []byte("true"))
}

// queuePossiblyStaleNotice follows the delivery of a marked message. The notice moves no cursor.
func (c *connection) queuePossiblyStaleNotice(sent *delivery) {
	if c.sendsPositions {
		source := sent.subscription.addPendingGap(wire.Spans{})
		c.queueDelivery(makeGapNotice(source, string(sent.topic), wire.GapLost.String(), wire.Position{}))
		c.server.schedule(0, c.resumeDeliveries)
	}
}
