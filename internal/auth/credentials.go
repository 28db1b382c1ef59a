package auth

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/hivelane/hivelane/internal/base/textfile"
)

// The files of a node's credentials directory.
const (
	peerCAFile            = "peer-ca.pem"
	peerCertificateFile   = "peer-cert.pem"
	peerKeyFile           = "peer-key.pem"
	serverCertificateFile = "server-cert.pem"
	serverKeyFile         = "server-key.pem"
	tokenKeysFile         = "token-keys.pem"
	adminTokenFile        = "admin-token"
	// viewerTokenFile is the only optional one.
	viewerTokenFile = "viewer-token"
)

const (
	// PeerName is the DNS name that the certificate of every node must have. It marks a certificate
	// as a node's, whatever else its CA signs, and does not depend on addresses, which change.
	PeerName = "node.hivelane.internal"

	minAdminTokenBytes = 16
)

// Config says where a node finds its credentials.
type Config struct {
	// Directory holds the certificates, the token keys and the admin token.
	Directory string
	// JWKSURL, if set, is an https URL whose keys verify tokens instead of the directory's.
	JWKSURL string
	// Issuer and Audience, if set, must match a token's "iss" and "aud" claims. JWKSURL needs Audience.
	Issuer, Audience string
	Logger           *slog.Logger

	// httpTransport replaces jwksTransport. Tests set it to trust their server.
	httpTransport http.RoundTripper
}

// Credentials holds a node's credentials. A replaced file takes effect within a second.
type Credentials struct {
	// ClientTLS is for the listeners that clients and operators connect to.
	ClientTLS *tls.Config
	// PeerTLS returns the current configuration for dialing and for accepting other nodes.
	PeerTLS  func() *tls.Config
	Verifier Verifier

	adminTokenHashes, viewerTokenHashes *reloadable[[][sha256.Size]byte]
	layout                              *reloadable[struct{}]
	peer                                *reloadable[peerCredentials]
	server                              *reloadable[serverCredentials]
	keys                                keySource
	keyRemovals                         chan struct{}
	logger                              *slog.Logger
}

type peerCredentials struct {
	config           *tls.Config
	expiry, caExpiry CertificateExpiry
}

// Load reads and checks a node's credentials. ctx bounds the periodic refresh of a JWKS.
func Load(ctx context.Context, config Config) (*Credentials, error) {
	credentials, err := LoadForAdminPort(config)
	if err != nil {
		return nil, err
	}
	config.Logger = credentials.logger
	if credentials.keys, err = loadKeys(ctx, config, &keyHistory{removals: credentials.keyRemovals}); err != nil {
		return nil, fmt.Errorf("load token keys: %w", err)
	}
	credentials.Verifier = newVerifier(config, credentials.keys)
	return credentials, nil
}

// CheckDirectory returns the error that Load would. It fetches no JWKS, since Load does not depend on that fetch.
func CheckDirectory(config Config) error {
	config.Logger = slog.New(slog.DiscardHandler)
	if config.JWKSURL != "" {
		_, err := LoadForAdminPort(config)
		return cmp.Or(err, config.ValidateJWKS())
	}
	_, err := Load(context.Background(), config)
	return err
}

// loadLayout refuses a directory that has a NodeDirectory. It returns a reloadable, so that CheckFiles can repeat the
// check without blocking on a hung mount, and without stopping the reload of any file.
func loadLayout(config Config) (*reloadable[struct{}], error) {
	nestedPath := filepath.Join(config.Directory, NodeDirectory)
	return loadCheck(config.Logger, config.Directory, func() error {
		if _, err := textfile.Read(filepath.Join(nestedPath, peerCAFile)); err == nil {
			return fmt.Errorf("credentials directory %q holds a whole generated set: give nodes only %q",
				config.Directory, nestedPath)
		}
		return nil
	})
}

