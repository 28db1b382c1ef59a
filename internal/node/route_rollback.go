package node

import (
	"fmt"

	"github.com/hivelane/hivelane/internal/peer/route"
)

// rollbackObserver delivers the error that ends a gateway whose route has returned to an earlier generation. Its
// cursors and caches would stay ahead of every further message. It needs a capacity of 1.
type rollbackObserver chan error

// HandleRouteChange implements route.Observer.
func (o rollbackObserver) HandleRouteChange(change route.Change) {
	if change.IsRollback && len(o) == 0 {
		o <- fmt.Errorf("this gateway has followed shard %d of a catalog that `hivelane recover --catalog` had replaced; restart it", change.Shard)
	}
}
