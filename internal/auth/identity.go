package auth

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// subjectTemplate in a pattern stands for the token's subject.
const subjectTemplate = "{sub}"

// patternOverheadBytes is a slice header, and the spare capacity of its patternSet.
const patternOverheadBytes = 48

// Verifier authenticates clients.
type Verifier interface {
	// VerifyToken checks a token's signature and claims. It is safe for concurrent use. It is slow
	// and may fetch keys, so a tier calls it through stream.Network.Offload. An error is final unless
	// it wraps ErrKeysUnavailable.
	VerifyToken(token string) (*Identity, error)
}

// Permissions lists what a client may do. A pattern has the syntax of a filter ("+" is one level,
// a final "#" is any number of levels) and may contain "{sub}". An empty list permits nothing.
type Permissions struct {
	// Publish lists the topics that the client may publish to.
	Publish []string `json:"publish,omitempty"`
	// Subscribe lists the topics that the client may subscribe to by name.
	Subscribe []string `json:"subscribe,omitempty"`
	// Filter lists the filters that the client may subscribe to, along with all narrower ones.
	// Subscribe does not imply it, because a filter costs work on every shard.
	Filter []string `json:"filter,omitempty"`
	// Group lists the names of the consumer groups that the client may join, with a filter that Filter permits.
	Group  []string `json:"group,omitempty"`
	Limits Limits   `json:"limits,omitzero"`
}

// IsEmpty reports whether nothing is permitted.
func (p *Permissions) IsEmpty() bool { return len(p.Publish)+len(p.Subscribe)+len(p.Filter) == 0 }

// Identity is an authenticated client. Only IsRevoked changes. A nil *Identity, which stands for a cluster
// without authentication, permits everything.
type Identity struct {
	Subject   string
	ExpiresAt time.Time
	Limits    Limits

	publish, subscribe, filter, group patternSet
	memoryBytes                       int64
	// isKeyRemoved is nil unless the identity is from a token.
	isKeyRemoved *atomic.Bool
}

// NewIdentity validates permissions and substitutes subject into their patterns.
func NewIdentity(subject string, expiresAt time.Time, permissions Permissions) (*Identity, error) {
	if err := cmp.Or(wire.ValidateSubject(subject), permissions.Limits.validate()); err != nil {
		return nil, err
	}
	identity := &Identity{Subject: subject, ExpiresAt: expiresAt, Limits: permissions.Limits}
	var err error
	if identity.publish, err = compilePatterns(permissions.Publish, subject); err != nil {
		return nil, fmt.Errorf("publish permission: %w", err)
	}
	if identity.subscribe, err = compilePatterns(permissions.Subscribe, subject); err != nil {
		return nil, fmt.Errorf("subscribe permission: %w", err)
	}
	if identity.filter, err = compilePatterns(permissions.Filter, subject); err != nil {
		return nil, fmt.Errorf("filter permission: %w", err)
	}
	if identity.group, err = compilePatterns(permissions.Group, subject); err != nil {
		return nil, fmt.Errorf("group permission: %w", err)
	}
	for _, pattern := range slices.Concat(identity.publish, identity.subscribe, identity.filter, identity.group) {
		identity.memoryBytes += int64(cap(pattern)) + patternOverheadBytes
	}
	return identity, nil
}

// GetMemoryBytes estimates the heap that the patterns use. With a long subject, that is many times the token's size.
func (i *Identity) GetMemoryBytes() int64 {
	if i == nil {
		return 0
	}
	return i.memoryBytes
}

// IsRevoked reports whether the key that signed the client's token has been removed.
func (i *Identity) IsRevoked() bool {
	return i != nil && i.isKeyRemoved != nil && i.isKeyRemoved.Load()
}

// CanPublish reports whether the client may publish to topic.
func (i *Identity) CanPublish(topic []byte) bool { return i == nil || i.publish.covers(topic) }

// CanSubscribe reports whether the client may subscribe to topic, a name without wildcards.
func (i *Identity) CanSubscribe(topic []byte) bool { return i == nil || i.subscribe.covers(topic) }

// CanFilter reports whether one filter permission covers every topic that requested can match.
func (i *Identity) CanFilter(requested []byte) bool { return i == nil || i.filter.covers(requested) }

// CanJoinGroup reports whether the client may be a member of the consumer groups with name.
func (i *Identity) CanJoinGroup(name []byte) bool { return i == nil || i.group.covers(name) }

// patternSet holds validated patterns, with the subject substituted.
type patternSet [][]byte

func compilePatterns(patterns []string, subject string) (patternSet, error) {
	var set patternSet
	for _, pattern := range patterns {
		if err := validatePattern(pattern); err != nil {
			return nil, err
		}
		// A subject is often chosen by its user. With a separator, "user/{sub}/#" would reach into
		// another user's topics, and with a wildcard or "$" into everybody's or the system's.
		if strings.Contains(pattern, subjectTemplate) && (strings.ContainsAny(subject, "/+#") || subject[0] == '$') {
			return nil, fmt.Errorf(`pattern %q: subject %q must not contain "/", "+" or "#", or start with "$"`, pattern, subject)
		}
		set = append(set, []byte(strings.ReplaceAll(pattern, subjectTemplate, subject)))
	}
	return set, nil
}

func validatePattern(pattern string) error {
	if strings.ContainsAny(strings.ReplaceAll(pattern, subjectTemplate, ""), "{}") {
		return fmt.Errorf("pattern %q has a template other than %s", pattern, subjectTemplate)
	}
	return filter.Validate(pattern)
}

func (s patternSet) covers(name []byte) bool {
	return slices.ContainsFunc(s, func(pattern []byte) bool { return filter.Match(pattern, name) })
}
