package httppublish

import (
	"cmp"
	"mime"
	"net/http"

	"github.com/hivelane/hivelane/internal/gateway/ingress"
	"github.com/hivelane/hivelane/internal/wire"
	"github.com/hivelane/hivelane/internal/wire/jsonline"
)

// possiblyStaleHeader reports wire.Content.IsPossiblyStale and wire.PossiblyStaleState.
const possiblyStaleHeader = "Hivelane-Possibly-Stale"

func makeStalenessField(isPossiblyStale bool) field {
	if isPossiblyStale {
		return field{possiblyStaleHeader, "true"}
	}
	return field{name: possiblyStaleHeader}
}

func (c *connection) startRetainedRead() {
	topic := []byte(c.request.topic)
	c.readThroughLog(func(sink ingress.Sink) { c.server.Gateway.Filters.ReadRetained(sink, topic) }, c.sendRetained)
}

func (c *connection) sendRetained(position wire.Position, encodedContent []byte) {
	if position.IsZero() {
		c.sendResponse(http.StatusNotFound, &jsonline.Failure{
			Outcome: "not_found", Topic: c.request.topic, Error: "the topic has no retained message",
		}, makeStalenessField(wire.HasMark(encodedContent, wire.PossiblyStaleState)))
		return
	}
	var content wire.Content
	_ = content.Decode(encodedContent) // A shard retains only valid content.
	staleness, entityTag := makeStalenessField(content.IsPossiblyStale), field{"ETag", formatEntityTag(position)}
	// RFC 9110 section 13.2.2 has this order. The answer has no date and no range for the other conditions.
	switch header := c.request.header; {
	case len(header["If-Match"]) > 0 && !containsEntityTag(header["If-Match"], entityTag.value):
		c.sendConflict(position, staleness)
		return
	case containsEntityTag(header["If-None-Match"], entityTag.value, "W/"+entityTag.value):
		c.writeResponse(http.StatusNotModified, "", nil, staleness, entityTag)
		return
	}
	// The publisher chooses the payload and its type, so a browser must not run it as a page of this origin.
	c.writeResponse(http.StatusOK, selectContentType(content.Headers), content.Payload, staleness,
		entityTag, field{"Content-Security-Policy", "sandbox; default-src 'none'"})
}

// selectContentType ignores a header that is no valid media type, since a publisher can store any bytes.
func selectContentType(headers wire.Headers) (contentType string) {
	for name, value := range headers.All() {
		if string(name) == contentTypeHeader {
			if mediaType, parameters, err := mime.ParseMediaType(string(value)); err == nil {
				contentType = mime.FormatMediaType(mediaType, parameters)
			}
			break
		}
	}
	return cmp.Or(contentType, "application/octet-stream")
}
