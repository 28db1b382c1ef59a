package gateway

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// maxOutdatedReaderCount limits the clients that a gateway names. Further ones are not recorded.
const maxOutdatedReaderCount = 8

var deadLetterPrefix = []byte(wire.FormatDeadLetterTopic(""))

// outdatedReader is a client that has subscribed to dead-letter/NAME and to nothing below it.
// It misses nearly all of the group's dead letters.
type outdatedReader struct {
	client *Client
	topic  string
}

// noteDeadLetterReader is called for each topic or filter to which the client may subscribe.
func (c *Client) noteDeadLetterReader(pattern []byte) {
	rest, found := bytes.CutPrefix(pattern, deadLetterPrefix)
	if !found {
		return
	}
	g := c.gateway
	name, _, readsBelow := bytes.Cut(rest, []byte("/"))
	reader := outdatedReader{client: c, topic: wire.FormatDeadLetterTopic(string(name))}
	g.outdatedReaders = slices.DeleteFunc(g.outdatedReaders, func(other outdatedReader) bool {
		return other == reader || other.client.isClosed
	})
	if !readsBelow && !filter.HasWildcard(reader.topic) && len(g.outdatedReaders) < maxOutdatedReaderCount {
		g.outdatedReaders = append(g.outdatedReaders, reader)
	}
}

func (g *Gateway) describeOutdatedReaders() (problems []string) {
	for _, reader := range g.outdatedReaders {
		if !reader.client.isClosed {
			problems = append(problems, fmt.Sprintf("client %q has subscribed to %q, but dead letters are below that; use %q",
				reader.client.formatLabel(), reader.topic, reader.topic+"/#"))
		}
	}
	return problems
}
