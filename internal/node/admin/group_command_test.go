package admin

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
)

func TestSeekCountsTheSearchForAGateway(t *testing.T) {
	const ageMillis, probeDelay = 8000, 50 * time.Millisecond
	forwardedAges, mux := make(chan int64, 1), http.NewServeMux()
	mux.HandleFunc(backlogsPath, func(writer http.ResponseWriter, _ *http.Request) {
		time.Sleep(probeDelay)
		_, _ = io.WriteString(writer, `{"answered_shard_count":0}`)
	})
	mux.Handle(GroupCommandPath, newRequestHandler(func(_ context.Context, command GroupCommand) (*GroupCommandResult, error) {
		forwardedAges <- command.AgeMillis
		return new(GroupCommandResult), nil
	}))
	gateway := httptest.NewServer(mux)
	defer gateway.Close()
	node := control.NodeStatus{Address: gateway.Listener.Addr().String(), Roles: []string{"egress"}, Reachable: true}
	consumers := Consumers{Topology: NewTopology(
		func(context.Context) (*control.Status, error) {
			return &control.Status{Nodes: []control.NodeStatus{node}}, nil
		},
		func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	)}
	if _, err := consumers.forwardCommand(t.Context(), GroupCommand{Action: GroupSeek, Name: "work", Filter: "#", AgeMillis: ageMillis}); err != nil {
		t.Fatal(err)
	}
	if actual, expected := <-forwardedAges, ageMillis+probeDelay.Milliseconds(); actual < expected {
		t.Errorf("the gateway got age_ms=%d, expected at least %d", actual, expected)
	}
}

// The gateway is paused between its ticket and the command.
func TestGatewayCountsTheDelayOfAGroupCommand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var started GroupCommand
		var startError error
		mux, consumers := http.NewServeMux(), new(Consumers)
		consumers.RunCommand = func(_ context.Context, command GroupCommand) (*GroupCommandResult, error) {
			started, startError = command.PrepareStart()
			return new(GroupCommandResult), nil
		}
		consumers.AddPeerRoutes(mux)
		post := func(path, body string) string {
			response := httptest.NewRecorder()
			mux.ServeHTTP(response, httptest.NewRequest(http.MethodPost, path, strings.NewReader(body)))
			return response.Body.String()
		}
		for _, delay := range []time.Duration{2 * time.Second, time.Minute} {
			ticket := post(groupTicketPath, "")
			time.Sleep(delay)
			post(GroupCommandPath, `{"action":"seek","name":"work","filter":"#","age_ms":1000,"tickets":[`+ticket+`]}`)
			isRefused := delay == time.Minute
			if (startError != nil) != isRefused || (!isRefused && started.AgeMillis != 3000) {
				t.Errorf("after %s: age_ms=%d and the error %v, expected 3000 or a refusal", delay, started.AgeMillis, startError)
			}
		}
	})
}
