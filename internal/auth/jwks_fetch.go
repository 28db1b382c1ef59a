package auth

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"github.com/MicahParks/jwkset"
)

// maxJWKSBytes has room for hundreds of keys with their certificate chains. A larger response fails the fetch.
const maxJWKSBytes = 4 << 20

const maxJWKSRedirectCount = 10

// jwksTransport dials for each fetch. A timeout ends only the stream of an HTTP/2 connection, so every retry would
// use a connection that a firewall has dropped, until TCP gives up after 15 minutes.
var jwksTransport = &http.Transport{Proxy: http.ProxyFromEnvironment, DisableKeepAlives: true, ForceAttemptHTTP2: true}

func checkJWKSRedirect(request *http.Request, previous []*http.Request) error {
	switch {
	case request.URL.Scheme != "https":
		return errors.New("the provider redirects to a URL that is not https, and keys are accepted only over TLS")
	case len(previous) >= maxJWKSRedirectCount:
		return fmt.Errorf("the provider redirects more than %d times", maxJWKSRedirectCount)
	}
	return nil
}

// keySet is a decoded JWKS.
type keySet struct {
	keys []verificationKey
	// invalidKeys describes each signing key that could not be decoded.
	invalidKeys []string
}

func fetchKeySet(ctx context.Context, config *Config) (keySet, error) {
	ctx, cancel := context.WithTimeout(ctx, jwksTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, config.JWKSURL, nil)
	if err != nil {
		return keySet{}, err
	}
	client := http.Client{Transport: cmp.Or[http.RoundTripper](config.httpTransport, jwksTransport), CheckRedirect: checkJWKSRedirect}
	response, err := client.Do(request)
	if err != nil {
		return keySet{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return keySet{}, fmt.Errorf("the response has status %d, expected 200", response.StatusCode)
	}
	return decodeKeySet(json.NewDecoder(http.MaxBytesReader(nil, response.Body, maxJWKSBytes)))
}

// decodeKeySet decodes each key separately, because an invalid key must not hide the others (RFC 7517 section 5).
func decodeKeySet(decoder *json.Decoder) (set keySet, err error) {
	var document struct {
		Keys []json.RawMessage `json:"keys"`
	}
	if err := decoder.Decode(&document); err != nil {
		return set, fmt.Errorf("the response is not a JWKS of at most %d bytes: %w", maxJWKSBytes, err)
	}
	// An error page in JSON must not count as the removal of every key.
	if document.Keys == nil {
		return set, errors.New(`the response has no member "keys"`)
	}
	for index, encoded := range document.Keys {
		var fields jwkset.JWKMarshal
		err := json.Unmarshal(encoded, &fields)
		if err == nil && isSigningKey(&fields) {
			err = set.addKey(&fields)
		}
		if err != nil {
			set.invalidKeys = append(set.invalidKeys, fmt.Sprintf("keys[%d] with kid %.64q: %.200s", index, fields.KID, err))
		}
	}
	return set, nil
}

func isSigningKey(fields *jwkset.JWKMarshal) bool {
	canVerify := len(fields.KEYOPS) == 0 || slices.Contains(fields.KEYOPS, jwkset.KeyOpsVerify) ||
		slices.Contains(fields.KEYOPS, jwkset.KeyOpsSign)
	return canVerify && (fields.USE == "" || fields.USE == jwkset.UseSig)
}

// addKey decodes only the public parameters. The certificate and its thumbprints add nothing to a key that
// arrived over TLS, and some providers encode them wrongly.
func (s *keySet) addKey(fields *jwkset.JWKMarshal) error {
	parameters := jwkset.JWKMarshal{KTY: fields.KTY, CRV: fields.CRV, X: fields.X, Y: fields.Y, N: fields.N, E: fields.E}
	key, err := jwkset.NewJWKFromMarshal(parameters, jwkset.JWKMarshalOptions{}, jwkset.JWKValidateOptions{})
	if err != nil {
		return err
	}
	public, isPublic := key.Key().(publicKey)
	if !isPublic {
		return fmt.Errorf("kty is %.16q, expected EC, OKP or RSA", fields.KTY)
	}
	s.keys = append(s.keys, verificationKey{id: fields.KID, algorithm: fields.ALG.String(), public: public})
	return nil
}
