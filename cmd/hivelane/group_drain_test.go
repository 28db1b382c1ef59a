package main

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestCallThatOutlastsItsGatewayIsNotRepeated(t *testing.T) { testCallThatOutlastsItsGateway(t, 2) }

func TestLastCallOfAMemberThatOutlastsItsGatewayIsNotRepeated(t *testing.T) {
	testCallThatOutlastsItsGateway(t, 1)
}

// testCallThatOutlastsItsGateway handles two messages with members that leave after messageLimit.
func testCallThatOutlastsItsGateway(t *testing.T, messageLimit int64) {
	t.Parallel()
	options := devcluster.Options{Brokers: 1, Gateways: 1, Replicas: 1, Shards: 8, NodeArguments: []string{"--shutdown-timeout", "3s"}}
	f := &groupFixture{cluster: devclustertest.Start(t, options)}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	f.servers = f.cluster.GetClientAddresses(devcluster.RoleEgress)
	f.conn = f.connect(ctx, t)
	f.publish(ctx, t, "job/1", "slow", "next")
	gateway := f.cluster.FindNodes(devcluster.RoleEgress)[0]
	var payloads []string
	handleMessage := func(message client.GroupMessage, _ *client.GapError) error {
		if payloads = append(payloads, string(message.Payload)); len(payloads) > 1 {
			return nil
		}
		if err := gateway.Terminate(ctx); err != nil {
			return err
		}
		return gateway.Start()
	}
	var err error
	for len(payloads) < 2 && err == nil && ctx.Err() == nil {
		err = f.join(ctx, t, "job/+", client.WithMessageLimit(messageLimit)).Consume(ctx, handleMessage)
	}
	if expected := []string{"slow", "next"}; err != nil || !slices.Equal(payloads, expected) {
		t.Errorf("the calls were %q and Consume returned %v, expected %q and nil", payloads, err, expected)
	}
}
