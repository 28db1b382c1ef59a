package node

import (
	"testing"

	"github.com/hivelane/hivelane/internal/peer/route"
)

func TestOnlyTheFirstRollbackDeliversAnError(t *testing.T) {
	observer := make(rollbackObserver, 1)
	for index, change := range []route.Change{{IsNewTerm: true}, {IsRollback: true}, {IsRollback: true}} {
		if observer.HandleRouteChange(change); len(observer) != min(index, 1) {
			t.Errorf("%d errors after change %d, expected %d", len(observer), index, min(index, 1))
		}
	}
}
