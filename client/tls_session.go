package client

import (
	"crypto/tls"
	"sync/atomic"
)

// lastSessionCache offers a connection's latest TLS session to whichever gateway it dials next. The library's
// cache has one session per server name, so it would miss after every failover. crypto/tls offers a session
// only to a name for which that session's certificate is valid.
type lastSessionCache struct {
	session atomic.Pointer[tls.ClientSessionState]
}

// Get implements tls.ClientSessionCache.
func (c *lastSessionCache) Get(string) (*tls.ClientSessionState, bool) {
	session := c.session.Load()
	return session, session != nil
}

// Put implements tls.ClientSessionCache.
func (c *lastSessionCache) Put(_ string, session *tls.ClientSessionState) { c.session.Store(session) }

// addSessionCache returns config, or a copy with a lastSessionCache if config has no cache.
func addSessionCache(config *tls.Config) *tls.Config {
	if config == nil || config.ClientSessionCache != nil {
		return config
	}
	config = config.Clone()
	config.ClientSessionCache = new(lastSessionCache)
	return config
}
