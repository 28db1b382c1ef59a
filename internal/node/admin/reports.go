package admin

import (
	"context"
	"net/http"
	"time"
)

const (
	// RefreshReportsPath takes a POST, and makes the nodes of a small cluster report their problems to the catalog
	// now. They do so every second anyway, so a large cluster is spared the calls.
	RefreshReportsPath = "/v1/refresh-reports"
	// refreshTimeout is how long a paused node delays the answer.
	refreshTimeout = 500 * time.Millisecond
)

// Reports serves RefreshReportsPath.
type Reports struct {
	Topology *Topology
	// SendOwn sends the report of this node.
	SendOwn func(ctx context.Context) error
}

// AddPeerRoutes serves the other nodes.
func (r *Reports) AddPeerRoutes(mux *http.ServeMux) {
	mux.Handle("POST "+RefreshReportsPath, newJSONHandler(func(ctx context.Context) (struct{}, error) { return struct{}{}, r.SendOwn(ctx) }))
}

func (r *Reports) addAdminRoutes(mux *http.ServeMux) {
	mux.Handle("POST "+RefreshReportsPath, newJSONHandler(func(ctx context.Context) (struct{}, error) {
		ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
		defer cancel()
		status, err := r.Topology.getStatus(ctx)
		if err == nil && len(status.Nodes) <= maxDirectCallCount {
			r.Topology.callNodes(ctx, status.Nodes, newNodeCall(RefreshReportsPath, nil, refreshTimeout))
		}
		return struct{}{}, err
	}))
}
