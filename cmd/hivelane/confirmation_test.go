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

func TestUnconfirmedPurgeOrBanFails(t *testing.T) {
	t.Parallel()
	purge, ban := []string{"purge", "a", "--yes"}, []string{"ban", "eve"}
	for _, test := range []struct {
		arguments              []string
		response, expectedText string
		expectedCode           int
	}{
		{purge, `{"filter": "a"}`, "Purged", 0},
		{purge, `{"unconfirmed_brokers": ["broker-2"]}`, "no confirmation from broker-2", 1},
		{append(purge, "--json"), `{"record_error": "no leader"}`, "has not recorded it: no leader", 1},
		{ban, `{"banned": true, "changed": true, "confirmed": true}`, "is banned", 0},
		{ban, `{"banned": true, "unconfirmed_nodes": ["gateway-1"]}`, "no confirmation from gateway-1", 1},
		{[]string{"unban", "eve", "--json"}, `{"unconfirmed_nodes": ["gateway-1"]}`, "no confirmation from", 1},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(response, test.response)
		}))
		command := exec.CommandContext(t.Context(), devclustertest.BuildBinary(t), test.arguments...)
		command.Args = append(command.Args, "--admin", server.URL)
		command.Env = []string{"HIVELANE_ADMIN_TOKEN=secret", "GORACE=atexit_sleep_ms=0"}
		output, _ := command.CombinedOutput()
		server.Close()
		code := command.ProcessState.ExitCode()
		if code != test.expectedCode || !strings.Contains(string(output), test.expectedText) {
			t.Errorf("%q with the response %s exited with %d and printed %q, expected %d and %q",
				test.arguments, test.response, code, output, test.expectedCode, test.expectedText)
		}
	}
}
