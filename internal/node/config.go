package node

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"regexp"
	"time"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/broker"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/driver/eventloop"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/node/engine"
	"github.com/hivelane/hivelane/internal/node/host"
	"github.com/hivelane/hivelane/internal/node/savedir"
	"github.com/hivelane/hivelane/internal/peer/trunk"
	"github.com/hivelane/hivelane/internal/wire"
)

// The default settings of a new cluster.
const (
	DefaultShardCount   = 1024
	DefaultReplicaCount = 3
	DefaultRetention    = 10 * time.Minute
)

const (
	// DefaultDrainRate is low enough for the other gateways to accept the clients without delaying deliveries.
	DefaultDrainRate = 2000
	// DefaultShutdownTimeout outlasts the longest call that a group's member may make by default: 30 s, or the Keep
	// Alive of an MQTT member, which is 60 s in the common libraries. A drain ends as soon as its clients have left.
	DefaultShutdownTimeout = 75 * time.Second
	// DefaultSafeStopTimeout outlasts any outage of another host, because a stop that is not safe loses messages.
	DefaultSafeStopTimeout = 30 * 24 * time.Hour

	minRetention = time.Second
	// minMemoryLimitBytes catches a size that lacks its unit.
	minMemoryLimitBytes = 4 << 20
)

// namePattern keeps names usable in commands, URLs, logs and metric labels without quoting. A counted repetition
// would add a millisecond to the start of every command, so maxNameLength is checked separately.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._:@/-]*$`)

const maxNameLength = 253

// Config holds a node's settings. Each field is the flag of `hivelane node` that its errors name.
type Config struct {
	Name, Machine, Zone string
	Roles               wire.Roles
	DataDirectory       string
	// IsRestored means that DataDirectory is from a backup.
	IsRestored      bool
	Bootstrap, Join []string
	// Cluster takes effect only when this node is a founder of a new cluster.
	Cluster wire.Cluster
	// ExplicitSettings has those fields of Cluster that the operator has set; the others are zero.
	ExplicitSettings wire.Cluster
	RepairDelay      time.Duration
	RequireZone      bool

	PeerListen, Advertise                                  string
	ClientListen, AdminListen, MQTTListen, WebSocketListen string
	PeerSource                                             net.IP
	ProxyProtocol, ReusePort                               bool
	UseRings                                               bool
	TrunkCount                                             int
	WebSocketOrigins                                       []string

	// Auth is in use if its Directory is set.
	Auth     auth.Config
	Insecure bool

	Loop    eventloop.Config
	Broker  broker.Config
	Gateway gateway.Config

	// DrainRate is the number of clients per second that a stopping gateway moves away.
	DrainRate       int
	ShutdownTimeout time.Duration
	// SafeStopTimeout is how long a broker defers its shutdown while that is not safe.
	SafeStopTimeout time.Duration
	// IsSafeStopExplicit is true if the operator has set SafeStopTimeout.
	IsSafeStopExplicit bool

	// Supervision is nil unless `hivelane serve` has started the node.
	Supervision *Supervision

	// Settings has the values of the flags, for operators to read.
	Settings map[string]string
	Version  string
	Logger   *slog.Logger
}

func (c *Config) isBroker() bool { return c.Roles.Has(wire.RoleBroker) }

func (c *Config) servesClients() bool { return c.Roles.Has(wire.RoleIngress | wire.RoleEgress) }

// Resolve fills in the defaults that depend on the host or on other settings, and reports every
// setting that is invalid. It must precede Run.
func (c *Config) Resolve() error {
	addressError := c.resolveAddresses()
	if addressError == nil {
		addressError = errors.Join(c.validateDistinctPorts(), c.validateExposure())
	}
	return errors.Join(c.resolveIdentity(), c.validateMembership(), addressError, c.ResolveLimits(), c.Gateway.Validate(),
		c.validateOrigins(),
		ValidateClusterSettings(c.Cluster.ShardCount, c.Cluster.ReplicaCount, c.Cluster.Retention))
}

func (c *Config) validateOrigins() error {
	if err := eventloop.ValidateOrigins(c.WebSocketOrigins); err != nil {
		return fmt.Errorf("--websocket-origin: %w", err)
	}
	return nil
}

func (c *Config) resolveIdentity() error {
	var errs []error
	if c.Name == "" {
		errs = append(errs, errors.New("--name is required: it identifies the node across restarts"))
	}
	if c.Roles == 0 {
		errs = append(errs, errors.New("--roles is required: one or more of broker, ingress and egress"))
	}
	if c.Machine == "" {
		var err error
		c.Machine, err = host.GetMachineName()
		switch {
		case err == nil:
		case c.isBroker():
			errs = append(errs, fmt.Errorf("--machine is required, so that a group's replicas are on distinct machines: %w", err))
		default:
			c.Machine = c.Name // The node holds no replica, so it can count as a machine of its own.
		}
	}
	if c.RequireZone && c.Zone == "" {
		errs = append(errs, errors.New("--require-zone is set, but --zone is empty: name this node's zone, or any one name on all nodes if there is only one zone"))
	}
	for _, setting := range [][2]string{{"--name", c.Name}, {"--machine", c.Machine}, {"--zone", c.Zone}} {
		if flag, value := setting[0], setting[1]; value != "" && !namePattern.MatchString(value) || len(value) > maxNameLength {
			errs = append(errs, fmt.Errorf("%s %q is invalid, expected a letter or digit and then up to 252 letters, digits and . _ : @ / -", flag, value))
		}
	}
	return errors.Join(errs...)
}

