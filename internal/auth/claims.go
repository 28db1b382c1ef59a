package auth

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"
)

type claims struct {
	jwt.RegisteredClaims
	Permissions Permissions `json:"hivelane"`
}

// UnmarshalJSON treats "Sub" as another claim than "sub" (RFC 7519 section 7.3), since an identity provider
// may let its users name custom claims.
func (c *claims) UnmarshalJSON(encoded []byte) error {
	_, err := decodeMembers(encoded, map[string]any{
		"iss": &c.Issuer, "sub": &c.Subject, "aud": &c.Audience, "exp": &c.ExpiresAt, "nbf": &c.NotBefore,
		"hivelane": &c.Permissions,
	})
	return err
}

// UnmarshalJSON refuses a known name in another letter case, because ignoring "Limits" would leave a client unlimited.
func (p *Permissions) UnmarshalJSON(encoded []byte) error {
	targets := map[string]any{
		"publish": &p.Publish, "subscribe": &p.Subscribe, "filter": &p.Filter, "group": &p.Group, "limits": &p.Limits,
	}
	unknownNames, err := decodeMembers(encoded, targets)
	for _, name := range unknownNames {
		for expected := range targets {
			if strings.EqualFold(name, expected) {
				return fmt.Errorf("unknown field %q, expected %q", name, expected)
			}
		}
	}
	return err
}

// UnmarshalJSON refuses unknown names, because a misspelled limit must not leave a client unlimited.
func (l *Limits) UnmarshalJSON(encoded []byte) error {
	unknownNames, err := decodeMembers(encoded, map[string]any{
		"publishes_per_second": &l.PublishesPerSecond, "bytes_per_second": &l.BytesPerSecond, "connections": &l.Connections,
	})
	if len(unknownNames) > 0 {
		return fmt.Errorf("unknown field %.64q", unknownNames[0])
	}
	return err
}

// decodeMembers decodes each member of a JSON object into the pointer that targets has for its exact name.
// encoding/json would match the fields of a struct in any letter case.
func decodeMembers(encoded []byte, targets map[string]any) (unknownNames []string, err error) {
	var members map[string]json.RawMessage
	if err := json.Unmarshal(encoded, &members); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(members)) {
		if target, isKnown := targets[name]; !isKnown {
			unknownNames = append(unknownNames, name)
		} else if err := json.Unmarshal(members[name], target); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
	}
	return unknownNames, nil
}
