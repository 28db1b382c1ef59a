package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/wire"
)

// conditionalWriter publishes to one topic until the outcome is known. A conflict is a *client.ConflictError.
type conditionalWriter func(ctx context.Context, payload string, expected client.Position) (client.Position, error)

func newSDKWriter(conn *client.Conn, topic string) conditionalWriter {
	return func(ctx context.Context, payload string, expected client.Position) (client.Position, error) {
		position, err := conn.Publish(ctx, topic, []byte(payload), client.WithExpectedRetained(expected))
		for errors.Is(err, client.ErrUnknown) && ctx.Err() == nil {
			position, err = conn.RetryPublish(ctx, err)
		}
		if err != nil && !errors.Is(err, client.ErrRefused) {
			return position, fmt.Errorf("expected a refusal, got %s", err.Error())
		}
		return position, err
	}
}

// repeatOnGateways calls attempt with the next gateway after each error, until it gives a position or a conflict.
func repeatOnGateways(
	ctx context.Context, gateways []*devcluster.Node, attempt func(*devcluster.Node) (client.Position, error),
) (client.Position, error) {
	for index := 0; ; index++ {
		position, err := attempt(gateways[index%len(gateways)])
		if err == nil || errors.As(err, new(*client.ConflictError)) || ctx.Err() != nil {
			return position, err
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// convertAnswer takes the text of a position, which is empty in a conflict without a retained message.
func convertAnswer(positionText string, isConflict bool) (client.Position, error) {
	position, err := client.ParsePosition(positionText)
	if isConflict {
		return client.Position{}, &client.ConflictError{Current: position}
	}
	return position, err
}

// newHTTPWriter repeats a request with its payload as the Idempotency-Key.
func newHTTPWriter(gateways []*devcluster.Node, topic string) conditionalWriter {
	httpClient := &http.Client{Transport: new(http.Transport)}
	return func(ctx context.Context, payload string, expected client.Position) (client.Position, error) {
		return repeatOnGateways(ctx, gateways, func(gateway *devcluster.Node) (client.Position, error) {
			url := "http://" + strings.Split(gateway.WebSocketURL, "/")[2] + "/publish/" + topic + "?retain=true"
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(payload))
			if err != nil {
				return client.Position{}, err
			}
			request.Header.Set("Idempotency-Key", payload)
			if expected.IsZero() {
				request.Header.Set("If-None-Match", "*")
			} else {
				request.Header.Set("If-Match", strconv.Quote(expected.String()))
			}
			response, err := httpClient.Do(request)
			if err != nil {
				return client.Position{}, err
			}
			defer response.Body.Close()
			_, _ = io.Copy(io.Discard, response.Body) // The header has the outcome.
			isConflict := response.StatusCode == http.StatusPreconditionFailed
			return convertAnswer(strings.Trim(response.Header.Get("ETag"), `"`), isConflict)
		})
	}
}

// mqttWriter repeats a publish with its producer_id and counter, as an application does after a clean start.
type mqttWriter struct {
	gateways []*devcluster.Node
	topic    string
	counter  int
	// conn is nil after a failure.
	conn net.Conn
}

func (w *mqttWriter) publish(ctx context.Context, payload string, expected client.Position) (client.Position, error) {
	w.counter++
	request := &packets.Publish{Topic: w.topic, Payload: []byte(payload), Retain: true, QoS: 1, PacketID: 1}
	request.Properties = &packets.Properties{User: []packets.User{
		{Key: "expected_retained", Value: wire.FormatCondition(expected)},
		{Key: "producer_id", Value: w.topic}, {Key: "counter", Value: strconv.Itoa(w.counter)},
	}}
	return repeatOnGateways(ctx, w.gateways, func(gateway *devcluster.Node) (client.Position, error) {
		answer, err := w.sendPublish(ctx, gateway, request)
		if err != nil {
			w.conn = nil
			return client.Position{}, err
		}
		for _, property := range answer.Properties.User {
			if property.Key == "position" {
				return convertAnswer(property.Value, answer.ReasonCode == packets.PubackImplementationSpecificError)
			}
		}
		return client.Position{}, fmt.Errorf("PUBACK with reason %#x has no position", answer.ReasonCode)
	})
}

// sendPublish connects to gateway if necessary. Each connection closes when ctx ends.
func (w *mqttWriter) sendPublish(
	ctx context.Context, gateway *devcluster.Node, request *packets.Publish,
) (*packets.Puback, error) {
	if w.conn == nil {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", gateway.MQTTAddress)
		if err != nil {
			return nil, err
		}
		context.AfterFunc(ctx, func() { conn.Close() })
		w.conn = conn
		connect := &packets.Connect{ProtocolName: "MQTT", ProtocolVersion: 5, ClientID: w.topic, CleanStart: true}
		if _, err = exchangePackets[*packets.Connack](conn, connect); err != nil {
			return nil, err
		}
	}
	return exchangePackets[*packets.Puback](w.conn, request)
}

func exchangePackets[Answer packets.Packet](conn net.Conn, request io.WriterTo) (answer Answer, err error) {
	if _, err = request.WriteTo(conn); err != nil {
		return answer, err
	}
	received, err := packets.ReadPacket(conn)
	if err != nil {
		return answer, err
	}
	answer, isExpected := received.Content.(Answer)
	if !isExpected {
		return answer, fmt.Errorf("received %v, expected a %T", received, answer)
	}
	return answer, nil
}
