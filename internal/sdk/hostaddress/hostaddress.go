// Package hostaddress resolves the addresses that users give to clients and commands.
//
// net.Dial tries a name's next address only if a connection fails. A paused server accepts connections,
// so callers that must get past one take each address as a server of its own.
package hostaddress

import (
	"cmp"
	"context"
	"net"
)

// Resolve returns an IP:PORT for each address record of the host in address, a HOST:PORT. The result has
// at least one element unless there is an error.
func Resolve(ctx context.Context, address string) ([]string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	// An empty host is the local system, as for net.Dial.
	addresses, err := net.DefaultResolver.LookupHost(ctx, cmp.Or(host, "localhost"))
	for index, ip := range addresses {
		addresses[index] = net.JoinHostPort(ip, port)
	}
	return addresses, err
}
