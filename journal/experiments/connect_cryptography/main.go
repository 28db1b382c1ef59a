// Command connect_cryptography times the public-key operations that a gateway makes for one connect with TLS 1.3 and an
// ES256 token. Their sum bounds the connects per second of a core (journal/handshakes.md).
package main

import (
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/mlkem"
	"crypto/rand"
	"fmt"
	"log"
	"time"
)

const repeatCount = 5000

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func printDuration(name string, operation func()) {
	start := time.Now()
	for range repeatCount {
		operation()
	}
	fmt.Printf("%s: %d µs\n", name, time.Since(start).Microseconds()/repeatCount)
}

func main() {
	clientShare := requireValue(ecdh.X25519().GenerateKey(rand.Reader)).PublicKey()
	printDuration("X25519, a new key and the shared secret", func() {
		requireValue(requireValue(ecdh.X25519().GenerateKey(rand.Reader)).ECDH(clientShare))
	})

	encapsulationKey := requireValue(mlkem.GenerateKey768()).EncapsulationKey().Bytes()
	printDuration("ML-KEM-768, the client's key and an encapsulation", func() {
		requireValue(mlkem.NewEncapsulationKey768(encapsulationKey)).Encapsulate()
	})

	signingKey := requireValue(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	var digest [32]byte
	var signature []byte
	printDuration("P-256, the certificate's signature", func() {
		signature = requireValue(ecdsa.SignASN1(rand.Reader, signingKey, digest[:]))
	})
	printDuration("P-256, the verification of the token", func() {
		if !ecdsa.VerifyASN1(&signingKey.PublicKey, digest[:], signature) {
			log.Fatal("the signature is invalid")
		}
	})
}
