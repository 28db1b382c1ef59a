package admin

import (
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestEveryActionLeavesALogRecord(t *testing.T) {
	for _, test := range []struct {
		method, path, body  string
		expectedRecordCount int
		expectedText        string
	}{
		{http.MethodGet, "/v1/cluster/status", "", 0, ""},
		{http.MethodPost, UsagePath, "{}", 0, ""},
		{http.MethodPost, "/v1/cluster/drain", "first\nsecond", 1, `path=/v1/cluster/drain body="first\nsecond" remote_address=192.0.2.1`},
		{http.MethodDelete, "/v1/cluster/bans?subject=a", "", 1, "subject=a"},
		{http.MethodPut, "/v1/cluster/bans", strings.Repeat("x", 3*maxLoggedBodyBytes), 1, "xxx"},
		{http.MethodPost, "/v1/absent", "", 2, "status_code=404"},
	} {
		var log, received strings.Builder
		config := newTestConfig()
		config.Logger = slog.New(slog.NewTextHandler(&log, nil))
		config.ClusterAPI = http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
			if _, err := io.Copy(&received, request.Body); err != nil || received.String() != test.body {
				t.Errorf("%s %s: the handler read %d bytes and %v, expected %d", test.method, test.path, received.Len(), err, len(test.body))
			}
		})
		request := httptest.NewRequest(test.method, "http://localhost"+test.path, strings.NewReader(test.body))
		NewHandler(config).ServeHTTP(httptest.NewRecorder(), request)
		text := log.String()
		if strings.Count(text, "\n") != test.expectedRecordCount || !strings.Contains(text, test.expectedText) || len(text) > 2*maxLoggedBodyBytes {
			t.Errorf("%s %s logged %q, expected %d records with %q", test.method, test.path, text, test.expectedRecordCount, test.expectedText)
		}
	}
}
