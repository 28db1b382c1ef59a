package node

import (
	"errors"
	"fmt"
	"net"

	"github.com/hivelane/hivelane/internal/auth"
)

// CheckMachine reports why Run would fail on this machine with a resolved config, apart from the data directory. It
// can run beside the node that is to be replaced, so it cannot tell whether the ports are free. It dials nothing.
func (c *Config) CheckMachine() error {
	var errs []error
	if c.Auth.Directory != "" {
		if err := auth.CheckDirectory(c.Auth); err != nil {
			errs = append(errs, fmt.Errorf("--credentials: %w", err))
		}
	}
	isChecked := map[string]bool{}
	checkHost := func(flag, host string) {
		if isWildcardHost(host) || isChecked[host] {
			return
		}
		isChecked[host] = true
		if listener, err := net.Listen("tcp", joinAddress(host, 0)); err != nil {
			errs = append(errs, fmt.Errorf("%s: %s is not an address of this machine: %w", flag, host, err))
		} else {
			listener.Close()
		}
	}
	for _, listener := range c.listListeners() {
		if host, _, err := net.SplitHostPort(*listener.address); err == nil {
			checkHost(listener.flag, host)
		}
	}
	if c.PeerSource != nil {
		checkHost("--peer-source", c.PeerSource.String())
	}
	return errors.Join(errs...)
}
