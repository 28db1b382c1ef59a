package auth

import (
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

const (
	// MaxTokenBytes limits a token, and with it the patterns that each permission check scans.
	MaxTokenBytes = 8 << 10
	// notBeforeLeeway tolerates an issuer whose clock is ahead. Expiry has no leeway.
	notBeforeLeeway = 30 * time.Second
)

// signingMethods excludes HMAC: a node holds only public keys, so it cannot issue tokens.
var signingMethods = []string{
	"ES256", "ES384", "ES512", "EdDSA", "Ed25519", "RS256", "RS384", "RS512", "PS256", "PS384", "PS512",
}

// ed25519Method is EdDSA under the name that RFC 9864 gives it, which the jwt package lacks.
type ed25519Method struct{ *jwt.SigningMethodEd25519 }

func (ed25519Method) Alg() string { return "Ed25519" }

func init() {
	method := ed25519Method{jwt.SigningMethodEdDSA}
	jwt.RegisterSigningMethod(method.Alg(), func() jwt.SigningMethod { return method })
}

var errUnknownKey = errors.New("the token's signature matches none of the node's keys")

type jwtVerifier struct {
	validator *jwt.Validator
	keys      keySource
}

func loadKeys(ctx context.Context, config Config, history *keyHistory) (keySource, error) {
	if config.JWKSURL != "" {
		if err := config.ValidateJWKS(); err != nil {
			return nil, err
		}
		return startJWKS(ctx, config, history), nil
	}
	file, err := loadReloadable(config.Logger, func(contents [][]byte) ([]verificationKey, error) {
		keys, err := parsePublicKeys(contents[0])
		if err == nil {
			history.replaceKeys(keys)
		}
		return keys, err
	}, filepath.Join(config.Directory, tokenKeysFile))
	return keyFile{file}, err
}

func newVerifier(config Config, keys keySource) *jwtVerifier {
	options := []jwt.ParserOption{jwt.WithExpirationRequired(), jwt.WithLeeway(notBeforeLeeway), jwt.WithIssuer(config.Issuer)}
	if config.Audience != "" {
		options = append(options, jwt.WithAudience(config.Audience))
	}
	return &jwtVerifier{validator: jwt.NewValidator(options...), keys: keys}
}

// VerifyToken checks the claims before the signature, so that a token which no key could make valid is
// refused finally and causes no fetch. Parser.Parse would also not tell which key has signed it.
func (v *jwtVerifier) VerifyToken(text string) (*Identity, error) {
	if text == "" {
		return nil, errors.New("a token is required")
	}
	if len(text) > MaxTokenBytes {
		return nil, fmt.Errorf("token has %d bytes, the limit is %d", len(text), MaxTokenBytes)
	}
	var content claims
	token, _, err := jwt.NewParser().ParseUnverified(text, &content)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(checkHeader(token), v.checkClaims(&content)); err != nil {
		return nil, &ClaimsError{Subject: content.Subject, cause: err}
	}
	key, err := v.findSigningKey(token)
	if err != nil {
		return nil, &ClaimsError{Subject: content.Subject, cause: err}
	}
	identity, err := NewIdentity(content.Subject, content.ExpiresAt.Time, content.Permissions)
	if err != nil {
		return nil, err
	}
	identity.isKeyRemoved = key.isRemoved
	return identity, nil
}

// ErrTokenExpired is wrapped by the refusal of an expired token.
var ErrTokenExpired = jwt.ErrTokenExpired

// ClaimsError is the refusal of a token that could be parsed.
type ClaimsError struct {
	// Subject is not verified. It only helps an operator to find the client.
	Subject string
	cause   error
}

func (e *ClaimsError) Error() string { return e.cause.Error() }

func (e *ClaimsError) Unwrap() error { return e.cause }

func checkHeader(token *jwt.Token) error {
	if algorithm := token.Method.Alg(); !slices.Contains(signingMethods, algorithm) {
		return fmt.Errorf("signing method %s is not permitted", algorithm)
	}
	// RFC 7515 section 4.1.11: a recipient must refuse the extensions that it does not implement.
	if _, found := token.Header["crit"]; found {
		return errors.New(`the token's header has "crit", and no extension is supported`)
	}
	return nil
}

func (v *jwtVerifier) checkClaims(content *claims) error {
	if err := v.validator.Validate(content); err != nil {
		return err
	}
	if !time.Now().Before(content.ExpiresAt.Time) {
		return jwt.ErrTokenExpired
	}
	// jwt.NumericDate wraps a value near or above 2^63 into the distant past.
	if content.NotBefore != nil && content.NotBefore.Before(time.Time{}) {
		return errors.New(`the token's "nbf" claim is out of range`)
	}
	// The holder of such a token could still replace the subject's MQTT connections and erase their sessions.
	if content.Permissions.IsEmpty() {
		return errors.New(`the token permits nothing: its "hivelane" claim has no publish, subscribe or filter pattern`)
	}
	return nil
}

// findSigningKey returns the key that verifies the token's signature, and updates the keys if none does.
func (v *jwtVerifier) findSigningKey(token *jwt.Token) (*verificationKey, error) {
	id, _ := token.Header["kid"].(string)
	keys := v.keys.getKeys()
	if key := verifySignature(token, id, keys); key != nil {
		return key, nil
	}
	name := sha256.Sum256([]byte(cmp.Or(id, token.Raw)))
	err := v.keys.confirmUnknownKey(string(name[:]))
	if updatedKeys := v.keys.getKeys(); !slices.EqualFunc(keys, updatedKeys, isSameKey) {
		if key := verifySignature(token, id, updatedKeys); key != nil {
			return key, nil
		}
	}
	return nil, cmp.Or(err, errUnknownKey)
}

func isSameKey(a, b verificationKey) bool {
	return a.isRemoved == b.isRemoved && a.id == b.id && a.algorithm == b.algorithm
}

// verifySignature returns the key that signed token, whose "kid" is id, or nil.
func verifySignature(token *jwt.Token, id string, keys []verificationKey) *verificationKey {
	signedText := token.Raw[:strings.LastIndexByte(token.Raw, '.')]
	for index := range keys {
		key := &keys[index]
		isCandidate := (key.id == "" || id == "" || key.id == id) && (key.algorithm == "" || key.algorithm == token.Method.Alg())
		if isCandidate && token.Method.Verify(signedText, token.Signature, key.public) == nil {
			return key
		}
	}
	return nil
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
	key, err := readPrivateKey(keyPath)
	if err != nil {
		return "", err
	}
	return SignTokenWithKey(key, request)
}

// SignTokenWithKey is SignToken for a caller that signs many tokens.
func SignTokenWithKey(key *ecdsa.PrivateKey, request TokenRequest) (string, error) {
	if _, err := NewIdentity(request.Subject, request.ExpiresAt, request.Permissions); err != nil {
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
		return "", fmt.Errorf("sign the token, which needs a P-256 key: %w", err)
	}
	if len(token) > MaxTokenBytes {
		return "", fmt.Errorf("token has %d bytes, the limit is %d", len(token), MaxTokenBytes)
	}
	return token, nil
}
