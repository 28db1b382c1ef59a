package target

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"strings"

	"github.com/hivelane/hivelane/internal/base/textfile"
)

// The names of the targets.
const (
	Hivelane      = "hivelane"
	NATSCore      = "nats-core"
	NATSJetStream = "nats-jetstream"
	Mosquitto     = "mosquitto"
	// Null speaks the client protocol and neither replicates nor retains. It measures the generator.
	Null = "null"
	// Floor is the do-nothing relay chain. It runs only the workloads that package floor writes.
	Floor = "floor"
)

// Names lists the targets that run any workload.
var Names = []string{Hivelane, NATSCore, NATSJetStream, Mosquitto, Null}

// Config selects a client library and its settings.
type Config struct {
	Name string
	// StreamCount is the number of JetStream streams over which the topics are spread.
	StreamCount int
	// PhonesUseSDK gives each of Hivelane's phones a client.Conn instead of a share of an event loop. It doubles
	// the generator's cost per message, so it is for measuring the SDK (journal/benchmark-generator.md).
	PhonesUseSDK bool
	// PhonesUseMQTT makes Hivelane's phones use MQTT 5 instead of the SDK.
	PhonesUseMQTT bool
	QoS           uint8
	// CACertificate, in PEM, turns TLS on. Token is a Hivelane client token.
	CACertificate []byte
	Token         string
}

// ReadCredentials sets CACertificate and Token from files. It skips an empty path.
func (c *Config) ReadCredentials(caPath, tokenPath string) (err error) {
	if caPath != "" {
		if c.CACertificate, err = textfile.Read(caPath); err != nil {
			return err
		}
	}
	if tokenPath != "" {
		var token []byte
		token, err = textfile.Read(tokenPath)
		c.Token = strings.TrimSpace(string(token))
	}
	return err
}

// NewClient returns the client of a target.
func NewClient(config Config) (Client, error) {
	var tlsConfig *tls.Config
	if len(config.CACertificate) > 0 {
		tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if !tlsConfig.RootCAs.AppendCertsFromPEM(config.CACertificate) {
			return nil, errors.New("the CA file has no PEM certificate")
		}
	}
	switch config.Name {
	case Hivelane:
		sdk := hivelaneClient{tlsConfig, config.Token, config.PhonesUseSDK}
		if config.PhonesUseMQTT {
			return mixedClient{mqttClient{tlsConfig: tlsConfig, token: config.Token, qos: config.QoS, hasPositions: config.QoS > 0}, sdk}, nil
		}
		return sdk, nil
	case Null:
		return nullClient{hivelaneClient{phonesUseSDK: config.PhonesUseSDK}}, nil
	case NATSCore:
		return natsClient{}, nil
	case NATSJetStream:
		return jetStreamClient{config.StreamCount}, nil
	case Mosquitto:
		return mqttClient{tlsConfig: tlsConfig, qos: config.QoS}, nil
	case Floor:
		return floorClient{}, nil
	}
	return nil, fmt.Errorf("target %q is not one of %q", config.Name, Names)
}

type nullClient struct {
	hivelaneClient
}

func (nullClient) GetGuarantees() Guarantees {
	return Guarantees{Numbering: Consecutive}
}

// mixedClient has the guarantees of its phones, which are the weaker ones.
type mixedClient struct {
	phones, services Client
}

func (c mixedClient) Connect(ctx context.Context, options ConnectOptions) (Connection, error) {
	if options.IsPhone {
		return c.phones.Connect(ctx, options)
	}
	return c.services.Connect(ctx, options)
}

func (c mixedClient) GetGuarantees() Guarantees {
	return c.phones.GetGuarantees()
}

// dialSecurely adds TLS to dial unless config is nil. The handshake happens with the first read or write.
func dialSecurely(ctx context.Context, dial DialFunc, address string, config *tls.Config) (net.Conn, error) {
	socket, err := dial(ctx, address)
	if err != nil || config == nil {
		return socket, err
	}
	hostName, _, _ := net.SplitHostPort(address) // The dial has parsed it.
	config = config.Clone()
	config.ServerName = cmp.Or(config.ServerName, hostName)
	return tls.Client(socket, config), nil
}
