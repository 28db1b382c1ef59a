package eventloop

import (
	"crypto/tls"
	"reflect"

	"github.com/hivelane/hivelane/internal/base/prefetch"
)

// coldState locates what a phone's read or write touches after the conn and its codec. A phone sends a packet every few
// seconds, so each of these objects is a cache miss, and each would be found only through the one before. Loading them
// all at once overlaps those misses with each other and with the system call (journal/real-phones.md).
type coldState struct {
	handler, tls  prefetch.Object
	input, output cipherState
}

// cipherState has one direction's cipher of a tls.Conn, which consists of two objects.
type cipherState struct{ wrapper, keys prefetch.Object }

// locateColdState follows the start of the handler.
func (c *conn) locateColdState() {
	k := c.codec
	if k == nil || k.tls == nil || c.isPeer {
		return
	}
	k.cold = coldState{
		handler: prefetch.Locate(reflect.ValueOf(c.handler)), tls: prefetch.Locate(reflect.ValueOf(k.tls)),
		input: locateCipher(k.tls, "in"), output: locateCipher(k.tls, "out"),
	}
}

// locateCipher takes only the addresses of unexported fields. If a Go release changes them, or a key update replaces
// the cipher, the connection is merely slower.
func locateCipher(connection *tls.Conn, direction string) cipherState {
	wrapper := findField(findField(reflect.ValueOf(connection), direction), "cipher")
	return cipherState{wrapper: prefetch.Locate(wrapper), keys: prefetch.Locate(findField(wrapper, "aead"))}
}

// findField returns the named field of a structure or of a pointer to one, or the value in it if it is an interface.
// The result is invalid if there is no such field.
func findField(owner reflect.Value, name string) reflect.Value {
	if owner = reflect.Indirect(owner); owner.Kind() != reflect.Struct {
		return reflect.Value{}
	}
	field := owner.FieldByName(name)
	if field.Kind() == reflect.Interface {
		return field.Elem()
	}
	return field
}

// prefetchRead precedes the system call of a read.
func (c *conn) prefetchRead() {
	if c.codec != nil && !c.isBulk {
		cold := &c.codec.cold
		prefetch.Objects(cold.tls, cold.input.wrapper, cold.input.keys, cold.handler)
	}
}

// prefetchWrite precedes the first bytes of a write.
func (c *conn) prefetchWrite() {
	if c.codec != nil && c.queue.byteCount == 0 {
		cold := &c.codec.cold
		prefetch.Objects(cold.tls, cold.output.wrapper, cold.output.keys)
	}
}
