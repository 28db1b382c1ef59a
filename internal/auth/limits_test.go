package auth

import (
	"encoding/json"
	"testing"
	"time"
)

func TestLimitsClaimIsDecodedStrictly(t *testing.T) {
	for claim, expected := range map[string]*Limits{
		`{}`:                           {},
		`{"limits":null}`:              {},
		`{"limits":{"connections":2}}`: {Connections: 2},
		`{"limits":{"publishes_per_second":10,"bytes_per_second":4096}}`: {PublishesPerSecond: 10, BytesPerSecond: 4096},
		`{"limits":{"conections":2}}`:                                    nil,
		`{"limits":{"connections":-1}}`:                                  nil,
		`{"limits":{"publishes_per_second":0.5}}`:                        nil,
	} {
		var permissions Permissions
		var identity *Identity
		err := json.Unmarshal([]byte(claim), &permissions)
		if err == nil {
			identity, err = NewIdentity("ann", time.Time{}, permissions)
		}
		if (err != nil) != (expected == nil) || err == nil && identity.Limits != *expected {
			t.Errorf("claim %s gives %+v and error %v, expected the limits %+v", claim, identity, err, expected)
		}
	}
}
