package node

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"

	"github.com/hivelane/hivelane/internal/wire"
)

// DefaultPeerPort is the last of a node's five default ports. The client, admin, MQTT and WebSocket
// ports precede the peer port, so that --listen alone separates the nodes of one host.
const DefaultPeerPort = 7404

// DisabledAddress turns a listener off.
const DisabledAddress = "off"

// completeAddress returns address as HOST:PORT, with defaultPort if it names only a host.
func completeAddress(address string, defaultPort int) (host string, port int, err error) {
	address = strings.TrimSpace(address)
	if ip, err := netip.ParseAddr(strings.Trim(address, "[]")); err == nil {
		return ip.String(), defaultPort, nil
	}
	if _, err := strconv.Atoi(address); err == nil || address == "" {
		return "", 0, fmt.Errorf("address %q has no host, expected HOST:PORT", address)
	}
	if !strings.Contains(address, ":") {
		return address, defaultPort, nil
	}
	host, portText, splitError := net.SplitHostPort(address)
	number, parseError := strconv.ParseUint(portText, 10, 16)
	if splitError != nil || parseError != nil {
		return "", 0, fmt.Errorf("address %q is invalid, expected HOST:PORT with a port up to 65535", address)
	}
	return host, int(number), nil
}

func joinAddress(host string, port int) string {
	return net.JoinHostPort(host, strconv.Itoa(port))
}

func isWildcardHost(host string) bool {
	ip, err := netip.ParseAddr(host)
	return host == "" || err == nil && ip.IsUnspecified()
}

// resolveAddresses rewrites every address as HOST:PORT, and that of an unused listener as "".
func (c *Config) resolveAddresses() error {
	host, port, err := completeAddress(c.PeerListen, DefaultPeerPort)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	c.PeerListen = joinAddress(host, port)

	advertisedHost, advertisedPort, err := completeAddress(cmp.Or(c.Advertise, c.PeerListen), port)
	if err != nil {
		return fmt.Errorf("--advertise: %w", err)
	}
	if isWildcardHost(advertisedHost) {
		return fmt.Errorf("other nodes cannot dial %q: set --advertise to an address of this machine", cmp.Or(c.Advertise, c.PeerListen))
	}
	c.Advertise = joinAddress(advertisedHost, advertisedPort)

	for _, listener := range c.listListeners() {
		if *listener.address == DisabledAddress || !listener.isUsed {
			*listener.address = ""
			continue
		}
		listenerHost, listenerPort := host, 0
		if port != 0 {
			listenerPort = port + listener.portOffset
		}
		if *listener.address != "" {
			if listenerHost, listenerPort, err = completeAddress(*listener.address, listenerPort); err != nil {
				return fmt.Errorf("%s: %w", listener.flag, err)
			}
		}
		if listenerPort < 0 {
			return fmt.Errorf("--listen port %d leaves no default for %s", port, listener.flag)
		}
		*listener.address = joinAddress(listenerHost, listenerPort)
	}

	for flag, addresses := range map[string][]string{"--bootstrap": c.Bootstrap, "--join": c.Join} {
		for index, address := range addresses {
			host, port, err := completeAddress(address, DefaultPeerPort)
			if err != nil {
				return fmt.Errorf("%s: %w", flag, err)
			}
			addresses[index] = joinAddress(host, port)
		}
	}
	return nil
}

// validateDistinctPorts refuses two listeners on one port. With --reuse-port, both would get the other's clients.
func (c *Config) validateDistinctPorts() error {
	listeners := c.listListeners()
	for index, listener := range listeners {
		host, port, err := net.SplitHostPort(*listener.address)
		if err != nil || port == "0" {
			continue
		}
		for _, other := range listeners[:index] {
			otherHost, otherPort, _ := net.SplitHostPort(*other.address)
			if port == otherPort && (host == otherHost || isWildcardHost(host) || isWildcardHost(otherHost)) {
				return fmt.Errorf("%s %s and %s %s have the same port",
					other.flag, *other.address, listener.flag, *listener.address)
			}
		}
	}
	return nil
}

// listenerSetting describes one of a node's listen addresses.
type listenerSetting struct {
	flag       string
	address    *string
	portOffset int
	isUsed     bool
}

func (c *Config) listListeners() []listenerSetting {
	servesMQTT := c.Roles.Has(wire.RoleIngress) && c.Roles.Has(wire.RoleEgress)
	return []listenerSetting{
		{"--listen", &c.PeerListen, 0, true},
		{"--client-listen", &c.ClientListen, -4, c.servesClients()},
		{"--admin-listen", &c.AdminListen, -3, true},
		{"--mqtt-listen", &c.MQTTListen, -2, servesMQTT},
		{"--websocket-listen", &c.WebSocketListen, -1, servesMQTT},
	}
}

// getAdvertisedAddress returns how other machines reach listenAddress. It keeps a host name, because
// that is what the certificate has.
func getAdvertisedAddress(listenAddress, advertise string) string {
	host, port, _ := net.SplitHostPort(listenAddress)
	if isWildcardHost(host) {
		host, _, _ = net.SplitHostPort(advertise)
	}
	return net.JoinHostPort(host, port)
}

// fillBoundAddress replaces port 0 in address with the port that the kernel picked.
func fillBoundAddress(address, boundAddress string) string {
	host, port, _ := net.SplitHostPort(address)
	if port == "0" {
		_, port, _ = net.SplitHostPort(boundAddress)
	}
	return net.JoinHostPort(host, port)
}
