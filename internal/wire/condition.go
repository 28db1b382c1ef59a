package wire

import (
	"errors"
	"fmt"
)

// A conditional publish has PublishConditional and PublishRetain. Its condition is the position that the topic's
// retained message must have; the zero Position requires that there is none.
//
// Up to ingress, the condition is the publish's first header, so that a producer repeats it without a field of its
// own. Ingress moves it to PublishCommand.ExpectedRetained, and subscribers do not receive it.

const (
	// ConditionHeader names that header. Its value is the result of FormatCondition.
	ConditionHeader = "$expected_retained"

	absentConditionText = "none"
)

// FormatCondition returns EPOCH:SEQUENCE, or "none" for the zero Position.
func FormatCondition(expected Position) string {
	if expected.IsZero() {
		return absentConditionText
	}
	return expected.String()
}

// ParseCondition parses the result of FormatCondition.
func ParseCondition(text string) (expected Position, err error) {
	if text == absentConditionText {
		return Position{}, nil
	}
	if expected, err = ParsePosition(text); err != nil {
		return Position{}, fmt.Errorf("the condition is %.64q, expected EPOCH:SEQUENCE or %s", text, absentConditionText)
	}
	return expected, nil
}

// AddCondition appends a ConditionHeader. h must be empty.
func (h Headers) AddCondition(expected Position) Headers {
	return h.Add(ConditionHeader, FormatCondition(expected))
}

// CutCondition separates the headers of a conditional publish. rest aliases h.
func (h Headers) CutCondition() (expected Position, rest Headers, err error) {
	r := NewReader(h)
	name, value := r.ReadBytes16(), r.ReadBytes16()
	if string(name) != ConditionHeader {
		return Position{}, nil, errors.New("the first header of a conditional publish must be " + ConditionHeader)
	}
	expected, err = ParseCondition(string(value))
	return expected, r.ReadRest(), err
}

// DescribeConflict explains a StatusConditionFailed with the position current.
func DescribeConflict(current Position) string {
	if current.IsZero() {
		return "the condition did not hold: the topic has no retained message"
	}
	return "the condition did not hold: the topic's retained message is at position " + current.String()
}

// AbsentRetained is the PublishCommand.ExpectedRetained that requires no retained message. No message has epoch 0.
var AbsentRetained = Position{Sequence: 1}

// IsConditional reports whether the command has a condition.
func (c *PublishCommand) IsConditional() bool { return !c.ExpectedRetained.IsZero() }
