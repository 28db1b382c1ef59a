package filterfeed

import (
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

// CanReadRetained reports whether every replica knows wire.RecordReadRetained.
func (feeds *Feeds) CanReadRetained() bool {
	return feeds.routes.GetFinalizedVersion() >= wire.Version6
}

// ReadRetained proposes one wire.RecordReadRetained. The sink gets one result, possibly before the call returns.
func (feeds *Feeds) ReadRetained(sink ingress.Sink, topic []byte) {
	command := &wire.RecordCommand{Operation: wire.RecordReadRetained, Key: topic}
	feeds.proposeRecord(sink, feeds.routes.FindShard(topic), command)
}
