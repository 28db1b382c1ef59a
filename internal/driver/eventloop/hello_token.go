package eventloop

import (
	"crypto/hmac"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"sync"
)

// A dialer's certificate follows its admission, so anyone could hold the slots with ClientHellos. Each node therefore
// puts a hello token into its ClientHello, which it derives from its private key. A port knows the token of its own
// key, which the nodes usually share, and those of the dialers that have completed a handshake. All other dialers
// compete for separate slots. A token authenticates nothing, so whoever copies one from the network gains only slots.

// maxHelloTokenCount bounds a helloTokenSet. On overflow it starts again.
const maxHelloTokenCount = 1 << 14

// deriveHelloToken returns "" for a configuration without a private key.
func deriveHelloToken(config *tls.Config) string {
	if len(config.Certificates) == 0 {
		return ""
	}
	key, err := x509.MarshalPKCS8PrivateKey(config.Certificates[0].PrivateKey)
	if err != nil {
		return ""
	}
	mac := hmac.New(sha256.New, key)
	mac.Write([]byte("hivelane hello token"))
	return hex.EncodeToString(mac.Sum(nil)[:16])
}

// helloTokenSet has the tokens that a port knows. It is safe for concurrent use.
type helloTokenSet struct {
	mutex sync.Mutex // Guards the fields below.
	// ownToken is that of config, the port's latest configuration.
	config        *tls.Config
	ownToken      string
	learnedTokens map[string]bool
}

func (s *helloTokenSet) hasToken(config *tls.Config, token string) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if config != s.config {
		s.config, s.ownToken = config, deriveHelloToken(config)
	}
	return token != "" && (token == s.ownToken || s.learnedTokens[token])
}

// addToken requires a completed handshake with the dialer that has sent token.
func (s *helloTokenSet) addToken(token string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.learnedTokens == nil || len(s.learnedTokens) >= maxHelloTokenCount {
		s.learnedTokens = map[string]bool{}
	}
	s.learnedTokens[token] = true
}
