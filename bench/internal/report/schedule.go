package report

import "github.com/hivelane/hivelane/bench/internal/histogram"

// Schedule relates a run to the wall clock, so that it can be compared with recordings of its machines.
// Its other times, and those of Worker, are seconds from t = 0.
type Schedule struct {
	OriginUnixSeconds  float64       `json:"origin_unix_s"`
	SetupStartSeconds  float64       `json:"setup_start_s"`
	WarmupStartSeconds float64       `json:"warmup_start_s"`
	ServerFaults       []ServerFault `json:"server_faults,omitempty"`
}

// ServerFault is a fault of the workload file, whoever applied it.
type ServerFault struct {
	Name         string  `json:"name"`
	StartSeconds float64 `json:"start_s"`
	EndSeconds   float64 `json:"end_s"`
}

// Worker describes the generator processes of one machine.
type Worker struct {
	Address string `json:"address"`
	// ConnectEndSeconds and SubscribeEndSeconds are the times of the setup's last connect and last confirmation.
	ConnectEndSeconds   float64           `json:"connect_end_s"`
	SubscribeEndSeconds float64           `json:"subscribe_end_s"`
	LastDeliverySeconds float64           `json:"last_delivery_s"`
	LatencyBeforeFaults histogram.Summary `json:"latency_before_faults_ms"`
	SendLag             histogram.Summary `json:"send_lag_ms"`
	// MaxLatencies has the longest latency of all groups for each second of scheduled time.
	MaxLatencies []float64 `json:"max_ms"`
}
