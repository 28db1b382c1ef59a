package mqtt

import (
	"bytes"

	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// maxAliasCount limits the topic aliases of each direction, and so their memory to 64 KiB.
	maxAliasCount = 64
	// aliasPropertyBytes is the most by which an alias lengthens a packet, with two longer length fields.
	aliasPropertyBytes = 5
)

// aliasTable holds a connection's topic aliases, which no later connection inherits.
type aliasTable struct {
	inbound  map[uint32][]byte
	outbound map[string]uint32
	// nameBytes is the length of the topics in both maps.
	nameBytes int
	// isIncomplete is set by forgetInboundAliases.
	isIncomplete bool
}

// These faults of resolveAlias get no PUBACK. MQTT requires that of the first (3.3.2.3.4). After the second, the client
// repeats the publish with its topic on the next connection.
var (
	errAliasZero = packet.NewError(packet.ReasonInvalidTopicAlias, "topic alias is 0, expected 1 to %d", maxAliasCount)

	errAliasForgotten = packet.NewError(packet.ReasonProtocolError,
		"the topic of an alias is unknown, because an earlier publish was invalid or too large")
)

// forgetInboundAliases follows a PUBLISH that is refused before its alias is recorded. The client may have given any
// alias a new topic with that packet.
func (c *client) forgetInboundAliases() {
	a := c.ensureAliases()
	for _, topic := range a.inbound {
		a.nameBytes -= len(topic)
	}
	clear(a.inbound)
	a.isIncomplete = true
}

func (c *client) ensureAliases() *aliasTable {
	if c.aliases == nil {
		c.aliases = &aliasTable{inbound: make(map[uint32][]byte), outbound: make(map[string]uint32)}
	}
	return c.aliases
}

// resolveAlias records the alias of a publish with a topic, and sets the topic of one without. It accepts aliases
// that the CONNACK has not offered, since a client may repeat a publish that it encoded for another gateway.
func (c *client) resolveAlias(request *packet.Publish) *packet.Error {
	property, found := request.Properties.Find(packet.TopicAlias)
	if !found {
		return nil
	}
	switch a, alias := c.ensureAliases(), property.Integer; {
	case alias == 0:
		return errAliasZero
	case alias > maxAliasCount:
		return packet.NewError(packet.ReasonInvalidTopicAlias, "topic alias is %d, expected 1 to %d", alias, maxAliasCount)
	case len(request.Topic) > wire.MaxTopicBytes:
		return validateTopic(request)
	case len(request.Topic) == 0 && a.inbound[alias] == nil && a.isIncomplete:
		return errAliasForgotten
	case len(request.Topic) == 0 && a.inbound[alias] == nil:
		return packet.NewError(packet.ReasonProtocolError, "topic alias %d has no topic on this connection", alias)
	case len(request.Topic) == 0:
		request.Topic = a.inbound[alias]
	case !bytes.Equal(a.inbound[alias], request.Topic):
		a.nameBytes += len(request.Topic) - len(a.inbound[alias])
		a.inbound[alias] = bytes.Clone(request.Topic)
	}
	return nil
}

// applyAlias gives the first topics an alias each, and replaces the topic of later messages by it.
// The caller must then send the message.
func (c *client) applyAlias(message *packet.Publish) {
	a := c.ensureAliases()
	alias, found := a.outbound[string(message.Topic)]
	switch {
	case found:
		message.Topic = nil
	case len(a.outbound) >= int(c.aliasMaximum):
		return
	default:
		alias = uint32(len(a.outbound) + 1)
		a.outbound[string(message.Topic)] = alias
		a.nameBytes += len(message.Topic)
	}
	message.Properties = message.Properties.AddInteger(packet.TopicAlias, alias)
}
