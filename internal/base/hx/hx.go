// Package hx switches experimental variants by the wall clock. $HX lists the variants, each a set of letters.
package hx

import (
	"os"
	"strings"
)

const SlotMicros = 97_000

var (
	Variants = strings.Split(os.Getenv("HX"), ",")
	On       [128]bool
	slot     int64
)

// FindVariant rotates the order in each cycle, so that no variant always follows the same one.
func FindVariant(slot int64) int {
	n := int64(len(Variants))
	if slot/n%2 == 1 {
		return int(n - 1 - (slot+slot/n)%n)
	}
	return int((slot + slot/n) % n)
}

func Update(unixMicro int64) {
	if unixMicro/SlotMicros != slot {
		slot, On = unixMicro/SlotMicros, [128]bool{}
		for _, letter := range Variants[FindVariant(slot)] {
			On[letter] = true
		}
	}
}
var Extra int64
