package fairshare

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/hivelane/hivelane/internal/base/rendezvous"
)

// Key is the hash of a principal. Logs and snapshots contain keys, so its computation is a format.
type Key uint32

// Principal is who is charged: a token's subject, or one connection in a cluster without tokens. The zero
// Principal stands for whatever has no known cause.
type Principal struct {
	Key Key
	// Subject is empty for a connection. Nothing in this package retains it.
	Subject []byte
}

// connectionMarker starts an encoded connection. It cannot start a subject, which is UTF-8.
const connectionMarker = 0xff

// NewPrincipal returns the principal of subject or, if that is empty, of the connection with connectionID.
func NewPrincipal(subject []byte, connectionID uint64) Principal {
	hash := rendezvous.MixBits(connectionID)
	if len(subject) > 0 {
		hash = xxhash.Sum64(subject)
	}
	return Principal{Key: max(Key(hash>>32), 1), Subject: subject}
}

// Append appends the subject, or five bytes for a connection, or nothing for the zero Principal.
func (p Principal) Append(buffer []byte) []byte {
	if len(p.Subject) > 0 || p.Key == 0 {
		return append(buffer, p.Subject...)
	}
	return binary.LittleEndian.AppendUint32(append(buffer, connectionMarker), uint32(p.Key))
}

// DecodePrincipal reverses Append. The result aliases encoded.
func DecodePrincipal(encoded []byte) Principal {
	switch {
	case len(encoded) == 0:
		return Principal{}
	case len(encoded) == 5 && encoded[0] == connectionMarker:
		return Principal{Key: Key(binary.LittleEndian.Uint32(encoded[1:]))}
	}
	return NewPrincipal(encoded, 0)
}

// String names the principal for an operator, with the subject quoted.
func (p Principal) String() string {
	switch {
	case len(p.Subject) > 0:
		return fmt.Sprintf("subject %q", p.Subject)
	case p.Key == 0:
		return "unidentified clients"
	}
	return fmt.Sprintf("connection %08x", uint32(p.Key))
}
