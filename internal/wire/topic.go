package wire

import (
	"bytes"
	"errors"
	"fmt"
	"unicode/utf8"
)

// MaxTopicBytes limits a topic name, which every broker of its group keeps in memory.
const MaxTopicBytes = 1024

// ErrInvalidTopic is wrapped by the errors of ValidateTopic.
var ErrInvalidTopic = errors.New("invalid topic name")

// isPlainTopicByte marks the ASCII characters that a topic name may contain.
var isPlainTopicByte = func() (table [256]bool) {
	for character := ' '; character <= '~'; character++ {
		table[character] = character != '+' && character != '#'
	}
	return table
}()

// ValidatePublishedTopic checks a name that a client publishes to. It does not retain topic.
// A removal may have any character under which an earlier release stored a retained message.
func ValidatePublishedTopic(topic []byte, isRemoval bool) error {
	switch err := ValidateTopic(topic); {
	case err != nil:
		return err
	case bytes.HasPrefix(topic, []byte(deadLetterPrefix)):
		return newTopicError(topic, "only consumer groups publish below "+deadLetterPrefix)
	case !isRemoval && HasDisallowedCharacter(topic):
		return newTopicError(topic, "it contains a control character or a Unicode noncharacter")
	}
	return nil
}

// ValidateTopic checks a name that may have messages. It does not retain topic. Replicas apply it to commands and
// snapshots, so a change needs a new shard version.
func ValidateTopic(topic []byte) error { return validateName(topic, false) }

// ValidateFilterText is ValidateTopic, except that it permits wildcards anywhere.
func ValidateFilterText(filter []byte) error { return validateName(filter, true) }

func validateName(topic []byte, permitsWildcards bool) error {
	if len(topic) == 0 || len(topic) > MaxTopicBytes {
		return fmt.Errorf("%w: length is %d bytes, expected 1 to %d", ErrInvalidTopic, len(topic), MaxTopicBytes)
	}
	if topic[0] == '$' {
		return newTopicError(topic, "names that start with $ are reserved")
	}
	for _, character := range topic {
		if !isPlainTopicByte[character] {
			return validateUnusualTopic(topic, permitsWildcards)
		}
	}
	return nil
}

func validateUnusualTopic(topic []byte, permitsWildcards bool) error {
	switch {
	case !utf8.Valid(topic):
		return newTopicError(topic, "it is not UTF-8")
	case !permitsWildcards && bytes.ContainsAny(topic, "+#"):
		return newTopicError(topic, "the wildcards + and # are only allowed in a filter")
	case bytes.ContainsFunc(topic, func(character rune) bool { return character < ' ' || character == 0x7f }):
		return newTopicError(topic, "it contains a control character")
	}
	return nil
}

func newTopicError(topic []byte, reason string) error {
	return fmt.Errorf("%w %q: %s", ErrInvalidTopic, string(topic), reason)
}
