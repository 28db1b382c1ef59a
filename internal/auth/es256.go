package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"math/big"
	"runtime"
	"sync/atomic"

	"filippo.io/nistec"

	"github.com/hivelane/hivelane/internal/base/invariant"
)

const (
	// scalarBytes is the size of a P-256 scalar. An ES256 signature has two (RFC 7518 section 3.4).
	scalarBytes = 32
	// tableThreshold is the number of valid tokens after which a key gets its table. About that many repay the table's
	// computation, and neither forged tokens nor a provider's unused keys cost its memory.
	tableThreshold = 128
)

// keyTable has the multiples of one P-256 public key Q: row i, column j is (j+1) × 256^i × Q. It takes 765 KiB, and
// replaces the scalar multiplication that is most of an ECDSA verification by 32 additions (journal/handshakes.md).
// Every input of a verification is public, so its time may depend on them.
type keyTable [scalarBytes][255]nistec.P256Point

// keyTableCache holds the table of one public key. It is safe for concurrent use.
type keyTableCache struct {
	validCount atomic.Int64
	table      atomic.Pointer[keyTable]
}

// recordValidToken follows each ES256 signature that public has verified without a table.
func (c *keyTableCache) recordValidToken(public *ecdsa.PublicKey) {
	if c.validCount.Add(1) == tableThreshold && public.Curve == elliptic.P256() {
		c.table.Store(computeKeyTable(public))
	}
}

// computeKeyTable takes a valid P-256 key.
func computeKeyTable(public *ecdsa.PublicKey) *keyTable {
	encoded, err := public.Bytes()
	unit := nistec.NewP256Point()
	if err == nil {
		_, err = unit.SetBytes(encoded)
	}
	if err != nil {
		invariant.Panicf("decode a P-256 key that has verified a signature: %v", err)
	}
	table := new(keyTable)
	for index := range table {
		row := &table[index]
		row[0].Set(unit)
		for column := 1; column < len(row); column++ {
			row[column].Add(&row[column-1], unit)
		}
		unit.Add(&row[len(row)-1], unit)
		runtime.Gosched() // The whole table would stall the event loop of a node with one processor.
	}
	return table
}

// verifySignature has the result of jwt.SigningMethodES256.Verify. Its steps are those of FIPS 186-5 section 6.4.2.
func (t *keyTable) verifySignature(signedText string, signature []byte) (isValid bool) {
	if len(signature) != 2*scalarBytes {
		return false
	}
	order := elliptic.P256().Params().N
	r, s := new(big.Int).SetBytes(signature[:scalarBytes]), new(big.Int).SetBytes(signature[scalarBytes:])
	if r.Sign() == 0 || s.Sign() == 0 || r.Cmp(order) >= 0 || s.Cmp(order) >= 0 {
		return false
	}
	inverse := new(big.Int).ModInverse(s, order) // It exists, since order is prime.
	divideByS := func(dividend *big.Int) []byte {
		quotient := new(big.Int).Mul(dividend, inverse)
		return quotient.Mod(quotient, order).FillBytes(make([]byte, scalarBytes))
	}
	digest := sha256.Sum256([]byte(signedText))
	sum, err := nistec.NewP256Point().ScalarBaseMult(divideByS(new(big.Int).SetBytes(digest[:])))
	if err != nil {
		return false
	}
	for index, digit := range divideByS(r) {
		if digit != 0 {
			sum.Add(sum, &t[scalarBytes-1-index][digit-1])
		}
	}
	encodedX, err := sum.BytesX()
	if err != nil {
		return false // sum is the point at infinity.
	}
	x := new(big.Int).SetBytes(encodedX)
	return x.Mod(x, order).Cmp(r) == 0
}
