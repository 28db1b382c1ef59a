package auth

import (
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

// ErrKeysUnavailable is wrapped by the error for a token that may be valid: its key is unknown, but the
// node's keys may be out of date. The client must be told to try again.
var ErrKeysUnavailable = errors.New("the token's signing key is not available yet")

// verificationKey is a public key that verifies tokens.
type verificationKey struct {
	// id and algorithm are those of a JWK, or empty.
	id, algorithm string
	public        publicKey
	// isRemoved is shared with the identities that the key has verified.
	isRemoved *atomic.Bool
}

// publicKey is implemented by the standard library's ECDSA, Ed25519 and RSA keys.
type publicKey interface {
	Equal(other crypto.PublicKey) bool
}

// keySource is the key file or a JWKS.
type keySource interface {
	// getKeys returns the current keys, which the caller must not modify.
	getKeys() []verificationKey
	// confirmUnknownKey is called for a token that none of the keys verifies, with a name for its key. It
	// returns nil once getKeys is up to date for that key, and otherwise wraps ErrKeysUnavailable.
	confirmUnknownKey(name string) error
}

// keyHistory marks the keys that a source no longer lists.
type keyHistory struct {
	// removals gets an element after a key was marked.
	removals chan struct{}

	mutex sync.Mutex // Guards keys.
	keys  []verificationKey
}

// findKey returns the index in list of key's public key, or -1.
func findKey(list []verificationKey, key *verificationKey) int {
	return slices.IndexFunc(list, func(other verificationKey) bool { return other.public.Equal(key.public) })
}

// replaceKeys sets isRemoved in keys. A key that was listed before keeps its flag, whatever its ID.
func (h *keyHistory) replaceKeys(keys []verificationKey) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index := range keys {
		if previousIndex := findKey(h.keys, &keys[index]); previousIndex >= 0 {
			keys[index].isRemoved = h.keys[previousIndex].isRemoved
		} else {
			keys[index].isRemoved = new(atomic.Bool)
			h.keys = append(slices.Clip(h.keys), keys[index])
		}
	}
	hasRemoval := false
	for _, previous := range h.keys {
		if findKey(keys, &previous) < 0 {
			previous.isRemoved.Store(true)
			hasRemoval = true
		}
	}
	h.keys = keys
	if hasRemoval {
		signalOnce(h.removals)
	}
}

// signalOnce adds an element to a channel of capacity 1, unless it has one.
func signalOnce(signals chan struct{}) {
	select {
	case signals <- struct{}{}:
	default:
	}
}

// keyFile is the keySource of a credentials directory.
type keyFile struct {
	*reloadable[[]verificationKey]
}

func (f keyFile) getKeys() []verificationKey { return f.getValue() }

func (f keyFile) confirmUnknownKey(string) error {
	if f.reloadNow() != nil {
		// The cause is in the node's log. It has paths, which are not for clients.
		return fmt.Errorf("%w: the node cannot read its key file", ErrKeysUnavailable)
	}
	return nil
}

func parsePublicKeys(content []byte) (keys []verificationKey, err error) {
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != publicKeyBlock {
			return nil, fmt.Errorf("block %d is a %q, expected a %q", len(keys)+1, block.Type, publicKeyBlock)
		}
		parsed, err := x509.ParsePKIXPublicKey(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", len(keys)+1, err)
		}
		public, isSupported := parsed.(publicKey)
		if !isSupported {
			return nil, fmt.Errorf("block %d has a key of type %T, expected ECDSA, Ed25519 or RSA", len(keys)+1, parsed)
		}
		keys = append(keys, verificationKey{public: public})
	}
	if len(keys) == 0 {
		return nil, fmt.Errorf("the file has no PEM block %q", publicKeyBlock)
	}
	return keys, nil
}