// LoadForAdminPort is Load without the keys that verify clients' tokens.
func LoadForAdminPort(config Config) (*Credentials, error) {
	config.Logger = cmp.Or(config.Logger, slog.Default())
	getPath := func(name string) string { return filepath.Join(config.Directory, name) }
	layout, err := loadLayout(config)
	if err != nil {
		return nil, err
	}
	peer, err := loadReloadable(config.Logger, parsePeerTLS, getPath(peerCAFile), getPath(peerCertificateFile), getPath(peerKeyFile))
	if err != nil {
		return nil, fmt.Errorf("load peer certificate: %w", err)
	}
	server, err := loadReloadable(config.Logger, newServerCertificateParser(), getPath(serverCertificateFile), getPath(serverKeyFile))
	if err != nil {
		return nil, fmt.Errorf("load server certificate: %w", err)
	}
	credentials := &Credentials{
		layout: layout, peer: peer, server: server, keyRemovals: make(chan struct{}, 1), logger: config.Logger,
		PeerTLS: func() *tls.Config { return peer.getValue().config },
		ClientTLS: &tls.Config{
			MinVersion:     tls.VersionTLS12,
			GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return server.getValue().certificate, nil },
			// The event loop writes each batch whole, so small first records would only add overhead.
			DynamicRecordSizingDisabled: true,
		},
	}
	enableSharedTickets(credentials.ClientTLS, server.getValue, time.Now)
	if credentials.adminTokenHashes, err = loadReloadable(config.Logger, parseAdminTokens, getPath(adminTokenFile)); err != nil {
		return nil, fmt.Errorf("load admin token: %w", err)
	}
	if credentials.viewerTokenHashes, err = loadReloadable(config.Logger, parseTokenList, getPath(viewerTokenFile)); err != nil {
		return nil, fmt.Errorf("load viewer token: %w", err)
	}
	return credentials, nil
}

// CheckAdminToken reports whether token is a line of the admin token file, in constant time.
func (c *Credentials) CheckAdminToken(token string) bool {
	return containsToken(c.adminTokenHashes.getValue(), token)
}

// CheckViewerToken is CheckAdminToken for the tokens that permit only queries.
func (c *Credentials) CheckViewerToken(token string) bool {
	return containsToken(c.viewerTokenHashes.getValue(), token)
}

func containsToken(hashes [][sha256.Size]byte, token string) bool {
	hash := sha256.Sum256([]byte(token))
	matches := 0
	for _, expected := range hashes {
		matches |= subtle.ConstantTimeCompare(hash[:], expected[:])
	}
	return matches == 1
}

func parseAdminTokens(contents [][]byte) ([][sha256.Size]byte, error) {
	hashes, err := parseTokenList(contents)
	if err == nil && len(hashes) == 0 {
		return nil, errors.New("the file has no token")
	}
	return hashes, err
}

func parseTokenList(contents [][]byte) ([][sha256.Size]byte, error) {
	var hashes [][sha256.Size]byte
	for token := range strings.FieldsSeq(string(contents[0])) {
		if len(token) < minAdminTokenBytes {
			return nil, fmt.Errorf("a token has %d bytes, expected at least %d", len(token), minAdminTokenBytes)
		}
		hashes = append(hashes, sha256.Sum256([]byte(token)))
	}
	return hashes, nil
}

func parsePeerTLS(contents [][]byte) (peerCredentials, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(contents[0]) {
		return peerCredentials{}, fmt.Errorf("%s has no PEM certificate", peerCAFile)
	}
	certificate, err := tls.X509KeyPair(contents[1], contents[2])
	if err != nil {
		return peerCredentials{}, err
	}
	// Other nodes would refuse a certificate that fails here, with a less helpful error.
	intermediates := x509.NewCertPool()
	intermediates.AppendCertsFromPEM(contents[1])
	var chains [][]*x509.Certificate
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options := x509.VerifyOptions{DNSName: PeerName, Roots: roots, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{usage}}
		if chains, err = certificate.Leaf.Verify(options); err != nil {
			return peerCredentials{}, err
		}
	}
	config := &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{certificate},
		RootCAs:      roots,
		ClientCAs:    roots,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		ServerName:   PeerName,
		// A server does not check the client's name by itself.
		VerifyConnection:            func(state tls.ConnectionState) error { return state.PeerCertificates[0].VerifyHostname(PeerName) },
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
	// During a rotation of the CA, the chain that lasts longest counts.
	chain := slices.MaxFunc(chains, func(a, b []*x509.Certificate) int {
		return findExpiry("", a...).ExpiresAt.Compare(findExpiry("", b...).ExpiresAt)
	})
	issuers := chain[min(1, len(chain)-1):]
	return peerCredentials{config: config, expiry: findExpiry("peer", chain[0]), caExpiry: findExpiry(peerCAName, issuers...)}, nil
}
