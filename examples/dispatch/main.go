// Command dispatch is a partitioned service: its instances share the drivers of a city, and resume from
// a checkpoint after a redeploy, even with another number of instances.
//
// Each instance follows the locations of its drivers, and offers a ride to one who enters the pickup area:
//
//	go run ./examples/dispatch --instance 0 --instances 2 &
//	go run ./examples/dispatch --instance 1 --instances 2 &
//	hivelane sub 'city/7/+/offer' --with-topic &
//	hivelane pub city/7/driver-1/location '{"latitude": 52.52, "longitude": 13.405}'
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"math"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/hivelane/hivelane/client"
)

const (
	locationFilter = "city/7/+/location"

	pickupLatitude, pickupLongitude = 52.52, 13.405
	pickupRadiusDegrees             = 0.01
)

func main() {
	servers := flag.String("server", "127.0.0.1:7400", "client addresses of gateways, separated by commas")
	index := flag.Int("instance", 0, "index of this instance, from 0")
	count := flag.Int("instances", 1, "number of instances")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runService(ctx, strings.Split(*servers, ","), *index, *count)
	stop()
	if err != nil {
		slog.Error("dispatch failed", "error", err)
		os.Exit(1)
	}
}

func runService(ctx context.Context, servers []string, index, count int) error {
	conn, err := client.Connect(ctx, servers, client.WithName(fmt.Sprint("dispatch-", index)), client.WithLogger(slog.Default()))
	if err != nil {
		return err
	}
	defer conn.Close()
	locations, err := conn.Subscribe(ctx, locationFilter, client.WithPartition(index, count), client.WithCheckpoint("dispatch"))
	if err != nil {
		return err
	}
	d := dispatcher{conn: conn, hasOffer: make(map[string]bool)}
	for message, err := range locations.ReceiveMessages(ctx) {
		if gap, isGap := errors.AsType[*client.GapError](err); isGap {
			// The next location of each driver replaces the missed ones.
			slog.Warn("missed locations", "gap", gap)
			continue
		}
		if err == nil {
			err = d.handleLocation(ctx, message)
		}
		if ctx.Err() != nil {
			break
		}
		if err != nil {
			return err
		}
	}
	// Without this save, the next instance would repeat up to a second of messages.
	saveCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 5*time.Second)
	defer cancel()
	return locations.SaveCheckpoint(saveCtx)
}

type dispatcher struct {
	conn *client.Conn
	// hasOffer holds the drivers in the pickup area. A driver's messages all reach one instance, in order.
	hasOffer map[string]bool
}

func (d *dispatcher) handleLocation(ctx context.Context, message client.Message) error {
	var location struct{ Latitude, Longitude float64 }
	if err := json.Unmarshal(message.Payload, &location); err != nil {
		slog.Warn("invalid location", "topic", message.Topic, "position", message.Position, "error", err)
		return nil
	}
	driver := strings.TrimSuffix(message.Topic, "/location")
	if math.Hypot(location.Latitude-pickupLatitude, location.Longitude-pickupLongitude) > pickupRadiusDegrees {
		delete(d.hasOffer, driver)
		return nil
	}
	if d.hasOffer[driver] {
		return nil
	}
	// The checkpoint passes a location only after its offer is acknowledged. After a crash the offer can
	// be repeated, and its ID lets the driver's app recognize that.
	_, err := d.conn.Publish(ctx, driver+"/offer", fmt.Appendf(nil, `{"id": %q}`, message.Position))
	if errors.Is(err, client.ErrUnknown) {
		_, err = d.conn.RetryPublish(ctx, err)
	}
	d.hasOffer[driver] = err == nil
	return err
}
