// Command dispatch is a service whose instances share the drivers of a city through a consumer group. Start
// and stop instances at any time; worker.py joins the same group from Python.
//
// Each instance follows the locations of its drivers, and offers a ride to one who enters the pickup area:
//
//	go run ./examples/dispatch &
//	go run ./examples/dispatch &
//	python3 examples/dispatch/worker.py &
//	hivelane sub 'city/7/+/offer' --with-topic &
//	hivelane pub city/7/driver-1/location '{"latitude": 52.52, "longitude": 13.405}'
//
// For a secured cluster, both read $HIVELANE_TLS_CA and $HIVELANE_TOKEN, as hivelane does. The token needs:
//
//	hivelane token --key KEY --subject dispatch --group dispatch --filter 'city/7/+/location' --publish 'city/7/+/offer'
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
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

	"github.com/hivelane/hivelane/client"
)

const (
	locationFilter = "city/7/+/location"

	pickupLatitude, pickupLongitude = 52.52, 13.405
	pickupRadiusDegrees             = 0.01
)

func main() {
	servers := flag.String("server", "127.0.0.1:7400", "client addresses of gateways, separated by commas")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runService(ctx, strings.Split(*servers, ","))
	stop()
	if err != nil {
		slog.Error("dispatch failed", "error", err)
		os.Exit(1)
	}
}

// loadTLSConfig returns nil for an empty authorityPath, which selects plaintext.
func loadTLSConfig(authorityPath string) (*tls.Config, error) {
	if authorityPath == "" {
		return nil, nil
	}
	roots := x509.NewCertPool()
	certificates, err := os.ReadFile(authorityPath)
	if err == nil && !roots.AppendCertsFromPEM(certificates) {
		err = fmt.Errorf("%s has no PEM certificate", authorityPath)
	}
	return &tls.Config{RootCAs: roots}, err
}

func runService(ctx context.Context, servers []string) error {
	tlsConfig, err := loadTLSConfig(os.Getenv("HIVELANE_TLS_CA"))
	if err != nil {
		return fmt.Errorf("HIVELANE_TLS_CA: %w", err)
	}
	conn, err := client.Connect(ctx, servers, client.WithName("dispatch"), client.WithLogger(slog.Default()),
		client.WithTLS(tlsConfig), client.WithToken(os.Getenv("HIVELANE_TOKEN")))
	if err != nil {
		return err
	}
	defer conn.Close()
	member, err := conn.JoinGroup(ctx, locationFilter, "dispatch")
	if err != nil {
		return err
	}
	d := dispatcher{conn: conn, offerTokens: make(map[string]client.Position)}
	return member.Consume(ctx, func(message client.GroupMessage, gap *client.GapError) error {
		if gap != nil {
			// The next location of each driver replaces the missed ones.
			slog.Warn("missed locations", "gap", gap)
			return nil
		}
		// A shutdown lets the running call finish, so that no other instance repeats it.
		return d.handleLocation(context.WithoutCancel(ctx), message)
	})
}

type dispatcher struct {
	conn *client.Conn
	// offerTokens has the drivers in the pickup area, each with the fencing token at its offer. Another token
	// means that another instance has had the driver meanwhile, so the entry is outdated.
	offerTokens map[string]client.Position
}

func (d *dispatcher) handleLocation(ctx context.Context, message client.GroupMessage) error {
	var location struct{ Latitude, Longitude float64 }
	if err := json.Unmarshal(message.Payload, &location); err != nil {
		slog.Warn("invalid location", "topic", message.Topic, "position", message.Position, "error", err)
		return nil
	}
	driver := strings.TrimSuffix(message.Topic, "/location")
	if math.Hypot(location.Latitude-pickupLatitude, location.Longitude-pickupLongitude) > pickupRadiusDegrees {
		delete(d.offerTokens, driver)
		return nil
	}
	if d.offerTokens[driver] == message.FencingToken {
		return nil
	}
	// The group passes a location only after its offer is acknowledged. After a crash the offer can
	// be repeated, and its ID lets the driver's app recognize that.
	_, err := d.conn.Publish(ctx, driver+"/offer", fmt.Appendf(nil, `{"id": %q}`, message.Position))
	if errors.Is(err, client.ErrUnknown) {
		_, err = d.conn.RetryPublish(ctx, err)
	}
	if err != nil {
		slog.Warn("offer failed", "topic", message.Topic, "attempt", message.Attempt, "error", err)
		return client.RetryAfter(0)
	}
	d.offerTokens[driver] = message.FencingToken
	return nil
}
