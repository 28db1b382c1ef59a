package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"

	"github.com/hivelane/hivelane/client"
)

// In these examples, getServers returns a list such as []string{"gateway-0:7400", "gateway-1:7400"}.

func Example() {
	ctx := context.Background()
	conn, err := client.Connect(ctx, getServers())
	if err != nil {
		log.Panic(err)
	}
	defer conn.Close()

	subscription, err := conn.Subscribe(ctx, "trip/42")
	if err != nil {
		log.Panic(err)
	}
	if _, err := conn.Publish(ctx, "trip/42", []byte("driver arriving")); err != nil {
		log.Panic(err)
	}
	for message, err := range subscription.ReceiveMessages(ctx) {
		if gap, isGap := errors.AsType[*client.GapError](err); isGap {
			log.Print(gap) // Reload the trip's state; the subscription continues.
			continue
		} else if err != nil {
			log.Panic(err)
		}
		fmt.Printf("%s: %s\n", message.Topic, message.Payload)
		subscription.Close()
	}
	// Output: trip/42: driver arriving
}

func ExampleConn_PublishAsync() {
	ctx := context.Background()
	conn, err := client.Connect(ctx, getServers())
	if err != nil {
		log.Panic(err)
	}
	defer conn.Close()

	acknowledgedCount := 0
	done := func(_ client.Position, err error) {
		if err == nil {
			acknowledgedCount++
		}
	}
	for index := range 1000 {
		if err := conn.PublishAsync(ctx, "driver/7/location", fmt.Append(nil, index), done); err != nil {
			log.Panic(err)
		}
	}
	if err := conn.Flush(ctx); err != nil {
		log.Panic(err)
	}
	fmt.Println(acknowledgedCount, "acknowledged")
	// Output: 1000 acknowledged
}

func ExampleConn_RetryPublish() {
	ctx := context.Background()
	conn, err := client.Connect(ctx, getServers())
	if err != nil {
		log.Panic(err)
	}
	defer conn.Close()

	_, err = conn.Publish(ctx, "trip/43/payment", []byte("captured"))
	if errors.Is(err, client.ErrUnknown) {
		_, err = conn.RetryPublish(ctx, err)
	}
	switch {
	case err == nil:
		fmt.Println("published once")
	case errors.Is(err, client.ErrRefused):
		fmt.Println("never delivered:", err)
	default:
		fmt.Println("delivered once or not at all:", err)
	}
	// Output: published once
}

func ExampleWithResumeAfter() {
	ctx := context.Background()
	conn, err := client.Connect(ctx, getServers())
	if err != nil {
		log.Panic(err)
	}
	defer conn.Close()

	lastSeen, err := conn.Publish(ctx, "trip/44", []byte("accepted"))
	if err != nil {
		log.Panic(err)
	}
	if _, err := conn.Publish(ctx, "trip/44", []byte("arriving")); err != nil {
		log.Panic(err)
	}
	subscription, err := conn.Subscribe(ctx, "trip/44", client.WithResumeAfter(lastSeen))
	if err != nil {
		log.Panic(err)
	}
	for message, err := range subscription.ReceiveMessages(ctx) {
		fmt.Println(string(message.Payload), err)
		break
	}
	// Output: arriving <nil>
}

func ExampleWithCheckpoint() {
	ctx := context.Background()
	conn, err := client.Connect(ctx, getServers())
	if err != nil {
		log.Panic(err)
	}
	defer conn.Close()
	if _, err := conn.Publish(ctx, "city/7/driver-1/location", []byte("52.52,13.40")); err != nil {
		log.Panic(err)
	}

	const instanceIndex, instanceCount = 0, 1
	subscription, err := conn.Subscribe(ctx, "city/7/+/location",
		client.WithPartition(instanceIndex, instanceCount), client.WithCheckpoint("pricing"))
	if err != nil {
		log.Panic(err)
	}
	for message, err := range subscription.ReceiveMessages(ctx) {
		fmt.Println(message.Topic, string(message.Payload), err)
		subscription.Close()
	}
	if err := subscription.SaveCheckpoint(ctx); err != nil {
		log.Panic(err)
	}
	// Output: city/7/driver-1/location 52.52,13.40 <nil>
}
