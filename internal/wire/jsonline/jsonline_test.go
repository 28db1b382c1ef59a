package jsonline

import (
	"bytes"
	"errors"
	"reflect"
	"strings"
	"testing"

	"github.com/hivelane/hivelane/internal/wire"
)

func FuzzMessageRoundTrip(f *testing.F) {
	for _, text := range []string{"", "a\n\ndata: b\r\nid: 1\r", `"\`, "\xff\x00", "é\u2028\U0001f697"} {
		f.Add(text, "value", true)
		f.Add("payload", text, false)
	}
	f.Fuzz(func(t *testing.T, payload, value string, isRetained bool) {
		if len(value) > wire.MaxHeadersBytes/4 {
			t.Skip()
		}
		content := wire.Content{Headers: wire.Headers(nil).Add("a", value).Add(value, ""), Payload: []byte(payload)}
		if isRetained {
			content.Flags = wire.PublishRetain
		}
		line := AppendContent(nil, `trip/"é"`, wire.Position{Epoch: 1, Sequence: 2}, content.Append(nil))
		expected := Parsed{`trip/"é"`, []byte(payload), isRetained, [][]string{{"a", value}, {value, ""}}}
		if parsed, err := Parse(line); err != nil || !reflect.DeepEqual(parsed, expected) {
			t.Errorf("Parse(%s) = %+v with error %v, expected %+v", line, parsed, err, expected)
		}
		if bytes.ContainsAny(line, "\r\n") {
			t.Errorf("line %q has a line break", line)
		}
	})
}

func TestLargestMessageFitsMaxLineBytes(t *testing.T) {
	content := wire.Content{
		Publisher: make([]byte, wire.MaxPublisherBytes), Payload: make([]byte, wire.MaxPayloadBytes),
		Headers: wire.Headers(nil).Add("\xff", "").Add("", strings.Repeat("\x00", wire.MaxHeadersBytes)),
	}
	line := AppendContent(nil, strings.Repeat(`"`, wire.MaxTopicBytes), wire.Position{}, content.Append(nil))
	if len(line) > MaxLineBytes {
		t.Errorf("the line has %d bytes, expected at most %d", len(line), MaxLineBytes)
	}
}

func TestParseRefusesAnIncompleteMessage(t *testing.T) {
	for _, line := range []string{
		`{"topic":"a"}`, `{"payload":null}`, `{"payload":"a","payload_base64":""}`, `{"payload_base64":"!"}`,
		`{"payload":{}}`, `{"payload":"","headers":[["a"]]}`, "{\"payload\":\"\xff\"}", `{"payload":"a"`, "null", "text",
		`{"type":"other","payload":""}`, string(NewError("a", "failed").Append(nil)),
	} {
		if _, err := Parse([]byte(line)); err == nil || errors.Is(err, ErrNotice) {
			t.Errorf("Parse(%s) has error %v, expected a refusal", line, err)
		}
	}
}
