package target

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"

	"github.com/hivelane/hivelane/client"
)

type hivelaneClient struct {
	tlsConfig                    *tls.Config
	token                        string
	phonesUseSDK, servicesUseSDK bool
}

func (hivelaneClient) GetGuarantees() Guarantees {
	return Guarantees{Numbering: Consecutive, CanResume: true}
}

func (c hivelaneClient) Connect(ctx context.Context, options ConnectOptions) (Connection, error) {
	tlsConfig, usesSDK := options.addTLSSessions(c.tlsConfig), c.servicesUseSDK
	if options.IsPhone {
		usesSDK = c.phonesUseSDK
	}
	if !usesSDK && options.DialPolled != nil {
		return connectCoreClient(ctx, options, tlsConfig, c.token)
	}
	settings := []client.Option{client.WithDialer(preferFirstAddress(options)), client.WithTLS(tlsConfig), client.WithToken(c.token)}
	if options.Keepalive > 0 {
		settings = append(settings, client.WithKeepalive(options.Keepalive))
	}
	connection, err := client.Connect(ctx, options.Addresses, settings...)
	if err != nil {
		return nil, err
	}
	return hivelaneConnection{connection}, nil
}

// addressPreference swaps the client's first, random choice with the preferred address, as a load balancer
// would. With few connections, a random choice would load the servers unevenly and differently in each run.
type addressPreference struct {
	preferred, firstChoice string
}

func (p *addressPreference) replaceAddress(address string) string {
	switch p.firstChoice = cmp.Or(p.firstChoice, address); address {
	case p.firstChoice:
		return p.preferred
	case p.preferred:
		return p.firstChoice
	}
	return address
}

func preferFirstAddress(options ConnectOptions) DialFunc {
	var mutex sync.Mutex
	preference := addressPreference{preferred: options.Addresses[0]}
	return func(ctx context.Context, address string) (net.Conn, error) {
		mutex.Lock()
		address = preference.replaceAddress(address)
		mutex.Unlock()
		return options.Dial(ctx, address)
	}
}

type hivelaneConnection struct {
	connection *client.Conn
}

// hivelanePublish binds a Completion to the SDK's callback without a closure per publish.
type hivelanePublish struct {
	completion Completion
	done       func(client.Position, error)
}

var hivelanePublishes sync.Pool

func (p *hivelanePublish) complete(position client.Position, err error) {
	completion := p.completion
	p.completion = nil
	hivelanePublishes.Put(p)
	completion.Complete(convertOutcome(err), Position(position))
}

func convertOutcome(err error) Outcome {
	switch {
	case err == nil:
		return Acknowledged
	case errors.Is(err, client.ErrRefused):
		return Refused
	}
	return Unknown
}

// reportGap takes the cursors before and after the gap.
func reportGap(handler Handler, after, next client.Position) {
	handler.HandleNotice(Position(after), Position{Epoch: next.Epoch, Sequence: next.Sequence + 1})
}

func (c hivelaneConnection) Publish(ctx context.Context, topic string, payload []byte, completion Completion) {
	p, isRecycled := hivelanePublishes.Get().(*hivelanePublish)
	if !isRecycled {
		p = &hivelanePublish{}
		p.done = p.complete
	}
	p.completion = completion
	if err := c.connection.PublishAsync(ctx, topic, payload, p.done); err != nil {
		p.complete(client.Position{}, err)
	}
}

func (c hivelaneConnection) Subscribe(ctx context.Context, topic string, after *Position, handler Handler) (Subscription, error) {
	options := []client.SubscribeOption{client.WithHandler(func(message client.Message, err error) {
		if err == nil {
			handler.HandleMessage(Position(message.Position), message.Payload)
		} else if gap, isGap := errors.AsType[*client.GapError](err); isGap {
			reportGap(handler, gap.After, gap.Next)
		} else {
			handler.HandleFailure(err)
		}
	})}
	if after != nil {
		options = append(options, client.WithResumeAfter(client.Position(*after)))
	}
	subscription, err := c.connection.Subscribe(ctx, topic, options...)
	if err != nil {
		return Subscription{}, err
	}
	return Subscription{Start: Position(subscription.StartPosition()), Close: func() { subscription.Close() }}, nil
}

func (c hivelaneConnection) Close() {
	c.connection.Close()
}
