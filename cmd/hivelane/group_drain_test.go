package main

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/testing/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devcluster/devclustertest"
)

func TestCallThatOutlastsItsGatewayIsNotRepeated(t *testing.T) {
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
	err := f.join(ctx, t, "job/+", client.WithMessageLimit(2)).Consume(ctx, func(message client.GroupMessage, _ *client.GapError) error {
		if payloads = append(payloads, string(message.Payload)); len(payloads) > 1 {
			return nil
		}
		if err := gateway.Terminate(ctx); err != nil {
			return err
		}
		return gateway.Start()
	})
	if expected := []string{"slow", "next"}; err != nil || !slices.Equal(payloads, expected) {
		t.Errorf("the calls were %q and Consume returned %v, expected %q and nil", payloads, err, expected)
	}
}
