package target

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/nats-io/nats.go"
)

const (
	natsReconnectWait = 50 * time.Millisecond
	natsDialTimeout   = 5 * time.Second
	// natsInterestDelay covers the time in which a subscription reaches the other servers, which no reply confirms.
	natsInterestDelay = 100 * time.Millisecond
)

// subjectEscaper turns a topic into one subject token, so that the server's lookup is one hash probe.
// mqttSubjectEscaper does the same for the MQTT listener, which starts a new token at each "/".
var (
	subjectEscapes     = []string{"%", "%25", ".", "%2E", " ", "%20", "*", "%2A", ">", "%3E", "$", "%24"}
	subjectEscaper     = strings.NewReplacer(subjectEscapes...)
	mqttSubjectEscaper = strings.NewReplacer(append(subjectEscapes, "/", "%2F")...)
)

// natsClient is core NATS: no acknowledgment, no numbers and no history. A publish counts as acknowledged
// once the library has accepted it.
type natsClient struct {
	tlsConfig *tls.Config
	escaper   *strings.Replacer
}

func (natsClient) GetGuarantees() Guarantees {
	return Guarantees{Numbering: Unnumbered, ConfirmationDelay: natsInterestDelay}
}

type natsDialer DialFunc

func (dial natsDialer) Dial(_, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), natsDialTimeout)
	defer cancel()
	return dial(ctx, address)
}

func connectNATS(options ConnectOptions, extra ...nats.Option) (*nats.Conn, error) {
	extra = append(extra,
		nats.SetCustomDialer(natsDialer(options.Dial)), nats.DontRandomize(), nats.SkipHostLookup(), nats.IgnoreDiscoveredServers(),
		nats.Timeout(natsDialTimeout), nats.MaxReconnects(-1), nats.ReconnectWait(natsReconnectWait), nats.SkipSubjectValidation(),
		// The audit counts what a slow consumer loses; the default handler would print each occurrence.
		nats.ErrorHandler(func(*nats.Conn, *nats.Subscription, error) {}))
	return nats.Connect(strings.Join(options.Addresses, ","), extra...)
}

func (c natsClient) Connect(_ context.Context, options ConnectOptions) (Connection, error) {
	var extra []nats.Option
	if c.tlsConfig != nil {
		extra = append(extra, nats.Secure(c.tlsConfig))
	}
	connection, err := connectNATS(options, extra...)
	if err != nil {
		return nil, err
	}
	return natsConnection{connection, c.escaper}, nil
}

type natsConnection struct {
	connection *nats.Conn
	escaper    *strings.Replacer
}

func (c natsConnection) Publish(_ context.Context, topic string, payload []byte, completion Completion) {
	if c.connection.Publish(c.escaper.Replace(topic), payload) != nil {
		completion.Complete(Unknown, Position{})
		return
	}
	completion.Complete(Acknowledged, Position{})
}

func (c natsConnection) Subscribe(ctx context.Context, topic string, _ *Position, handler Handler) (Subscription, error) {
	unsubscribe, err := subscribeNATS(ctx, c.connection, c.escaper.Replace(topic), func(message *nats.Msg) {
		handler.HandleMessage(Position{}, message.Data)
	})
	return Subscription{Close: unsubscribe}, err
}

// subscribeNATS returns once the connected server has answered a PING that follows the SUB.
func subscribeNATS(ctx context.Context, connection *nats.Conn, subject string, handler nats.MsgHandler) (unsubscribe func(), err error) {
	subscription, err := connection.Subscribe(subject, handler)
	if err != nil {
		return nil, err
	}
	unsubscribe = func() { _ = subscription.Unsubscribe() } // It fails only on a closed connection.
	// A reconnect fails the pending flushes and sends the SUB again.
	for connection.FlushWithContext(ctx) != nil {
		select {
		case <-time.After(natsReconnectWait):
		case <-ctx.Done():
			unsubscribe()
			return nil, fmt.Errorf("wait for PONG: %w", ctx.Err())
		}
	}
	return unsubscribe, nil
}

func (c natsConnection) Close() {
	c.connection.Close()
}
