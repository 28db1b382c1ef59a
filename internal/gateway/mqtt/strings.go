package mqtt

import (
	"bytes"
	"fmt"
	"strings"
	"unicode/utf8"

	"github.com/hivelane/hivelane/internal/wire"
)

// A client that rejects a string closes its connection, and its session then repeats the message at each resume.
// So the server sends no string that a stock client rejects, whatever a publisher or an earlier release has stored.

// isRejectedInProperty adds U+FEFF, at which Paho Python's network loop ends.
func isRejectedInProperty(character rune) bool {
	return wire.IsDisallowedCharacter(character) || character == '\ufeff'
}

// isAcceptedProperty reports whether every client accepts text as a string of a property.
func isAcceptedProperty(text []byte) bool {
	return utf8.Valid(text) && !bytes.ContainsFunc(text, isRejectedInProperty)
}

// sanitizeString removes whatever isAcceptedProperty rejects.
func sanitizeString(text string) []byte {
	return bytes.Map(func(character rune) rune {
		if isRejectedInProperty(character) {
			return -1
		}
		return character
	}, bytes.ToValidUTF8([]byte(text), nil))
}

// escapeTopic percent-encodes the characters that wire.ValidatePublishedTopic refuses and an earlier release accepted.
// A client with such a character in its filter accepts them, and needs the exact name to match the message.
func escapeTopic(topic []byte, filterText string) []byte {
	if !wire.HasDisallowedCharacter(topic) || strings.ContainsFunc(filterText, wire.IsDisallowedCharacter) {
		return topic
	}
	var escaped []byte
	for _, character := range string(topic) {
		if !wire.IsDisallowedCharacter(character) {
			escaped = utf8.AppendRune(escaped, character)
			continue
		}
		for _, encoded := range utf8.AppendRune(nil, character) {
			escaped = fmt.Appendf(escaped, "%%%02X", encoded)
		}
	}
	return escaped
}
