package broker

import (
	"testing"

	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestFinalizedLeaderAnnouncesARebuildOfTheCatalog(t *testing.T) {
	for version, expected := range map[int]uint32{wire.MinPeerProtocolVersion: 0, wire.PeerProtocolVersion: 1} {
		f := newFixture(t, 1, Config{}, func(f *fixture) { f.finalizedVersion = version })
		f.table.Version = 1 << assignment.EpochShift
		f.publishTable()
		if route := f.routes[0]; route.Leader == 0 || route.CatalogEpoch != expected {
			t.Errorf("route = %+v at version %d, expected a leader and CatalogEpoch=%d", route, version, expected)
		}
	}
}
