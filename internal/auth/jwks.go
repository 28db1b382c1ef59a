package auth

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// jwksRefreshInterval bounds the time for which a key that the provider has removed stays in use.
	jwksRefreshInterval = time.Minute
	// jwksRetryDelay follows a failed fetch, one without a usable key, and the first one that omits a key.
	jwksRetryDelay = 2 * time.Second
	// Tokens with unknown keys cause one fetch per jwksUnknownKeyInterval, after a burst of jwksUnknownKeyBurst.
	jwksUnknownKeyInterval = 10 * time.Second
	jwksUnknownKeyBurst    = 3
	jwksTimeout            = 10 * time.Second
	// KeyFetchWaitTimeout is how long a token waits for a fetch. It is below the default handshake timeout.
	KeyFetchWaitTimeout = 5 * time.Second
	// maxJWKSWaiterCount leaves most of a node's offload goroutines to the tokens of known keys. Further
	// tokens get ErrKeyFetchPending at once.
	maxJWKSWaiterCount = 4
	// maxUnknownKeyCount bounds jwks.unknownKeys, which is emptied on overflow.
	maxUnknownKeyCount = 1024
)

// ErrKeyFetchPending is ErrKeysUnavailable while a fetch that may bring the key is due or running, and none has failed.
var ErrKeyFetchPending = fmt.Errorf("%w: the node is waiting for the identity provider's answer", ErrKeysUnavailable)

// jwks is the keySource of an identity provider.
type jwks struct {
	config  Config
	history *keyHistory
	// requests holds a request for a fetch before jwksRefreshInterval has passed.
	requests chan struct{}

	mutex sync.Mutex // Guards the remaining fields.
	keySet
	// fetchedAt is the time of the last successful fetch, or of the start.
	fetchedAt time.Time
	// Fetches are numbered from 1. err is the failure of a fetch after lastSucceeded.
	lastStarted, lastSucceeded uint64
	err                        error
	// fetchEnded is closed and replaced at the end of each fetch.
	fetchEnded  chan struct{}
	waiterCount int
	unknownKeys map[string]unknownKey
}

// unknownKey records the first token of a key that the node did not have.
type unknownKey struct {
	seenAt time.Time
	// nextFetch is the number of the first fetch that starts after seenAt.
	nextFetch uint64
}

// startJWKS fetches keys until ctx ends. It does not wait for the first fetch: a broker must be able to
// restart while the identity provider is down.
func startJWKS(ctx context.Context, config Config, history *keyHistory) *jwks {
	j := &jwks{
		config: config, history: history, requests: make(chan struct{}, 1), fetchedAt: time.Now(),
		fetchEnded: make(chan struct{}), unknownKeys: make(map[string]unknownKey),
	}
	go j.run(ctx)
	return j
}

// ValidateJWKS checks the settings of an identity provider, if there is one.
func (c *Config) ValidateJWKS() error {
	if c.JWKSURL == "" {
		return nil
	}
	if parsed, err := url.Parse(c.JWKSURL); err != nil || parsed.Scheme != "https" || parsed.Host == "" {
		return fmt.Errorf("--jwks-url %q is not an https URL", c.JWKSURL)
	}
	if c.Audience == "" {
		return errors.New("--jwks-url needs --token-audience, or else the provider's tokens for every other application would be accepted")
	}
	return nil
}

func (j *jwks) run(ctx context.Context) {
	limiter := rate.NewLimiter(rate.Every(jwksUnknownKeyInterval), jwksUnknownKeyBurst)
	for {
		j.mutex.Lock()
		j.lastStarted++
		j.mutex.Unlock()
		set, err := fetchKeySet(ctx, &j.config)
		if ctx.Err() != nil {
			return
		}
		hasOmittedKey := j.recordFetch(set, err)
		delay, requests := jwksRefreshInterval, j.requests
		if err != nil || hasOmittedKey || len(set.keys) == 0 {
			delay, requests = jwksRetryDelay, nil
		}
		select {
		case <-time.After(delay):
		case <-requests:
			// It fails only when ctx has ended, and then so does the fetch.
			_ = limiter.Wait(ctx)
		case <-ctx.Done():
			return
		}
	}
}

