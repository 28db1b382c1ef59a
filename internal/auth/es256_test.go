package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"filippo.io/nistec"
	"github.com/golang-jwt/jwt/v5"
)

func deriveP256Key(number int) *ecdsa.PrivateKey {
	key, _ := ecdsa.ParseRawPrivateKey(elliptic.P256(), fmt.Appendf(nil, "%032d", number))
	return key
}

func encodeScalar(scalar *big.Int) []byte { return scalar.FillBytes(make([]byte, scalarBytes)) }

func encodeSignature(r, s *big.Int) []byte { return slices.Concat(encodeScalar(r), encodeScalar(s)) }

// expectValidity checks that the table and crypto/ecdsa both give the expected verdict.
func expectValidity(t *testing.T, name string, public *ecdsa.PublicKey, text string, signature []byte, expected bool) {
	t.Helper()
	reference := jwt.SigningMethodES256.Verify(text, signature, public) == nil
	if actual := computeKeyTable(public).verifySignature(text, signature); actual != expected || reference != expected {
		t.Errorf("%s: the table says %t and crypto/ecdsa %t, expected %t", name, actual, reference, expected)
	}
}

func TestKeyTableAgreesWithTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	key, otherKey := deriveP256Key(1), deriveP256Key(2)
	table := computeKeyTable(&key.PublicKey)
	for index := range 1000 {
		text := fmt.Sprint("token ", index)
		encoded, err := jwt.SigningMethodES256.Sign(text, key)
		requireNoError(t, err)
		foreign, err := jwt.SigningMethodES256.Sign(text, otherKey)
		requireNoError(t, err)
		altered := slices.Clone(encoded)
		altered[random.IntN(len(altered))] ^= 1 << random.IntN(8)
		if !table.verifySignature(text, encoded) {
			t.Fatalf("the signature %x of %q is refused, expected it to be valid", encoded, text)
		}
		if table.verifySignature(text+".", encoded) || table.verifySignature(text, foreign) ||
			table.verifySignature(text, altered) {
			t.Fatalf("another text than %q, or the signature %x or %x, is valid, expected none", text, foreign, altered)
		}
	}
}

func TestKeyTableChecksTheRangeOfASignature(t *testing.T) {
	const text = "token"
	key, order, zero := deriveP256Key(1), elliptic.P256().Params().N, new(big.Int)
	valid, err := jwt.SigningMethodES256.Sign(text, key)
	requireNoError(t, err)
	r, s := new(big.Int).SetBytes(valid[:scalarBytes]), new(big.Int).SetBytes(valid[scalarBytes:])
	for _, test := range []struct {
		name      string
		signature []byte
		expected  bool
	}{
		{"the negated s", encodeSignature(r, new(big.Int).Sub(order, s)), true},
		{"the negated r", encodeSignature(new(big.Int).Sub(order, r), s), false},
		{"zeros", encodeSignature(zero, zero), false},
		{"r = 0", encodeSignature(zero, s), false},
		{"s = 0", encodeSignature(r, zero), false},
		{"r = n", encodeSignature(order, s), false},
		{"s = n", encodeSignature(r, order), false},
		{"empty", nil, false},
		{"short", valid[1:], false},
		{"padded s", slices.Insert(slices.Clone(valid), scalarBytes, 0), false},
	} {
		expectValidity(t, test.name, &key.PublicKey, text, test.signature, test.expected)
	}
}

// TestKeyTableAtSpecialPoints chooses the key that makes a given signature reach a given point.
func TestKeyTableAtSpecialPoints(t *testing.T) {
	const text = "token"
	order, digest := elliptic.P256().Params().N, sha256.Sum256([]byte(text))
	e := new(big.Int).SetBytes(digest[:])
	multiply := func(point *nistec.P256Point, scalar *big.Int) *nistec.P256Point {
		product, err := nistec.NewP256Point().ScalarMult(point, encodeScalar(new(big.Int).Mod(scalar, order)))
		requireNoError(t, err)
		return product
	}
	generator := nistec.NewP256Point().SetGenerator()
	// solveKey returns Q = (s × point - e × G) / r.
	solveKey := func(point *nistec.P256Point, r, s *big.Int) *ecdsa.PublicKey {
		sum := multiply(point, s)
		sum.Add(sum, multiply(generator, new(big.Int).Neg(e)))
		encoded := multiply(sum, new(big.Int).ModInverse(r, order)).Bytes()
		public, err := ecdsa.ParseUncompressedPublicKey(elliptic.P256(), encoded)
		requireNoError(t, err)
		return public
	}
	s := big.NewInt(7)
	expectValidity(t, "infinity", solveKey(nistec.NewP256Point(), s, s), text, encodeSignature(s, s), false)

	// About half of all x are on the curve.
	r, x, point := new(big.Int), new(big.Int), (*nistec.P256Point)(nil)
	for point == nil {
		x.Add(order, r.Add(r, big.NewInt(1)))
		point, _ = nistec.NewP256Point().SetBytes(slices.Concat([]byte{2}, encodeScalar(x)))
	}
	public := solveKey(point, r, s)
	expectValidity(t, "x above n", public, text, encodeSignature(r, s), true)
	expectValidity(t, "r + n", public, text, encodeSignature(x, s), false)
	expectValidity(t, "s + n", public, text, encodeSignature(r, new(big.Int).Add(s, order)), false)
	expectValidity(t, "digits of zero", solveKey(point, r, r), text, encodeSignature(r, r), true)
}

