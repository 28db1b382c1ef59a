package main

import (
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/testing/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devcluster/devclustertest"
)

func TestMain(m *testing.M) { devclustertest.Main(m) }

func TestEachDriverInTheAreaGetsAnOffer(t *testing.T) {
	const driverCount, instanceCount = 20, 3
	servers := devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1}).GetClientAddresses(devcluster.RoleEgress)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	conn, err := client.Connect(ctx, servers)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	for driver := range driverCount {
		for _, location := range []string{`{"latitude": 1}`, "invalid", `{"latitude": 52.52, "longitude": 13.405}`} {
			if _, err := conn.Publish(ctx, fmt.Sprintf("city/7/%d/location", driver), []byte(location)); err != nil {
				t.Fatal(err)
			}
		}
	}
	offers, err := conn.Subscribe(ctx, "city/7/+/offer")
	if err != nil {
		t.Fatal(err)
	}
	// Every instance must own a driver, so that all have subscribed by the last offer.
	var instances errgroup.Group
	for index := range instanceCount {
		instances.Go(func() error { return runService(ctx, servers, index, instanceCount) })
	}
	offered := make(map[string]bool)
	for offer, err := range offers.ReceiveMessages(ctx) {
		if err != nil || offered[offer.Topic] {
			t.Fatalf("offer on %q with error %v after %d offers, expected one per driver", offer.Topic, err, len(offered))
		}
		if offered[offer.Topic] = true; len(offered) == driverCount {
			cancel()
			break
		}
	}
	if err := instances.Wait(); err != nil {
		t.Error(err)
	}
}
