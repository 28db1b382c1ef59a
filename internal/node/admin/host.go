package admin

import (
	"context"
	"net/http"

	"github.com/hivelane/hivelane/internal/node/host"
)

// NodePathPrefix is followed by a node's name and by a path that only this node is to answer, such as a profile's.
const NodePathPrefix = "/nodes/"

// HostConfig holds the parts of a host's interface. Of Config, it uses Node, ScrapeMetrics, IsLoopback and the
// checks of tokens.
type HostConfig struct {
	Config
	GetHost func(ctx context.Context) (*host.Status, error)
	// Forward passes the other calls to a node.
	Forward http.Handler
}

// NewHostHandler returns the handler of a host's admin port.
func NewHostHandler(config HostConfig) http.Handler {
	protected := http.NewServeMux()
	protected.Handle("GET "+host.StatusPath, newJSONHandler(config.GetHost))
	protected.Handle("/", config.Forward)
	return config.addPublicRoutes(protected)
}
