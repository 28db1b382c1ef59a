// Package auth decides who may connect and what they may do. It verifies client tokens (JWT), holds
// the permissions that they grant, and generates, loads and reloads a cluster's credentials.
//
// The checks of an Identity allocate nothing, so the sans-I/O tiers call them for each
// message. Everything else may read files or the network and is safe for concurrent use. A failed
// reload keeps the previous credentials. The caller enforces Identity.ExpiresAt and Identity.IsRevoked
// on open connections.
package auth
