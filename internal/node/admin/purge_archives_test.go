package admin

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestPurgeIsRecordedForASilentArchiveHolder(t *testing.T) {
	t.Parallel()
	broker, mux := &Storage{Purge: func(context.Context, PurgeRequest) (*PurgeProgress, error) {
		return &PurgeProgress{
			DoneShards: []wire.ShardID{0}, RecreatedShards: []RecreatedShard{{Generation: 2}}, HolderNames: []string{"holder"},
		}, nil
	}}, http.NewServeMux()
	broker.PurgeArchives = func(context.Context, ArchivePurgeRequest) (*ArchivePurgeResult, error) {
		return &ArchivePurgeResult{}, nil
	}
	broker.AddPeerRoutes(mux)
	server := httptest.NewServer(mux)
	defer server.Close()
	member := control.NewNodeStatus(wire.NodeInfo{Roles: wire.RoleBroker, Address: server.Listener.Addr().String()})
	holder := control.NewNodeStatus(wire.NodeInfo{Roles: wire.RoleBroker, Name: "holder"})
	holder.State, holder.Reachable = control.NodeUnreachable, false
	storage := &Storage{Topology: NewTopology(
		func(context.Context) (*control.Status, error) {
			return &control.Status{ShardCount: 1, Nodes: []control.NodeStatus{member, holder}}, nil
		},
		func(ctx context.Context, address string) (net.Conn, error) {
			if address != member.Address {
				return nil, errors.New("the host is down")
			}
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		})}
	var recordError error
	storage.RecordPurge = func(context.Context, string, []assignment.PurgeEntry) (catalog.PurgeConfirmation, error) {
		return catalog.PurgeConfirmation{UnconfirmedBrokers: []string{"holder"}}, recordError
	}
	report, err := storage.purgeCluster(t.Context(), PurgeRequest{Filter: "#"})
	if err != nil || !slices.Equal(report.UnconfirmedBrokers, []string{"holder"}) {
		t.Errorf("the purge returned %+v and %v, expected the holder as unconfirmed", report, err)
	}
	recordError = errors.New("no leader")
	_, err = storage.purgeCluster(t.Context(), PurgeRequest{Filter: "#"})
	if err == nil || !strings.Contains(err.Error(), "holder") {
		t.Errorf("the purge without a record returned %v, expected an error that names the holder", err)
	}
}