func FuzzKeyTable(f *testing.F) {
	key := deriveP256Key(1)
	table := computeKeyTable(&key.PublicKey)
	valid, _ := jwt.SigningMethodES256.Sign("token", key)
	f.Add("token", valid)
	f.Fuzz(func(t *testing.T, text string, signature []byte) {
		expected := jwt.SigningMethodES256.Verify(text, signature, &key.PublicKey) == nil
		if actual := table.verifySignature(text, signature); actual != expected {
			t.Errorf("verifySignature(%q, %x) = %t, expected %t", text, signature, actual, expected)
		}
	})
}

func TestKeyWithATableStillRefusesTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		set, foreignSet := generateSet(t), generateSet(t)
		credentials := loadSet(t, set, Config{})
		verifier, cache := credentials.Verifier, credentials.keys.getKeys()[0].tableCache
		request := newTokenRequest()
		token, forged := signWithSet(t, set, request), signWithSet(t, foreignSet, request)
		for _, test := range []struct {
			token   string
			isValid bool
		}{{forged, false}, {token, true}} {
			for range tableThreshold + 1 {
				if _, err := verifier.VerifyToken(test.token); (err == nil) != test.isValid {
					t.Fatalf("VerifyToken() = %v, expected isValid=%t", err, test.isValid)
				}
			}
			if hasTable := cache.table.Load() != nil; hasTable != test.isValid {
				t.Fatalf("hasTable=%t after tokens with isValid=%t", hasTable, test.isValid)
			}
		}
		request.Subject, request.ExpiresAt = "bob", time.Now().Add(3*time.Hour)
		later := signWithSet(t, set, request)
		transplanted := later[:strings.LastIndexByte(later, '.')] + token[strings.LastIndexByte(token, '.'):]
		for name, refused := range map[string]string{"foreign key": forged, "another token's signature": transplanted} {
			_, err := verifier.VerifyToken(refused)
			expectError(t, name, err, "signature")
		}
		time.Sleep(2 * time.Hour)
		_, err := verifier.VerifyToken(token)
		expectError(t, "after its expiry", err, "expired")

		identity, err := verifier.VerifyToken(later)
		requireNoError(t, err)
		for range 2 {
			requireNoError(t, RotateTokenKey(string(set)))
		}
		time.Sleep(reloadInterval)
		_, err = verifier.VerifyToken(later)
		expectError(t, "after the removal of its key", err, "signature")
		if !identity.IsRevoked() {
			t.Error("IsRevoked() = false after the removal of the key, expected true")
		}
	})
}

func BenchmarkVerifyToken(b *testing.B) {
	key := deriveP256Key(1)
	keys := []verificationKey{{public: &key.PublicKey}}
	new(keyHistory).replaceKeys(keys)
	verifier := newVerifier(Config{}, fixedKeys(keys))
	tokens := make([]string, 1000)
	for index := range tokens {
		request := newTokenRequest()
		request.Subject = fmt.Sprint("driver-", index)
		request.Permissions.Subscribe = []string{"trip/42/#", "city/42/surge"}
		tokens[index], _ = SignTokenWithKey(key, request)
	}
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		if _, err := verifier.VerifyToken(tokens[index%len(tokens)]); err != nil {
			b.Fatal(err)
		}
	}
}

type fixedKeys []verificationKey

func (k fixedKeys) getKeys() []verificationKey   { return k }
func (fixedKeys) confirmUnknownKey(string) error { return nil }
