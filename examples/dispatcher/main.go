// Dispatcher finds a driver for each trip request. Its instances share the requests as a consumer group, so they can
// start and stop at any time. docs/tutorial.md runs it.
//
// Like the hivelane command, it reads $HIVELANE_SERVER, and for a secured cluster $HIVELANE_TLS_CA and $HIVELANE_TOKEN.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/hivelane/hivelane/client"
)

const (
	maxCandidates = 3
	readTimeout   = 10 * time.Second
	// stateLifetime exceeds the retention window, so a repeated request always finds its trip's state.
	stateLifetime = 24 * time.Hour
)

var offerTimeout = flag.Duration("offer-timeout", 15*time.Second, "time in which a driver must answer an offer")

// tripRequest is the payload of trip/ID/request. It lists the nearest driver first.
type tripRequest struct {
	Candidates []string `json:"candidates"`
}

// tripState is the retained message of trip/ID/state. A trip has none until it is assigned or cancelled.
type tripState struct {
	Status string `json:"status"`
	Driver string `json:"driver,omitempty"`
}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := consumeRequests(ctx)
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func consumeRequests(ctx context.Context) error {
	conn, err := connectToCluster(ctx)
	if err != nil {
		return err
	}
	defer conn.Close()
	// A call that outlasts this counts as hung, and its trip goes to another instance.
	callTimeout := time.Minute + *offerTimeout*maxCandidates
	member, err := conn.JoinGroup(ctx, "trip/+/request", "dispatch",
		client.WithConcurrency(1000), client.WithGroupTimeout(callTimeout))
	if err != nil {
		return err
	}
	log.Print("joined the group dispatch")
	return member.Consume(ctx, func(message client.GroupMessage, gap *client.GapError) error {
		if gap != nil {
			log.Printf("requests may have been missed: %v", gap)
			return nil
		}
		// After a signal, the running calls finish, so that no other instance repeats their offers.
		if err := dispatchTrip(context.WithoutCancel(ctx), conn, message.Message); err != nil {
			log.Printf("%s: attempt %d failed: %v", message.Topic, message.Attempt, err)
			return client.RetryAfter(0)
		}
		return nil
	})
}

// dispatchTrip gives a trip its first state. It is safe to repeat, and to run in two instances at once.
func dispatchTrip(ctx context.Context, conn *client.Conn, message client.Message) error {
	tripID := strings.Split(message.Topic, "/")[1]
	stateTopic := "trip/" + tripID + "/state"
	var request tripRequest
	if err := json.Unmarshal(message.Payload, &request); err != nil {
		log.Printf("trip %s: invalid request: %v", tripID, err)
		return nil // A retry would fail in the same way.
	}
	// This read only avoids needless offers. The state can still appear after it.
	readContext, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if _, err := conn.GetRetained(readContext, stateTopic); err == nil {
		log.Printf("trip %s: already has a state", tripID)
		return nil
	} else if !errors.Is(err, client.ErrNotFound) {
		return err
	}

	state, err := findDriver(ctx, conn, tripID, request.Candidates)
	if err != nil {
		return err
	}
	payload, _ := json.Marshal(state) // Strings always encode.
	_, err = conn.Publish(ctx, stateTopic, payload, client.WithExpectedAbsent(), client.WithExpiry(stateLifetime))
	if _, isConflict := errors.AsType[*client.ConflictError](err); isConflict {
		log.Printf("trip %s: conflict, another writer was first", tripID)
		return nil
	} else if err != nil {
		return err // If the outcome is unknown, the next attempt reads it.
	}
	log.Printf("trip %s: published %s", tripID, payload)
	return nil
}

// findDriver offers the trip to one candidate at a time, and returns the state that results.
func findDriver(ctx context.Context, conn *client.Conn, tripID string, candidates []string) (tripState, error) {
	for _, driver := range candidates[:min(len(candidates), maxCandidates)] {
		log.Printf("trip %s: offering to %q", tripID, driver)
		// The offer expires at this deadline, so a phone that reconnects later does not get it.
		offerContext, cancel := context.WithTimeout(ctx, *offerTimeout)
		reply, err := conn.Request(offerContext, "driver/"+driver+"/offer", []byte(tripID))
		cancel()
		switch {
		case errors.Is(err, client.ErrNoReply):
			log.Printf("trip %s: no reply from %q", tripID, driver)
		case err != nil:
			return tripState{}, err
		case string(reply.Payload) == "accept":
			return tripState{Status: "assigned", Driver: driver}, nil
		}
	}
	return tripState{Status: "no_driver"}, nil
}

func connectToCluster(ctx context.Context) (*client.Conn, error) {
	servers := os.Getenv("HIVELANE_SERVER")
	if servers == "" {
		return nil, errors.New("HIVELANE_SERVER is empty, expected HOST:PORT addresses that are separated by commas")
	}
	var tlsConfig *tls.Config
	if path := os.Getenv("HIVELANE_TLS_CA"); path != "" {
		certificates, err := os.ReadFile(path)
		if err != nil {
			return nil, fmt.Errorf("HIVELANE_TLS_CA: %w", err)
		}
		tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !tlsConfig.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("HIVELANE_TLS_CA: %s has no PEM certificate", path)
		}
	}
	return client.Connect(ctx, strings.Split(servers, ","), client.WithName("dispatcher"),
		client.WithTLS(tlsConfig), client.WithToken(os.Getenv("HIVELANE_TOKEN")),
		client.WithReplyPrefix("reply/dispatch"))
}
