package auth

import (
	"cmp"
	"context"
	"errors"
	"time"
)

// expiryWarningInterval separates the log entries for a certificate that is due for renewal.
const expiryWarningInterval = time.Hour

// Watch runs until ctx ends. It warns of certificates that are due for renewal, and calls handleKeyRemoval
// after Identity.IsRevoked has become true for the identities of some key.
func (c *Credentials) Watch(ctx context.Context, handleKeyRemoval func()) {
	warnedAt := make(map[string]time.Time)
	for {
		// Files are reloaded on use, so this is what notices a removal on a node without new connections.
		c.keys.getKeys()
		for _, expiry := range c.ListCertificateExpiries() {
			now := time.Now()
			if problem := expiry.DescribeProblem(now); problem != "" && now.Sub(warnedAt[expiry.Name]) >= expiryWarningInterval {
				warnedAt[expiry.Name] = now
				c.logger.Warn("certificate is due for renewal", "certificate", expiry.Name, "problem", problem)
			}
		}
		select {
		case <-c.keyRemovals:
			handleKeyRemoval()
		case <-time.After(reloadInterval):
		case <-ctx.Done():
			return
		}
	}
}

// CheckFiles returns an error while a credential file is invalid or missing, or its read hangs. The zero Credentials
// has no files.
func (c *Credentials) CheckFiles() error {
	if c.peer == nil {
		return nil
	}
	err := cmp.Or(c.peer.checkRead(), c.server.checkRead(), c.adminTokenHashes.checkRead(), c.viewerTokenHashes.checkRead())
	if file, isFile := c.keys.(keyFile); isFile {
		err = cmp.Or(err, file.checkRead())
	}
	return cmp.Or(err, c.layout.checkRead())
}

// CheckTokenKeys returns an error while the node can verify no token. The zero Credentials needs no keys.
func (c *Credentials) CheckTokenKeys() error {
	if c.keys != nil && len(c.keys.getKeys()) == 0 {
		return errors.New("the node has not fetched a usable token key from --jwks-url yet")
	}
	return nil
}
