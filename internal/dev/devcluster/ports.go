package devcluster

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"strconv"
)

const (
	// Ranges start at or above minRangePort, and below the ports that kernels give to outgoing connections.
	minRangePort, maxRangePort = 10_000, 32_000
	maxRangeAttemptCount       = 100
)

func formatLoopbackAddress(port int) string {
	return net.JoinHostPort(loopbackHost, strconv.Itoa(port))
}

// ReservePort is reservePort for any free port.
func ReservePort() (port int, reservation io.Closer, err error) { return reservePort(0) }

// openPortRange calls open for count consecutive ports, as the peer ports of a host are, and returns the first.
// A single port is the kernel's choice, for which open gets 0.
func openPortRange[T io.Closer](count int, open func(port int) (int, T, error)) (firstPort int, sockets []T, err error) {
	for range maxRangeAttemptCount {
		nextPort := 0
		if count > 1 {
			nextPort = minRangePort + rand.IntN(maxRangePort-minRangePort)
		}
		for len(sockets) < count && nextPort <= math.MaxUint16 {
			var socket T
			if nextPort, socket, err = open(nextPort); err != nil {
				break
			}
			sockets = append(sockets, socket)
			nextPort++
		}
		if len(sockets) == count {
			return nextPort - count, sockets, nil
		}
		for _, socket := range sockets {
			socket.Close()
		}
		sockets = nil
	}
	return 0, nil, fmt.Errorf("find %d consecutive free ports: %w", count, err)
}
