package replica

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func TestConflictWithACommittedEntryPanics(t *testing.T) {
	c := newTestCluster(t, 1, 3)
	c.propose(1, "a")
	c.deliverFrame(1, 2)
	g := c.getNode(2).group
	g.becomeFollower(g.term + 1)
	conflicting := wire.Entry{Term: g.term, Command: wire.TickCommand}
	defer func() {
		if cause := fmt.Sprint(recover()); !strings.Contains(cause, "conflicts with term=1") {
			t.Fatalf("panic = %s, expected a conflict with the committed entry", cause)
		}
	}()
	_, _ = g.storeEntries(g.commitIndex-1, conflicting.Append(nil))
}
