package main

import (
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/testing/devclustertest"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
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
	isShown := err == nil && strings.Contains(string(output), "is banned")
	knownbug.Expect(t, "OPR7-3c", isShown, "ban ended with the error %v and printed %q", err, output)
}
