package admin

import (
	"context"
	"net/http"
)

const (
	// HostPath answers GET with a HostStatus, on the admin port of `hivelane serve`.
	HostPath = "/v1/host"
	// NodePathPrefix is followed by a node's name and by a path that only this node is to answer, such as a profile's.
	NodePathPrefix = "/nodes/"
)

// The values of ProcessStatus.State.
const (
	ProcessRunning    = "running"
	ProcessRestarting = "restarting"
	// ProcessDown follows three crashes in a row.
	ProcessDown = "down"
)

// HostStatus lists the node processes of a host.
type HostStatus struct {
	Name  string          `json:"name"`
	Nodes []ProcessStatus `json:"nodes"`
}

// ProcessStatus is what a supervisor knows of one node.
type ProcessStatus struct {
	Name          string   `json:"name"`
	Roles         []string `json:"roles"`
	PeerAddress   string   `json:"peer_address"`
	DataDirectory string   `json:"data_directory,omitempty"`
	State         string   `json:"state"`
	// PID is 0 unless State is ProcessRunning.
	PID               int    `json:"pid"`
	ConnectionCount   int    `json:"connection_count"`
	RestartCount      uint64 `json:"restart_count"`
	WatchdogKillCount uint64 `json:"watchdog_kill_count"`
}

// HostConfig holds the parts of a host's interface. Of Config, it uses Node, Metrics, CheckToken and IsLoopback.
type HostConfig struct {
	Config
	GetHost func(ctx context.Context) (*HostStatus, error)
	// Forward passes the other calls to a node.
	Forward http.Handler
}

// NewHostHandler returns the handler of a host's admin port.
func NewHostHandler(config HostConfig) http.Handler {
	protected := http.NewServeMux()
	protected.Handle("GET "+HostPath, newJSONHandler(config.GetHost))
	protected.Handle("/", config.Forward)
	return config.addPublicRoutes(protected)
}
