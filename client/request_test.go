package client_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestEachRequestGetsItsReplyThroughFailovers(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 2, Shards: 8})
	replier, requester := connectTo(t, cluster), connectTo(t, cluster, client.WithReplyPrefix("answers/ann"))
	ctx := newClusterContext(t)
	requests := mustSubscribe(t, replier, "offer")
	var group sync.WaitGroup
	go func() {
		for request, err := range requests.ReceiveMessages(ctx) {
			remaining, _ := replier.GetRemainingLifetime(request)
			for copyIndex := 0; err == nil && copyIndex < 2; copyIndex++ {
				answer := fmt.Sprintf("%s %d %t", request.Payload, copyIndex, remaining > 0 && remaining <= 2*clusterTimeout)
				_ = replier.Reply(ctx, request, []byte(answer)) // The request reports a missing reply.
			}
		}
	}()
	victims := map[int]string{10: "broker-0", 20: "gateway-0"}
	for index := range 16 {
		group.Go(func() {
			for count := range 30 {
				if index == 0 && victims[count] != "" {
					_ = cluster.FindNode(victims[count]).Kill()
				}
				payload := fmt.Sprint(index, "-", count)
				reply, err := requester.Request(ctx, "offer", []byte(payload))
				if err != nil || string(reply.Payload) != payload+" 0 true" || !strings.HasPrefix(reply.Topic, "answers/ann/") {
					t.Errorf("request %s: reply %q on topic %q with error %v", payload, reply.Payload, reply.Topic, err)
					return
				}
			}
		})
	}
	group.Wait()
}

func TestHandlerRepliesOnTheConnOfTheRequest(t *testing.T) {
	conn := connectTo(t, devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1}))
	ctx := newClusterContext(t)
	mustSubscribe(t, conn, "echo", client.WithHandler(func(request client.Message, err error) {
		if err = errors.Join(err, conn.Reply(ctx, request, request.Payload)); err != nil {
			t.Error(err)
		}
	}))
	for _, payload := range []string{"a", "b"} {
		if reply, err := conn.Request(ctx, "echo", []byte(payload)); err != nil || string(reply.Payload) != payload {
			t.Errorf("reply %q with error %v, expected %q", reply.Payload, err, payload)
		}
	}
}

func TestRequestWithoutAReply(t *testing.T) {
	cluster := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1})
	conn := connectTo(t, cluster)
	requests := mustSubscribe(t, connectTo(t, cluster), "nobody")
	// A deadline that passes before the acknowledgment gives the error of the publish.
	err := client.ErrUnknown
	for timeout := 100 * time.Millisecond; !errors.Is(err, client.ErrNoReply) && timeout < clusterTimeout; timeout *= 2 {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		_, err = conn.Request(ctx, "unknown", nil)
		cancel()
	}
	if !errors.Is(err, client.ErrNoReply) || !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("error = %v, expected ErrNoReply and the deadline", err)
	}
	if _, err = conn.Request(t.Context(), "a/+", nil); !errors.Is(err, client.ErrRefused) {
		t.Errorf("error = %v for a filter, expected ErrRefused", err)
	}
	if err = conn.Reply(t.Context(), client.Message{Topic: "a"}, nil); !errors.Is(err, client.ErrRefused) {
		t.Errorf("error = %v for a message that is no request, expected ErrRefused", err)
	}
	if client.ValidateOptions([]string{"host:1"}, client.WithReplyPrefix("a/#")) == nil {
		t.Error("a reply prefix with a wildcard is accepted")
	}

	go func() {
		for _, err := range requests.ReceiveMessages(t.Context()) {
			if err == nil {
				conn.Close()
			}
		}
	}()
	for range 2 {
		if _, err = conn.Request(newClusterContext(t), "nobody", nil); !errors.Is(err, client.ErrClosed) {
			t.Errorf("error = %v after Close, expected ErrClosed", err)
		}
	}
}
