package main

import (
	"encoding/base64"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/wire"
)

// The lines that pub and sub print once per message are appended directly, because reflection in
// encoding/json would cost more than receiving the message.

// appendJSONString appends text, which is valid UTF-8.
func appendJSONString[Text string | []byte](line []byte, text Text) []byte {
	const hexDigits = "0123456789abcdef"
	line, start := append(line, '"'), 0
	for index := range len(text) {
		switch character := text[index]; {
		case character == '"' || character == '\\':
			line, start = append(append(line, text[start:index]...), '\\'), index
		case character < ' ':
			line, start = append(append(line, text[start:index]...), '\\', 'u', '0', '0', hexDigits[character>>4], hexDigits[character&0xf]), index+1
		}
	}
	return append(append(line, text[start:]...), '"')
}

// appendJSONLocation appends the members topic, position and sequence, each after a comma.
func appendJSONLocation(line []byte, topic string, position client.Position) []byte {
	line = wire.AppendPositionText(append(appendJSONString(append(line, `,"topic":`...), topic), `,"position":"`...), position)
	return strconv.AppendUint(append(line, `","sequence":`...), position.Sequence, 10)
}

func appendJSONMessage(line []byte, message *client.Message) []byte {
	line = appendJSONLocation(append(line, `{"type":"message"`...), message.Topic, message.Position)
	line = append(message.Timestamp.UTC().AppendFormat(append(line, `,"timestamp":"`...), time.RFC3339Nano), '"')
	if utf8.Valid(message.Payload) {
		line = appendJSONString(append(line, `,"payload":`...), message.Payload)
	} else {
		line = append(base64.StdEncoding.AppendEncode(append(line, `,"payload_base64":"`...), message.Payload), '"')
	}
	if message.IsPossiblyStale {
		line = append(line, `,"possibly_stale":true`...)
	}
	if message.Publisher != "" {
		line = appendJSONString(append(line, `,"publisher":`...), message.Publisher)
	}
	return append(appendJSONHeaders(line, message.Headers), '}')
}

// appendJSONHeaders appends the member headers, with those that are UTF-8. If any is not, it also appends
// headers_base64 with all of them, which keeps their order.
func appendJSONHeaders(line []byte, headers client.Headers) []byte {
	prefix, suffix, hasBinaryHeader := `,"headers":[[`, ``, false
	for name, value := range headers.All() {
		if !utf8.ValidString(name) || !utf8.ValidString(value) {
			hasBinaryHeader = true
			continue
		}
		line = appendJSONString(append(appendJSONString(append(line, prefix...), name), ','), value)
		prefix, suffix = `],[`, `]]`
	}
	line = append(line, suffix...)
	if !hasBinaryHeader {
		return line
	}
	prefix = `,"headers_base64":[["`
	for name, value := range headers.All() {
		line = base64.StdEncoding.AppendEncode(append(line, prefix...), []byte(name))
		line = base64.StdEncoding.AppendEncode(append(line, `","`...), []byte(value))
		prefix = `"],["`
	}
	return append(line, `"]]`...)
}
