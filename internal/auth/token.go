package auth

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"time"

	"github.com/MicahParks/keyfunc/v3"
	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/time/rate"
)

const (
	// MaxTokenBytes limits a token, and with it the patterns that each permission check scans.
	MaxTokenBytes = 8 << 10
	// notBeforeLeeway tolerates an issuer whose clock is ahead. Expiry has no leeway.
	notBeforeLeeway = 30 * time.Second

	jwksRefreshInterval = 5 * time.Minute
	// jwksUnknownKeyInterval limits the refreshes that tokens with unknown key IDs can cause.
	jwksUnknownKeyInterval = 10 * time.Second
	jwksTimeout            = 5 * time.Second
)

// signingMethods excludes HMAC: a node holds only public keys, so it cannot issue tokens.
var signingMethods = []string{"ES256", "ES384", "ES512", "EdDSA", "RS256", "RS384", "RS512", "PS256", "PS384", "PS512"}

type claims struct {
	jwt.RegisteredClaims
	Permissions Permissions `json:"hivelane"`
}

type jwtVerifier struct {
	parser  *jwt.Parser
	findKey jwt.Keyfunc
}

func loadVerifier(ctx context.Context, config Config) (Verifier, error) {
	options := []jwt.ParserOption{
		jwt.WithValidMethods(signingMethods), jwt.WithExpirationRequired(), jwt.WithLeeway(notBeforeLeeway), jwt.WithIssuer(config.Issuer),
	}
	if config.Audience != "" {
		options = append(options, jwt.WithAudience(config.Audience))
	}
	verifier := &jwtVerifier{parser: jwt.NewParser(options...)}
	if config.JWKSURL != "" {
		var err error
		verifier.findKey, err = loadJWKS(ctx, config)
		return verifier, err
	}
	keys, err := loadReloadable(config.Logger, parsePublicKeys, filepath.Join(config.Directory, tokenKeysFile))
	verifier.findKey = func(*jwt.Token) (any, error) { return keys.getValue(), nil }
	return verifier, err
}

// loadJWKS does not fail if the URL is unreachable: a broker must be able to restart while the
// identity provider is down. Tokens are refused until a fetch succeeds.
func loadJWKS(ctx context.Context, config Config) (jwt.Keyfunc, error) {
	if parsed, err := url.Parse(config.JWKSURL); err != nil || parsed.Scheme != "https" || parsed.Host == "" {
		return nil, fmt.Errorf("JWKS URL %q is not an https URL", config.JWKSURL)
	}
	keys, err := keyfunc.NewDefaultOverrideCtx(ctx, []string{config.JWKSURL}, keyfunc.Override{
		Client:            config.httpClient,
		HTTPTimeout:       jwksTimeout,
		RefreshInterval:   jwksRefreshInterval,
		RefreshUnknownKID: rate.NewLimiter(rate.Every(jwksUnknownKeyInterval), 1),
		RateLimitWaitMax:  time.Second,
		RefreshErrorHandlerFunc: func(address string) func(context.Context, error) {
			return func(_ context.Context, err error) {
				config.Logger.Error("JWKS not refreshed, the previous keys stay in use", "url", address, "error", err)
			}
		},
	})
	if err != nil {
		return nil, err
	}
	return keys.Keyfunc, nil
}

func parsePublicKeys(contents [][]byte) (jwt.VerificationKeySet, error) {
	var set jwt.VerificationKeySet
	for block, rest := pem.Decode(contents[0]); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != publicKeyBlock {
			return set, fmt.Errorf("block %d is a %q, expected a %q", len(set.Keys)+1, block.Type, publicKeyBlock)
		}
		key, err := x509.ParsePKIXPublicKey(block.Bytes)
		if err != nil {
			return set, fmt.Errorf("block %d: %w", len(set.Keys)+1, err)
		}
		set.Keys = append(set.Keys, key)
	}
	if len(set.Keys) == 0 {
		return set, fmt.Errorf("the file has no PEM block %q", publicKeyBlock)
	}
	return set, nil
}

func (v *jwtVerifier) VerifyToken(token string) (*Identity, error) {
	if token == "" {
		return nil, errors.New("a token is required")
	}
	if len(token) > MaxTokenBytes {
		return nil, fmt.Errorf("token has %d bytes, the limit is %d", len(token), MaxTokenBytes)
	}
	var verified claims
	if _, err := v.parser.ParseWithClaims(token, &verified, v.findKey); err != nil {
		return nil, err
	}
	if !time.Now().Before(verified.ExpiresAt.Time) {
		return nil, jwt.ErrTokenExpired
	}
	return NewIdentity(verified.Subject, verified.ExpiresAt.Time, verified.Permissions)
}

// TokenRequest describes a token to sign.
type TokenRequest struct {
	Subject     string
	ExpiresAt   time.Time
	Permissions Permissions
	// Issuer and Audience are optional.
	Issuer, Audience string
}

// SignToken signs a token with the P-256 key in the PEM file at keyPath.
func SignToken(keyPath string, request TokenRequest) (string, error) {
	if _, err := NewIdentity(request.Subject, request.ExpiresAt, request.Permissions); err != nil {
		return "", err
	}
	key, err := readPrivateKey(keyPath)
	if err != nil {
		return "", err
	}
	unsigned := claims{Permissions: request.Permissions, RegisteredClaims: jwt.RegisteredClaims{
		Subject: request.Subject, Issuer: request.Issuer, ExpiresAt: jwt.NewNumericDate(request.ExpiresAt),
	}}
	if request.Audience != "" {
		unsigned.Audience = jwt.ClaimStrings{request.Audience}
	}
	token, err := jwt.NewWithClaims(jwt.SigningMethodES256, unsigned).SignedString(key)
	if err != nil {
		return "", fmt.Errorf("sign with %s, which must be a P-256 key: %w", keyPath, err)
	}
	if len(token) > MaxTokenBytes {
		return "", fmt.Errorf("token has %d bytes, the limit is %d", len(token), MaxTokenBytes)
	}
	return token, nil
}