// recordFetch reports whether set lacks a key of the previous answer. One such answer can come from a stale cache, so
// the key's connections stay open, and its new tokens wait, until the next answer.
func (j *jwks) recordFetch(set keySet, err error) (hasOmittedKey bool) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	switch logger := j.config.Logger; {
	case err != nil && j.err == nil:
		logger.Error("JWKS not fetched, the previous keys stay in use", "url", j.config.JWKSURL, "key_count", len(j.keys), "error", err)
	case err == nil && j.err != nil:
		logger.Info("JWKS fetched again", "url", j.config.JWKSURL, "key_count", len(set.keys))
	}
	j.err = err
	if err == nil {
		if len(set.invalidKeys) > 0 && !slices.Equal(set.invalidKeys, j.invalidKeys) {
			j.config.Logger.Warn("invalid keys of the JWKS are ignored", "url", j.config.JWKSURL,
				"invalid_key_count", len(set.invalidKeys), "first_error", set.invalidKeys[0])
		}
		hasOmittedKey = slices.ContainsFunc(j.keys, func(key verificationKey) bool { return findKey(set.keys, &key) < 0 })
		if hasOmittedKey {
			clear(j.unknownKeys) // An earlier record of that key would make its refusal final at once.
		}
		unrevokedKeys := slices.Concat(set.keys, j.keys)
		j.history.replaceKeys(unrevokedKeys)
		set.keys = unrevokedKeys[:len(set.keys)]
		j.keySet = set
		j.lastSucceeded, j.fetchedAt = j.lastStarted, time.Now()
	}
	close(j.fetchEnded)
	j.fetchEnded = make(chan struct{})
	return hasOmittedKey
}

func (j *jwks) getKeys() []verificationKey {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.keys
}

// JWKSStatus describes a node's copy of the identity provider's keys.
type JWKSStatus struct {
	// Age is the time since the last successful fetch, or since the node's start.
	Age time.Duration
	// Problem is empty unless the latest fetch has failed or has found no usable key.
	Problem string
}

// GetJWKSStatus returns the zero value if the node has no JWKS URL.
func (c *Credentials) GetJWKSStatus() (status JWKSStatus) {
	j, hasJWKS := c.keys.(*jwks)
	if !hasJWKS {
		return status
	}
	j.mutex.Lock()
	defer j.mutex.Unlock()
	status.Age = time.Since(j.fetchedAt)
	switch {
	case j.err != nil:
		status.Problem = fmt.Sprintf("--jwks-url fails, so removed keys stay valid and new ones are refused: %v", j.err)
	case j.lastSucceeded > 0 && len(j.keys) == 0:
		status.Problem = "--jwks-url lists no usable signing key, so every token is refused"
	}
	return status
}

// confirmUnknownKey waits for a fetch that started after the key was first seen. Later tokens of that key
// wait for nothing, but still cause fetches, since the provider may list it late.
func (j *jwks) confirmUnknownKey(name string) error {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	key, isSeen := j.unknownKeys[name]
	if !isSeen || time.Since(key.seenAt) > jwksRefreshInterval {
		if len(j.unknownKeys) >= maxUnknownKeyCount {
			clear(j.unknownKeys)
		}
		key = unknownKey{seenAt: time.Now(), nextFetch: j.lastStarted + 1}
		j.unknownKeys[name] = key
	}
	signalOnce(j.requests)
	if j.waiterCount < maxJWKSWaiterCount {
		j.waitForFetch(key.nextFetch)
	}
	// A node without any key is not ready, and its clients should try another.
	if j.err == nil && j.lastSucceeded < key.nextFetch && len(j.keys) > 0 {
		return ErrKeyFetchPending
	}
	if j.err != nil || len(j.keys) == 0 {
		return fmt.Errorf("%w: the node is waiting for the identity provider", ErrKeysUnavailable)
	}
	return nil
}

// waitForFetch releases mutex while it waits for the fetch with number, or for a failure.
func (j *jwks) waitForFetch(number uint64) {
	j.waiterCount++
	timeout := time.After(KeyFetchWaitTimeout)
	for hasTimedOut := false; !hasTimedOut && j.err == nil && j.lastSucceeded < number; {
		fetchEnded := j.fetchEnded
		j.mutex.Unlock()
		select {
		case <-fetchEnded:
		case <-timeout:
			hasTimedOut = true
		}
		j.mutex.Lock()
	}
	j.waiterCount--
}
