package admin

import (
	"context"

	"github.com/hivelane/hivelane/internal/gateway/group"
)

// DeadLettersPath answers a POST of DeadLettersRequest with a group.DeadLetterPage. Unlike GroupListDeadLetters, it
// omits the headers and payloads, so a viewer token suffices.
const DeadLettersPath = "/v1/dead-letters"

// DeadLettersRequest has those fields of a GroupCommand that select a page of dead letters.
type DeadLettersRequest struct {
	Name   string                 `json:"name"`
	Filter string                 `json:"filter,omitempty"`
	Cursor group.DeadLetterCursor `json:"cursor,omitzero"`
}

func (r DeadLettersRequest) buildCommand() GroupCommand {
	return GroupCommand{Action: GroupListDeadLetters, Name: r.Name, Filter: r.Filter, Cursor: r.Cursor}
}

// Validate checks all fields.
func (r DeadLettersRequest) Validate() error { return r.buildCommand().Validate() }

func (c *Consumers) listDeadLetters(ctx context.Context, request DeadLettersRequest) (*group.DeadLetterPage, error) {
	result, err := c.forwardCommand(ctx, request.buildCommand())
	if err != nil {
		return nil, err
	}
	page := &group.DeadLetterPage{DeadLetters: []group.DeadLetterInfo{}}
	if result.DeadLetterPage == nil {
		return page, nil
	}
	for _, letter := range result.DeadLetters {
		letter.Headers, letter.Payload, letter.BinaryPayload = nil, nil, nil
		page.DeadLetters = append(page.DeadLetters, letter)
	}
	page.Next = result.Next
	return page, nil
}
