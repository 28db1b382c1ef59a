package admin

import (
	"context"
	"net/http"
	"time"

	"github.com/hivelane/hivelane/internal/catalog"
	"github.com/hivelane/hivelane/internal/catalog/assignment"
)

const (
	// storageCallTimeout is how long a paused broker delays a usage report or one round of a purge.
	storageCallTimeout = 10 * time.Second
	maxRequestBytes    = 1 << 20
)

// Storage reports and purges what the brokers store. Any node answers for the cluster by asking each
// broker about the shards that it leads.
type Storage struct {
	Topology *Topology
	// ReadUsage and Purge act on the shards that this node leads.
	ReadUsage func(ctx context.Context, request UsageRequest) (*Usage, error)
	Purge     func(ctx context.Context, request PurgeRequest) (*PurgeProgress, error)
	// PurgeArchives acts on the earlier generations that this node holds.
	PurgeArchives func(ctx context.Context, request ArchivePurgeRequest) (*ArchivePurgeResult, error)
	// RecordPurge is catalog.Agent.RecordPurge.
	RecordPurge func(context.Context, string, []assignment.PurgeEntry) (catalog.PurgeConfirmation, error)
	// DescribeKey names a principal whose subject no broker knows.
	DescribeKey func(key uint32) string
}

// AddPeerRoutes serves the other nodes.
func (s *Storage) AddPeerRoutes(mux *http.ServeMux) {
	mux.Handle("POST "+UsagePath, newRequestHandler(s.ReadUsage))
	s.addPurgeRoutes(mux)
	mux.Handle("POST "+archivePurgePath, newRequestHandler(s.PurgeArchives))
}

func (s *Storage) addAdminRoutes(mux *http.ServeMux) {
	mux.Handle("POST "+UsagePath, newRequestHandler(s.readClusterUsage))
	mux.Handle("POST "+PurgePath, newRequestHandler(s.purgeCluster))
}

func newRequestHandler[Request interface{ Validate() error }, Response any](answer func(context.Context, Request) (Response, error)) http.HandlerFunc {
	return func(response http.ResponseWriter, httpRequest *http.Request) {
		var request Request
		decoder := newYieldingDecoder(http.MaxBytesReader(response, httpRequest.Body, maxRequestBytes))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(&request)
		if err == nil {
			err = request.Validate()
		}
		if err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
			return
		}
		newJSONHandler(func(ctx context.Context) (Response, error) { return answer(ctx, request) })(response, httpRequest)
	}
}
