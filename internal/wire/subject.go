package wire

import (
	"fmt"
	"strings"
	"unicode/utf8"
)

// MaxSubjectBytes limits a subject, which is stored with every message that it publishes.
const MaxSubjectBytes = 255

// ValidateSubject checks the subject of a token.
func ValidateSubject(subject string) error {
	if subject == "" || len(subject) > MaxSubjectBytes || !utf8.ValidString(subject) || strings.Contains(subject, "\x00") {
		return fmt.Errorf("subject %.64q must be 1 to %d bytes of UTF-8 without NUL", subject, MaxSubjectBytes)
	}
	return nil
}
