package target

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"strings"

	"github.com/golang-jwt/jwt/v5"

	"github.com/hivelane/hivelane/internal/base/textfile"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
)

// The names of the targets.
const (
	Hivelane      = "hivelane"
	NATSCore      = "nats-core"
	NATSJetStream = "nats-jetstream"
	// NATSMQTT has the phones on NATS's MQTT listener, and the services on core NATS.
	NATSMQTT  = "nats-mqtt"
	Mosquitto = "mosquitto"
	// Null speaks the client protocol and neither replicates nor retains. It measures the generator.
	Null = "null"
	// Floor is the do-nothing relay chain. It runs only the workloads that package floor writes.
	Floor = "floor"
)

// Names lists the targets that run any workload.
var Names = []string{Hivelane, NATSCore, NATSJetStream, NATSMQTT, Mosquitto, Null}

// Config selects a client library and its settings.
type Config struct {
	Name string
	// StreamCount is the number of JetStream streams over which the topics are spread.
	StreamCount int
	// PhonesUseSDK and ServicesUseSDK give each of those clients a client.Conn instead of a share of an event loop.
	// That doubles the generator's cost per message, so they are for measuring the SDK (journal/benchmark-generator.md).
	PhonesUseSDK, ServicesUseSDK bool
	// PhonesUseMQTT makes the phones connect to Addresses.MQTT. It is always true for NATSMQTT.
	PhonesUseMQTT bool
	QoS           uint8
	// CACertificate, in PEM, turns TLS on. Token is a Hivelane client token.
	CACertificate []byte
	Token         string
	// TokenKey, in PEM, signs a token for each real phone.
	TokenKey []byte
}

// ReadCredentials sets CACertificate, Token and TokenKey from files. It skips an empty path.
func (c *Config) ReadCredentials(caPath, tokenPath, tokenKeyPath string) (err error) {
	if tokenKeyPath != "" {
		if c.TokenKey, err = textfile.Read(tokenKeyPath); err != nil {
			return err
		}
	}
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
	native := hivelaneClient{tlsConfig, config.Token, config.PhonesUseSDK, config.ServicesUseSDK}
	switch config.Name {
	case Hivelane:
		if config.PhonesUseMQTT {
			phones := &mqttClient{version: packet.Version5, tlsConfig: tlsConfig, token: config.Token, qos: config.QoS, hasPositions: true}
			if len(config.TokenKey) > 0 {
				var err error
				if phones.tokenKey, err = jwt.ParseECPrivateKeyFromPEM(config.TokenKey); err != nil {
					return nil, fmt.Errorf("parse the key that signs tokens: %w", err)
				}
			}
			return mixedClient{phones, native, phones.GetGuarantees()}, nil
		}
		return native, nil
	case Null:
		return nullClient{native}, nil
	case NATSCore:
		return natsClient{escaper: subjectEscaper}, nil
	case NATSMQTT:
		return mixedClient{
			phones:     &mqttClient{version: packet.Version311, tlsConfig: tlsConfig, qos: config.QoS, mapTopic: mqttSubjectEscaper.Replace},
			services:   natsClient{tlsConfig, mqttSubjectEscaper},
			guarantees: natsClient{}.GetGuarantees(),
		}, nil
	case NATSJetStream:
		return jetStreamClient{config.StreamCount}, nil
	case Mosquitto:
		return &mqttClient{version: packet.Version5, tlsConfig: tlsConfig, qos: config.QoS}, nil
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

type mixedClient struct {
	phones, services Client
	// guarantees are those of the weaker one.
	guarantees Guarantees
}

func (c mixedClient) Connect(ctx context.Context, options ConnectOptions) (Connection, error) {
	if options.IsPhone {
		return c.phones.Connect(ctx, options)
	}
	return c.services.Connect(ctx, options)
}

func (c mixedClient) GetGuarantees() Guarantees {
	return c.guarantees
}

func addServerName(config *tls.Config, address string) *tls.Config {
	config = config.Clone()
	config.ServerName, _, _ = net.SplitHostPort(address) // The dial has parsed it.
	return config
}
