package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// The server answers as a host that is healthy after the shutdown, then unhealthy, and then exits.
func TestShutdownWaitsUntilTheAskedHostHasExited(t *testing.T) {
	t.Parallel()
	const expectedProbeCount = 3
	var probeCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path == admin.ShutdownPath {
			_, _ = io.WriteString(response, "{}")
			return
		}
		switch probeCount.Add(1) {
		case 1:
		case 2:
			http.Error(response, "the event loop has ended", http.StatusServiceUnavailable)
		default:
			panic(http.ErrAbortHandler) // This closes the connection without an answer.
		}
	}))
	defer server.Close()
	command := exec.CommandContext(t.Context(), devclustertest.BuildBinary(t), "shutdown", "--yes")
	command.Args = append(command.Args, "--admin", server.URL)
	command.Env = []string{"HIVELANE_ADMIN_TOKEN=secret", "GORACE=atexit_sleep_ms=0"}
	output, err := command.CombinedOutput()
	if err != nil || probeCount.Load() != expectedProbeCount || !strings.Contains(string(output), "is shut down") {
		t.Errorf("shutdown ended with the error %v after %d probes and printed %q, expected success after %d",
			err, probeCount.Load(), output, expectedProbeCount)
	}
}
