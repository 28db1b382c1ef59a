package broker

import (
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
)

func TestFinalizedLeaderAnnouncesARebuildOfTheCatalog(t *testing.T) {
	f := newFixture(t, 1, Config{})
	f.table.Version = 1 << assignment.EpochShift
	f.publishTable()
	if route := f.routes[0]; route.Leader == 0 || route.CatalogEpoch != 1 {
		t.Errorf("route = %+v, expected a leader and CatalogEpoch=1", route)
	}
}
