package target

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"

	"github.com/hivelane/hivelane/client"
)

type hivelaneClient struct {
	tlsConfig *tls.Config
	token     string
}

func (hivelaneClient) GetGuarantees() Guarantees {
	return Guarantees{Numbering: Consecutive, CanResume: true}
}

func (c hivelaneClient) Connect(ctx context.Context, options ConnectOptions) (Connection, error) {
	settings := []client.Option{client.WithDialer(preferFirstAddress(options)), client.WithTLS(c.tlsConfig), client.WithToken(c.token)}
	if options.Keepalive > 0 {
		settings = append(settings, client.WithKeepalive(options.Keepalive))
	}
	connection, err := client.Connect(ctx, options.Addresses, settings...)
	if err != nil {
		return nil, err
	}
	return hivelaneConnection{connection}, nil
}

// preferFirstAddress swaps the SDK's first, random choice with the preferred address, as a load balancer
// would. With few connections, a random choice would load the servers unevenly and differently in each run.
func preferFirstAddress(options ConnectOptions) DialFunc {
	var once sync.Once
	var firstChoice string
	return func(ctx context.Context, address string) (net.Conn, error) {
		once.Do(func() { firstChoice = address })
		switch address {
		case firstChoice:
			address = options.Addresses[0]
		case options.Addresses[0]:
			address = firstChoice
		}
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
	outcome, completion := Acknowledged, p.completion
	p.completion = nil
	hivelanePublishes.Put(p)
	if errors.Is(err, client.ErrRefused) {
		outcome = Refused
	} else if err != nil {
		outcome = Unknown
	}
	completion.Complete(outcome, Position(position))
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
			handler.HandleNotice(Position(gap.After), Position{Epoch: gap.Next.Epoch, Sequence: gap.Next.Sequence + 1})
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
