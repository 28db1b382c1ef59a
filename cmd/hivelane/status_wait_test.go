package main

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"sync/atomic"
	"testing"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// The server answers as a gateway that finds the catalog shortly before it joins, and is then isolated.
func TestStatusWaitsUntilTheAskedNodeHasJoined(t *testing.T) {
	t.Parallel()
	const unjoinedProbeCount = 2
	var probeCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Path != "/readyz":
			_ = json.NewEncoder(response).Encode(&control.Status{Summary: problem.NewSummary(), Settled: true})
		case probeCount.Add(1) <= unjoinedProbeCount:
			http.Error(response, "node gateway: "+admin.NotJoinedText, http.StatusServiceUnavailable)
		default:
			http.Error(response, "the node is isolated", http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	command := exec.CommandContext(t.Context(), devclustertest.BuildBinary(t), "status", "--wait", "--admin", server.URL)
	command.Env = []string{"HIVELANE_ADMIN_TOKEN=secret", "GORACE=atexit_sleep_ms=0"}
	if output, err := command.CombinedOutput(); err != nil || probeCount.Load() != unjoinedProbeCount+1 {
		t.Errorf("status ended with the error %v after %d probes and printed %q, expected success after %d",
			err, probeCount.Load(), output, unjoinedProbeCount+1)
	}
}
