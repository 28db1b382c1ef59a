package jsonline

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/hivelane/hivelane/internal/wire"
)

// MaxLineBytes has room for the largest message, in which each byte can take six, and the headers occur twice.
const MaxLineBytes = 7 * wire.MaxPayloadBytes

var (
	// ErrNotice means that a line is a Notice, or blank.
	ErrNotice = errors.New("the line has no message")
	// ErrGap is the ErrNotice of a gap.
	ErrGap = fmt.Errorf("%w, but reports a gap in the input", ErrNotice)
)

// Parsed is what a publish can repeat of a Message.
type Parsed struct {
	Topic      string
	Payload    []byte
	IsRetained bool
	// Headers has pairs of a name and a value.
	Headers [][]string
}

// Parse decodes a Message, in which only the payload is required. A Notice of the type "error" fails with that error,
// since the messages before it are incomplete.
func Parse(line []byte) (Parsed, error) {
	var decoded struct {
		Type, Topic, Error string
		Retained           bool
		Payload            *string
		PayloadBase64      []byte `json:"payload_base64"`
		Headers            [][]string
		HeadersBase64      [][][]byte `json:"headers_base64"`
	}
	if len(bytes.TrimSpace(line)) == 0 {
		return Parsed{}, ErrNotice
	}
	// encoding/json would replace the invalid bytes.
	if !utf8.Valid(line) {
		return Parsed{}, errors.New("the line is not UTF-8: put binary data in payload_base64")
	}
	if err := json.Unmarshal(line, &decoded); err != nil {
		return Parsed{}, fmt.Errorf("the line is not a message in JSON: %w", err)
	}
	parsed := Parsed{decoded.Topic, decoded.PayloadBase64, decoded.Retained, decoded.Headers}
	switch decoded.Type {
	case "message", "":
	case "subscribed", "cursor", "end":
		return parsed, ErrNotice
	case "gap":
		return parsed, ErrGap
	case "error":
		return parsed, fmt.Errorf("the read that wrote the input has failed: %.200q", decoded.Error)
	default:
		return parsed, fmt.Errorf(`type is %.40q, expected "message"`, decoded.Type)
	}
	// A missing payload must not count as an empty one, which removes a retained message.
	if (decoded.Payload == nil) == (decoded.PayloadBase64 == nil) {
		return parsed, errors.New("the line must have either payload or payload_base64")
	}
	if decoded.Payload != nil {
		parsed.Payload = []byte(*decoded.Payload)
	}
	if decoded.HeadersBase64 != nil {
		parsed.Headers = make([][]string, len(decoded.HeadersBase64))
		for index, header := range decoded.HeadersBase64 {
			for _, part := range header {
				parsed.Headers[index] = append(parsed.Headers[index], string(part))
			}
		}
	}
	for _, header := range parsed.Headers {
		if len(header) != 2 {
			return parsed, fmt.Errorf("a header has %d elements, expected [NAME, VALUE]", len(header))
		}
	}
	return parsed, nil
}
