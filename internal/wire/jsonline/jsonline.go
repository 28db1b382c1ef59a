// Package jsonline defines the lines of `hivelane sub --json` and `pub --json`, which other commands and HTTP share.
// A line is one JSON object without a line break, whatever the message contains.
//
// The lines that are written once per message are appended directly, because reflection in encoding/json would cost
// more than receiving the message. No function appends the line's end.
package jsonline

import (
	"encoding/base64"
	"iter"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/hivelane/hivelane/internal/wire"
)

type text interface{ string | []byte }

// appendString appends value, which is valid UTF-8.
func appendString[Text text](line []byte, value Text) []byte {
	const hexDigits = "0123456789abcdef"
	line, start := append(line, '"'), 0
	for index := range len(value) {
		switch character := value[index]; {
		case character == '"' || character == '\\':
			line, start = append(append(line, value[start:index]...), '\\'), index
		case character < ' ':
			line, start = append(line, value[start:index]...), index+1
			line = append(line, '\\', 'u', '0', '0', hexDigits[character>>4], hexDigits[character&0xf])
		}
	}
	return append(append(line, value[start:]...), '"')
}

// appendLocation appends the members topic, position and sequence, each after a comma.
func appendLocation(line []byte, topic string, position wire.Position) []byte {
	line = append(appendString(append(line, `,"topic":`...), topic), `,"position":"`...)
	return strconv.AppendUint(append(wire.AppendPositionText(line, position), `","sequence":`...), position.Sequence, 10)
}

// Message is the line of the type "message". The SDK has its texts as strings, and a gateway as bytes.
type Message[Text text] struct {
	Topic                       string
	Position                    wire.Position
	Timestamp                   time.Time
	Publisher                   Text
	IsRetained, IsPossiblyStale bool
	Headers                     iter.Seq2[Text, Text]
	Payload                     []byte
}

// Append appends the line.
func (m *Message[Text]) Append(line []byte) []byte {
	line = appendLocation(append(line, `{"type":"message"`...), m.Topic, m.Position)
	line = append(m.Timestamp.UTC().AppendFormat(append(line, `,"timestamp":"`...), time.RFC3339Nano), '"')
	if utf8.Valid(m.Payload) {
		line = appendString(append(line, `,"payload":`...), m.Payload)
	} else {
		line = append(base64.StdEncoding.AppendEncode(append(line, `,"payload_base64":"`...), m.Payload), '"')
	}
	if m.IsRetained {
		line = append(line, `,"retained":true`...)
	}
	if m.IsPossiblyStale {
		line = append(line, `,"possibly_stale":true`...)
	}
	if len(m.Publisher) > 0 {
		line = appendString(append(line, `,"publisher":`...), m.Publisher)
	}
	if m.Headers != nil {
		line = appendHeaders(line, m.Headers)
	}
	return append(line, '}')
}

// AppendContent appends the Message of an encoded wire.Content, which a shard has validated.
func AppendContent(line []byte, topic string, position wire.Position, encoded []byte) []byte {
	var content wire.Content
	_ = content.Decode(encoded)
	message := Message[[]byte]{
		Topic: topic, Position: position, Timestamp: time.UnixMicro(content.UnixMicro), Publisher: content.Publisher,
		IsRetained: content.Flags&wire.PublishRetain != 0, IsPossiblyStale: content.IsPossiblyStale,
		Payload: content.Payload,
	}
	if len(content.Headers) > 0 {
		message.Headers = content.Headers.All()
	}
	return message.Append(line)
}

// appendHeaders appends the member headers, with those that are UTF-8. If any is not, it also appends
// headers_base64 with all of them, which keeps their order.
func appendHeaders[Text text](line []byte, headers iter.Seq2[Text, Text]) []byte {
	prefix, suffix, hasBinaryHeader := `,"headers":[[`, ``, false
	for name, value := range headers {
		if !utf8.Valid([]byte(name)) || !utf8.Valid([]byte(value)) {
			hasBinaryHeader = true
			continue
		}
		line = appendString(append(appendString(append(line, prefix...), name), ','), value)
		prefix, suffix = `],[`, `]]`
	}
	line = append(line, suffix...)
	if !hasBinaryHeader {
		return line
	}
	prefix = `,"headers_base64":[["`
	for name, value := range headers {
		line = base64.StdEncoding.AppendEncode(append(line, prefix...), []byte(name))
		line = base64.StdEncoding.AppendEncode(append(line, `","`...), []byte(value))
		prefix = `"],["`
	}
	return append(line, `"]]`...)
}
