package mqtt

import (
	"reflect"
	"slices"
	"testing"
	"unsafe"
)

// The order is that of the table in connection.go.
func TestPartRefersOnlyToEarlierParts(t *testing.T) {
	var parts []reflect.Type
	for _, part := range []any{
		(*client)(nil), (*decoder)(nil), (*session)(nil), (*will)(nil), (*handshake)(nil), (*inbox)(nil), (*window)(nil),
		(*outbox)(nil), (*subscriptionSet)(nil), (*pinner)(nil), (*requestQueue)(nil), (*connection)(nil),
	} {
		parts = append(parts, reflect.TypeOf(part))
	}
	for index, part := range parts {
		for field := range part.Elem().Fields() {
			if slices.Contains(parts[index:], field.Type) {
				t.Errorf("field %s of %s is a %s, expected an earlier part or an interface", field.Name, part, field.Type)
			}
		}
	}
}

// The allocator adds a header of 8 bytes, and its next size class after 1,408 bytes has 1,536.
func TestConnectionFitsItsSizeClass(t *testing.T) {
	if size := unsafe.Sizeof(connection{}); size > 1400 {
		t.Errorf("connection has %d bytes, expected at most 1400", size)
	}
}
