package host

// StatusPath answers GET with a Status, on the admin port of `hivelane serve`.
const StatusPath = "/v1/host"

// The values of ProcessStatus.State.
const (
	ProcessRunning    = "running"
	ProcessRestarting = "restarting"
	// ProcessDown follows three crashes in a row.
	ProcessDown = "down"
)

// Status lists the node processes of a host.
type Status struct {
	Name string `json:"name"`
	// AdminPID is that of the process that serves the admin port.
	AdminPID int             `json:"admin_pid"`
	Nodes    []ProcessStatus `json:"nodes"`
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
