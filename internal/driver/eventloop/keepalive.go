package eventloop

import (
	"errors"

	"golang.org/x/sys/unix"
)

// TCP keepalive closes the socket of a vanished client whose protocol has no keepalive, after 7 minutes.
// The idle time is above the usual MQTT keepalives, so the probes wake no phone that pings by itself.
const (
	keepAliveIdleSeconds     = 330
	keepAliveIntervalSeconds = 30
	keepAliveProbeCount      = 3
)

// enableKeepAlive takes the operating system's option for the idle time as idleOption.
func enableKeepAlive(descriptor, idleOption int) error {
	return errors.Join(
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, idleOption, keepAliveIdleSeconds),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, keepAliveIntervalSeconds),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPCNT, keepAliveProbeCount),
	)
}
