package filterfeed

import (
	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
)

// FindHistory proposes command. The sink gets one result, possibly before the call returns.
func (feeds *Feeds) FindHistory(sink ingress.Sink, command wire.FindHistoryCommand) {
	feeds.proposeRecord(sink, feeds.routes.FindShard(command.Topic), command)
}
