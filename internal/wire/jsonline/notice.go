package jsonline

import (
	"bytes"
	"encoding/json"
	"time"

	"github.com/hivelane/hivelane/internal/wire"
)

// Notice is any line besides a Message.
type Notice struct {
	Type        string    `json:"type"`
	Topic       string    `json:"topic"`
	Reason      string    `json:"reason,omitempty"`
	After       string    `json:"after,omitempty"`
	Position    string    `json:"position,omitempty"`
	Shards      []int     `json:"shards,omitempty"`
	Cursor      string    `json:"cursor,omitempty"`
	Head        string    `json:"head,omitempty"`
	WindowStart time.Time `json:"window_start,omitzero"`
	Error       string    `json:"error,omitempty"`
}

// NewSubscribed returns the first line of a subscription. start precedes its first message, and is zero for a filter.
func NewSubscribed(topic string, start wire.Position) *Notice {
	return &Notice{Type: "subscribed", Topic: topic, Position: formatPosition(start)}
}

// NewGap returns the line that moves a cursor from after to next. A filter has shards instead.
func NewGap(topic string, reason wire.GapReason, after, next wire.Position, shards []int) *Notice {
	return &Notice{
		Type: "gap", Topic: topic, Reason: reason.String(), After: formatPosition(after), Position: formatPosition(next),
		Shards: shards,
	}
}

// NewCursor returns the last line of a filter.
func NewCursor(pattern, cursor string) *Notice {
	return &Notice{Type: "cursor", Topic: pattern, Cursor: cursor}
}

// NewEnd returns the last line of a complete history, which has got to cursor.
func NewEnd(topic string, cursor, head wire.Position, windowStart time.Time) *Notice {
	return &Notice{
		Type: "end", Topic: topic, Position: formatPosition(cursor), Head: formatPosition(head),
		WindowStart: windowStart.UTC(),
	}
}

// NewError returns the last line of an HTTP response that ends early.
func NewError(topic, detail string) *Notice {
	return &Notice{Type: "error", Topic: topic, Error: detail}
}

// Append appends the line.
func (n *Notice) Append(line []byte) []byte { return appendByReflection(line, n) }

func appendByReflection(line []byte, value any) []byte {
	output := bytes.NewBuffer(line)
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(value) // Strings, integers and the times of a clock always encode.
	return bytes.TrimSuffix(output.Bytes(), []byte{'\n'})
}

func formatPosition(position wire.Position) string {
	if position.IsZero() {
		return ""
	}
	return position.String()
}
