package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// The server gives the previous release's response, which is the same whichever nodes have the ban.
func TestBanThroughThePreviousReleaseIsNotReportedAsConfirmed(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, `{"subject": "eve", "banned": true, "changed": true}`)
	}))
	defer server.Close()
	command := exec.CommandContext(t.Context(), devclustertest.BuildBinary(t), "ban", "eve", "--admin", server.URL)
	command.Env = []string{"HIVELANE_ADMIN_TOKEN=secret", "GORACE=atexit_sleep_ms=0"}
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), "has no confirmation") {
		t.Errorf("ban ended with the error %v and printed %q, expected exit code 1 without a confirmation", err, output)
	}
}
