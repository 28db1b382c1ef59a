package jsonline

import "github.com/hivelane/hivelane/internal/wire"

// AppendAcknowledgment appends the outcome of an acknowledged publish. It echoes condition unless that is empty, since
// a gateway of peer protocol 5 ignored one.
func AppendAcknowledgment(line []byte, topic string, position wire.Position, condition string) []byte {
	line = appendLocation(append(line, `{"outcome":"acknowledged"`...), topic, position)
	if condition != "" {
		line = appendString(append(line, `,"expected_retained":`...), condition)
	}
	return append(line, '}')
}

// Failure is any other outcome of a request.
type Failure struct {
	Outcome string `json:"outcome"`
	Topic   string `json:"topic"`
	// Position is that of the retained message, after a conflict.
	Position string `json:"position,omitempty"`
	Error    string `json:"error"`
}

// Append appends the line.
func (f *Failure) Append(line []byte) []byte { return appendByReflection(line, f) }
