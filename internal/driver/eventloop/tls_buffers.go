package eventloop

import (
	"bytes"
	"crypto/tls"
	"reflect"
	"unsafe"
)

// A tls.Conn has two receive buffers that only grow: rawInput for records, and hand for handshake messages.
// They keep 3.5 KiB after a ClientHello, and up to 32 KiB more after a full record. crypto/tls has no call
// that releases them, so this file replaces the two fields between calls of Read. It moves unread bytes
// only: keys, sequence numbers and all parsing stay in crypto/tls (journal/handshakes.md).
//
// If a Go release changes either field, hasTLSBuffers is false, each tls.Conn keeps its own buffers, and
// TestIdleTLSConnectionHoldsNoBuffer fails.
var (
	recordBufferOffset, hasRecordBuffer       = findTLSBuffer("rawInput")
	handshakeBufferOffset, hasHandshakeBuffer = findTLSBuffer("hand")
	hasTLSBuffers                             = hasRecordBuffer && hasHandshakeBuffer
)

func findTLSBuffer(fieldName string) (offset uintptr, found bool) {
	field, found := reflect.TypeFor[tls.Conn]().FieldByName(fieldName)
	return field.Offset, found && len(field.Index) == 1 && field.Type == reflect.TypeFor[bytes.Buffer]()
}

func (k *codec) getTLSBuffer(offset uintptr) *bytes.Buffer {
	return (*bytes.Buffer)(unsafe.Add(unsafe.Pointer(k.tls), offset))
}

// lendRecordBuffer passes data to k.tls in shared, after the bytes that k.tls has not processed yet.
// reclaimRecordBuffer must follow before another connection reads.
func (k *codec) lendRecordBuffer(shared *bytes.Buffer, data []byte) {
	if !hasTLSBuffers {
		k.records.input = data
		return
	}
	own := k.getTLSBuffer(recordBufferOffset)
	shared.Reset()
	shared.Write(own.Bytes())
	shared.Write(data)
	*own = *shared
	k.releasePartialRecord()
}

// isRecordBufferEmpty reports whether k.tls is known to have processed every record.
func (k *codec) isRecordBufferEmpty() bool {
	return hasTLSBuffers && k.getTLSBuffer(recordBufferOffset).Len() == 0
}

// reclaimRecordBuffer takes shared back, and moves an incomplete record to a pooled chunk. k.tls decrypts
// in place, so it must have returned all of its plaintext, or never read again.
func (k *codec) reclaimRecordBuffer(shared *bytes.Buffer) (heldBytes int) {
	if !hasTLSBuffers {
		return 0
	}
	own := k.getTLSBuffer(recordBufferOffset)
	*shared, *own = *own, bytes.Buffer{}
	if shared.Len() > 0 {
		k.partialRecord = appendToChunk(nil, shared.Bytes())
		*own = *bytes.NewBuffer(k.partialRecord.data)
	}
	handshake := k.getTLSBuffer(handshakeBufferOffset)
	if handshake.Len() == 0 {
		*handshake = bytes.Buffer{}
	}
	return own.Cap() + handshake.Cap()
}

// releasePartialRecord may be called once k.tls has a copy of the record, or reads no more.
func (k *codec) releasePartialRecord() {
	if k.partialRecord != nil {
		releaseChunk(k.partialRecord)
		k.partialRecord = nil
	}
}

// chargeInput tells the connection's owner that k.tls now holds heldBytes of incomplete input.
func (k *codec) chargeInput(heldBytes int) {
	if growth := heldBytes - k.chargedInputBytes; growth != 0 {
		k.chargedInputBytes = heldBytes
		k.encoded.charge(growth, growth)
	}
}