func (c *Config) validateMembership() error {
	switch {
	case len(c.Bootstrap) > 0 && len(c.Join) > 0:
		return errors.New("--bootstrap and --join are both set: founders take --bootstrap, and all other nodes --join")
	case len(c.Bootstrap) == 0 && len(c.Join) == 0:
		return errors.New("--bootstrap (the founding brokers of a new cluster) or --join (brokers of an existing one) is required")
	case len(c.Bootstrap) > 0 && c.Roles != 0 && !c.isBroker():
		return errors.New("--bootstrap needs the broker role: other nodes take --join")
	case c.isBroker() && c.DataDirectory == "":
		return errors.New("--data-dir is required for the broker role")
	}
	return nil
}

// validateExposure refuses to serve beyond this host without credentials, unless the operator insists.
func (c *Config) validateExposure() error {
	if c.Auth.Directory != "" {
		if c.Insecure {
			return errors.New("--credentials and --insecure are both set: with credentials, every port requires TLS")
		}
		return c.Auth.ValidateJWKS()
	}
	if c.Auth.JWKSURL != "" || c.Auth.Issuer != "" || c.Auth.Audience != "" {
		return errors.New("--jwks-url, --token-issuer and --token-audience need --credentials")
	}
	for _, listener := range c.listListeners() {
		if address := *listener.address; address != "" && !c.Insecure && !eventloop.IsLoopbackHost(address) {
			return fmt.Errorf("%s %s is reachable from other machines: set --credentials (see `hivelane credentials`), "+
				"or --insecure to let anyone who reaches it read, publish and administer", listener.flag, address)
		}
	}
	return nil
}

// ResolveLimits is the part of Resolve that concerns memory, connections and timeouts.
func (c *Config) ResolveLimits() (err error) {
	if c.Broker.MemoryLimitBytes == 0 {
		if c.Broker.MemoryLimitBytes, err = host.GetDefaultMemoryLimit(); err != nil {
			return fmt.Errorf("--memory-limit is required: %w", err)
		}
	}
	c.Gateway.MemoryLimitBytes, c.Gateway.UsesTLS = c.Broker.MemoryLimitBytes, c.Auth.Directory != ""
	if c.isBroker() {
		c.Gateway.MemoryLimitBytes = engine.ComputeGatewayLimit(c.Broker.MemoryLimitBytes, 0)
	}
	switch limit := c.Broker.MemoryLimitBytes; {
	case limit != 0 && limit < minMemoryLimitBytes:
		return fmt.Errorf("--memory-limit is %d bytes, expected at least 4MiB", limit)
	case min(c.Broker.RelayFanOut, c.Loop.MaxClientConnections) < 0 || c.RepairDelay < 0:
		return fmt.Errorf("--relay-fan-out=%d, --max-connections=%d, --repair-delay=%s: a value is negative",
			c.Broker.RelayFanOut, c.Loop.MaxClientConnections, c.RepairDelay)
	case c.TrunkCount < trunk.Automatic:
		return fmt.Errorf("--trunks=%d, expected a count, or %d for the default", c.TrunkCount, trunk.Automatic)
	case c.DrainRate <= 0:
		return fmt.Errorf("--drain-rate=%d, expected a positive number", c.DrainRate)
	case c.SafeStopTimeout < 0:
		return fmt.Errorf("--safe-stop-timeout=%s, expected 0 or a positive duration", c.SafeStopTimeout)
	case c.ShutdownTimeout <= 0:
		return fmt.Errorf("--shutdown-timeout=%s, expected a positive duration", c.ShutdownTimeout)
	}
	if err := eventloop.CheckConnectionLimit(c.Loop.MaxClientConnections); err != nil {
		return fmt.Errorf("--max-connections: %w", err)
	}
	if c.isBroker() && c.DataDirectory != "" && c.Broker.Save.Mode != broker.SaveOff {
		return savedir.CheckMemoryLimit(c.DataDirectory, c.Broker.MemoryLimitBytes)
	}
	return nil
}

// ValidateClusterSettings checks the settings that are fixed when a cluster is created.
func ValidateClusterSettings(shardCount, replicaCount int, retention time.Duration) error {
	switch {
	case shardCount < 1 || shardCount > control.MaxShardCount:
		return fmt.Errorf("--shards=%d, expected 1 to %d", shardCount, control.MaxShardCount)
	case replicaCount < 1 || replicaCount > control.MaxReplicaCount || replicaCount%2 == 0:
		return fmt.Errorf("--replicas=%d, expected an odd number (2f+1) from 1 to %d", replicaCount, control.MaxReplicaCount)
	case retention < minRetention:
		return fmt.Errorf("--retention=%s, expected at least %s", retention, minRetention)
	}
	return nil
}
