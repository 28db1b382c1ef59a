package wire

import (
	"bytes"
	"unicode"
	"unicode/utf8"
)

// IsDisallowedCharacter reports whether character is a control character or a noncharacter. MQTT 5 (1.5.4) lets a
// client close its connection at a string with one of them, and libmosquitto does.
func IsDisallowedCharacter(character rune) bool {
	return unicode.IsControl(character) || character >= 0xfdd0 && unicode.Is(unicode.Noncharacter_Code_Point, character)
}

// HasDisallowedCharacter applies IsDisallowedCharacter to a name that ValidateTopic accepts, whose ASCII characters are allowed.
func HasDisallowedCharacter(topic []byte) bool {
	return utf8.RuneCount(topic) < len(topic) && bytes.ContainsFunc(topic, IsDisallowedCharacter)
}
