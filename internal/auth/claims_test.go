package auth

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"testing"
)

// FuzzCustomClaim checks that no claim with another name changes the claims that a node uses.
func FuzzCustomClaim(f *testing.F) {
	f.Add("Sub", `"admin"`)
	f.Add("ſub", `"admin"`)
	f.Add("HiveLane", `{"publish":["#"]}`)
	f.Add("EXP", `4102444800`)
	f.Add("Aud", `["other"]`)
	f.Add("ISS", `7`)
	const members = `"sub":"ann","exp":1,"hivelane":{"publish":["a"]}`
	f.Fuzz(func(t *testing.T, name, value string) {
		if !json.Valid([]byte(value)) || slices.Contains([]string{"iss", "sub", "aud", "exp", "nbf", "hivelane"}, name) {
			return
		}
		encodedName, err := json.Marshal(name)
		requireNoError(t, err)
		var actual, expected claims
		requireNoError(t, json.Unmarshal([]byte("{"+members+"}"), &expected))
		requireNoError(t, json.Unmarshal(fmt.Appendf(nil, "{%s,%s:%s}", members, encodedName, value), &actual))
		if actual.Subject != "ann" || !reflect.DeepEqual(actual, expected) {
			t.Errorf("claims with %q = %+v, expected %+v", name, actual, expected)
		}
	})
}

func TestPermissionNameInAnotherCaseIsRefused(t *testing.T) {
	for _, claim := range []string{`{"publish":["a"],"Publish":["#"]}`, `{"Limits":{}}`, `{"limits":{"Connections":0}}`} {
		expectError(t, claim, json.Unmarshal([]byte(claim), new(Permissions)), "unknown field")
	}
}
