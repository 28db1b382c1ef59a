package main

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/node/admin"
)

// The kernel of a paused host accepts the connection and the request.
func TestSeekCountsAPauseOfTheAdminNode(t *testing.T) {
	const ageMillis, pause = 8000, 300 * time.Millisecond
	var received admin.GroupCommand
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		time.Sleep(pause)
		_ = json.NewDecoder(request.Body).Decode(&received)
		_, _ = io.WriteString(response, "{}")
	}))
	seek := admin.GroupCommand{Action: admin.GroupSeek, Name: "work", AgeMillis: ageMillis}
	_, err := sendGroupCommand(t.Context(), &adminFlags{address: server.URL}, seek)
	server.Close()
	if expected := ageMillis + pause.Milliseconds(); err != nil || received.AgeMillis < expected {
		t.Errorf("the node got age_ms=%d with the error %v, expected at least %d", received.AgeMillis, err, expected)
	}
}
