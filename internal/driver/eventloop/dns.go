package eventloop

import (
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"time"
)

// recordAttemptDelay is the head start of one address record over the next, as in RFC 8305.
const recordAttemptDelay = 250 * time.Millisecond

// LookupFunc returns the address records of a host name.
type LookupFunc func(ctx context.Context, host string) ([]string, error)

// listRecords resolves address anew and returns its records as IP:PORT, in random order. The kernel of a
// paused process still accepts connections, so a fixed order would send every redial to the same process.
func (d PeerDialer) listRecords(ctx context.Context, address string) ([]string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if _, err := netip.ParseAddr(host); err == nil {
		return []string{address}, nil
	}
	lookup := d.LookupHost
	if lookup == nil {
		lookup = net.DefaultResolver.LookupHost
	}
	hosts, err := lookup(ctx, host)
	records := make([]string, len(hosts))
	for index, hostIndex := range rand.Perm(len(hosts)) {
		records[index] = net.JoinHostPort(hosts[hostIndex], port)
	}
	return records, err
}

// dialFirst returns the first connection that dialRecord completes, and closes any other. Each attempt starts
// after recordAttemptDelay, or as soon as an earlier one fails.
func dialFirst(ctx context.Context, records []string, dialRecord func(context.Context, string) (*peerConn, error)) (winner *peerConn, err error) {
	type attemptResult struct {
		conn *peerConn
		err  error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan attemptResult)
	var failures []error
	for pendingCount := 0; pendingCount > 0 || len(records) > 0; {
		var nextAttempt <-chan time.Time
		if len(records) > 0 {
			go func(record string) {
				conn, err := dialRecord(ctx, record)
				results <- attemptResult{conn, err}
			}(records[0])
			pendingCount++
			records, nextAttempt = records[1:], time.After(recordAttemptDelay)
		}
		select {
		case <-nextAttempt:
		case result := <-results:
			pendingCount--
			switch {
			case result.err != nil:
				failures = append(failures, result.err)
			case winner != nil:
				_ = result.conn.Close()
			default:
				winner, records = result.conn, nil
				cancel()
			}
		}
	}
	if winner != nil {
		return winner, nil
	}
	if len(failures) == 0 {
		return nil, errors.New("the host name has no address record")
	}
	return nil, errors.Join(failures...)
}
