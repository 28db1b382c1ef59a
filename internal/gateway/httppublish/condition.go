package httppublish

import (
	"net/http"
	"slices"
	"strings"

	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/jsonline"
)

// preconditionFields are those of RFC 9110 section 13.1, and of WebDAV. A client that sends one takes a 200 as proof
// that its condition held, so none may be ignored.
var preconditionFields = [...]string{
	"If-Match", "If-None-Match", "If-Modified-Since", "If-Unmodified-Since", "If-Range", "If",
}

// formatEntityTag returns the ETag of the retained message at position.
func formatEntityTag(position wire.Position) string { return `"` + position.String() + `"` }

// containsEntityTag reports whether the values of a precondition list "*" or one of tags.
func containsEntityTag(values []string, tags ...string) bool {
	for listed := range strings.SplitSeq(strings.Join(values, ","), ",") {
		if listed = strings.TrimSpace(listed); listed == "*" || slices.Contains(tags, listed) {
			return true
		}
	}
	return false
}

// parseCondition accepts one If-Match with one entity tag, or If-None-Match: *, in a retained publish. Any other
// precondition gets 400, since 412 would tell the client that another publish has won.
func (r *request) parseCondition() *failure {
	for _, name := range preconditionFields {
		for _, value := range r.header[name] {
			expected, _ := wire.ParsePosition(strings.Trim(value, `"`)) // The comparison below checks the syntax.
			isSupported := (name == "If-Match" && !expected.IsZero() && value == formatEntityTag(expected)) ||
				(name == "If-None-Match" && value == "*")
			switch {
			case r.flags != wire.PublishRetain:
				return newFailure(http.StatusBadRequest, "%s must be the only condition of a POST with retain=true", name)
			case !isSupported:
				return newFailure(http.StatusBadRequest,
					`%s is %.100q, expected If-Match: "EPOCH:SEQUENCE" or If-None-Match: *`, name, value)
			}
			r.flags |= wire.PublishConditional
			r.expectedRetained = expected
		}
	}
	return nil
}

func (r *request) isConditional() bool { return r.flags&wire.PublishConditional != 0 }

func (c *connection) sendConflict(current wire.Position, mark field) {
	line := &jsonline.Failure{Outcome: "refused", Topic: c.request.topic, Error: wire.DescribeConflict(current)}
	entityTag := field{name: "ETag"}
	if !current.IsZero() {
		line.Position, entityTag.value = current.String(), formatEntityTag(current)
	}
	c.sendResponse(http.StatusPreconditionFailed, line, entityTag, mark)
}
