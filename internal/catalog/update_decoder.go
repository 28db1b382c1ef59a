package catalog

import (
	"bytes"
	"encoding/gob"
)

// updateDecoder decodes a series of updates, each of which is a gob stream of its own. Compiling the definitions at
// the start of a stream takes 0.5 ms, which every broker would spend on every change. So the decoder of the previous
// update continues with the next one's value if their definitions are equal. The zero value is ready for use.
type updateDecoder struct {
	definitions []byte
	input       bytes.Reader
	// decoder has read definitions, or is nil.
	decoder *gob.Decoder
}

func (d *updateDecoder) decode(encoded []byte, decoded *update) error {
	definitions, value := splitGobStream(encoded)
	if d.decoder != nil && bytes.Equal(definitions, d.definitions) {
		d.input.Reset(value)
	} else {
		d.input.Reset(encoded)
		d.definitions, d.decoder = bytes.Clone(definitions), gob.NewDecoder(&d.input)
	}
	err := d.decoder.Decode(decoded)
	if d.input.Reset(nil); err != nil || decoded.State != nil {
		d.decoder = nil // It would keep a buffer of the state's size.
	}
	return err
}

// splitGobStream returns the last message of a stream as value. A message is its length, and then that many bytes. A
// length above 127 is its negated byte count, and then those bytes in big-endian order.
func splitGobStream(stream []byte) (definitions, value []byte) {
	for value = stream; len(value) > 0; {
		headerBytes, length := 1, uint64(value[0])
		if length > 127 {
			headerBytes, length = min(1+int(-value[0]), len(value)), 0
			for _, digit := range value[1:headerBytes] {
				length = length<<8 | uint64(digit)
			}
		}
		if length >= uint64(len(value)-headerBytes) {
			break
		}
		value = value[headerBytes+int(length):]
	}
	return stream[:len(stream)-len(value)], value
}
