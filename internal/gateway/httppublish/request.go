package httppublish

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/hivelane/hivelane/internal/wire"
)

const (
	pathPrefix = "/publish/"
	// maxHeaderBytes has room for a token. maxFieldCount bounds the memory of the parsed header.
	maxHeaderBytes = 32 << 10
	maxFieldCount  = 100
	// maxFramingBytes limits the chunk sizes and the trailer of a chunked body.
	maxFramingBytes = 256 << 10
	// maxChunkLineBytes is the limit of net/http.
	maxChunkLineBytes = 4096
	maxKeyBytes       = 256
)

var lineEnd, sectionEnd = []byte("\r\n"), []byte("\r\n\r\n")

// request is a parsed header. This file finds where a request ends, since net/http cannot wait for more
// input without a goroutine, and net/http then parses it.
type request struct {
	method string
	url    *url.URL
	header http.Header
	// bodyBytes is -1 for a chunked body, whose first unvisited line is at nextLineOffset.
	bodyBytes                   int64
	headerBytes, nextLineOffset int
	isInTrailer                 bool
	// isLast means that the client will not use the connection again.
	isLast, expectsContinue bool

	topic, token, idempotencyKey string
	flags                        wire.PublishFlags
	// allowedOrigin is set if a page may read the response.
	allowedOrigin string
}

// parseHeader returns nil while the header is incomplete. data[:scannedBytes] was incomplete before.
func parseHeader(data []byte, scannedBytes int) (*request, *failure) {
	start := min(max(scannedBytes-len(sectionEnd), 0), maxHeaderBytes)
	index := bytes.Index(data[start:min(len(data), maxHeaderBytes)], sectionEnd)
	if index < 0 && len(data) < maxHeaderBytes {
		return nil, nil
	}
	encoded := data[:start+max(index, 0)]
	if index < 0 || bytes.Count(encoded, []byte{'\n'}) > maxFieldCount {
		return &request{}, newFailure(http.StatusRequestHeaderFieldsTooLarge, "the header exceeds %d bytes or %d fields", maxHeaderBytes, maxFieldCount)
	}
	headerBytes := len(encoded) + len(sectionEnd)
	reader := bufio.NewReaderSize(bytes.NewReader(data[:headerBytes]), headerBytes)
	parsed, err := http.ReadRequest(reader)
	if err != nil {
		return &request{}, newFailure(http.StatusBadRequest, "the request is not HTTP/1.1: %.200s", err)
	}
	if reader.Buffered() > 0 {
		return &request{}, newFailure(http.StatusBadRequest, "the header's lines must end with CRLF")
	}
	isHTTP11 := parsed.ProtoAtLeast(1, 1)
	return &request{
		method: parsed.Method, url: parsed.URL, header: parsed.Header, bodyBytes: parsed.ContentLength,
		headerBytes: headerBytes, nextLineOffset: headerBytes, isLast: parsed.Close || !isHTTP11,
		expectsContinue: isHTTP11 && strings.EqualFold(parsed.Header.Get("Expect"), "100-continue"),
	}, nil
}

// parsePublish sets the fields that describe the publish.
func (r *request) parsePublish(maxPayloadBytes int) *failure {
	topic, hasPrefix := strings.CutPrefix(r.url.Path, pathPrefix)
	if !hasPrefix {
		return newFailure(http.StatusNotFound, "path %.100q does not start with %q", r.url.Path, pathPrefix)
	}
	if err := wire.ValidateTopic([]byte(topic)); err != nil {
		return newFailure(http.StatusBadRequest, "%v", err)
	}
	r.topic = topic
	if r.method != http.MethodPost && r.method != http.MethodOptions {
		return newFailure(http.StatusMethodNotAllowed, "method is %.20q, expected POST", r.method)
	}
	// An unknown query is refused, since it may be the rest of a topic with an unescaped question mark.
	switch r.url.RawQuery {
	case "", "retain=false":
	case "retain=true":
		r.flags = wire.PublishRetain
	default:
		return newFailure(http.StatusBadRequest, "query is %.100q, expected none, retain=true or retain=false", r.url.RawQuery)
	}
	keys := r.header.Values("Idempotency-Key")
	if len(keys) > 1 || len(keys) == 1 && (keys[0] == "" || len(keys[0]) > maxKeyBytes) {
		return newFailure(http.StatusBadRequest, "Idempotency-Key must occur once, with 1 to %d bytes", maxKeyBytes)
	}
	r.idempotencyKey = r.header.Get("Idempotency-Key")
	if scheme, token, _ := strings.Cut(r.header.Get("Authorization"), " "); strings.EqualFold(scheme, "Bearer") {
		r.token = strings.TrimSpace(token)
	}
	if r.bodyBytes > int64(maxPayloadBytes) {
		return newSizeFailure(maxPayloadBytes)
	}
	return nil
}

func newSizeFailure(maxPayloadBytes int) *failure {
	return newFailure(http.StatusRequestEntityTooLarge, "the body exceeds the limit of %d bytes", maxPayloadBytes)
}

// readBody returns requestBytes 0 until data, which starts with the header, has the whole body. payload may alias data.
func (r *request) readBody(data []byte, maxPayloadBytes int) (payload []byte, requestBytes int, _ *failure) {
	if r.bodyBytes >= 0 {
		requestBytes = r.headerBytes + int(r.bodyBytes)
		if len(data) < requestBytes {
			return nil, 0, nil
		}
		return data[r.headerBytes:requestBytes], requestBytes, nil
	}
	requestBytes, failure := r.findChunkedEnd(data, maxPayloadBytes)
	if requestBytes == 0 {
		return nil, 0, failure
	}
	encoded := bytes.NewReader(data[:requestBytes])
	reader := bufio.NewReader(encoded)
	parsed, err := http.ReadRequest(reader)
	if err == nil {
		payload, err = io.ReadAll(parsed.Body)
	}
	switch {
	case err != nil || reader.Buffered()+encoded.Len() > 0:
		return nil, 0, newFailure(http.StatusBadRequest, "the chunked body is malformed")
	case len(payload) > maxPayloadBytes:
		return nil, 0, newSizeFailure(maxPayloadBytes)
	}
	return payload, requestBytes, nil
}

// findChunkedEnd continues where its last call stopped, and returns 0 while the body is incomplete.
func (r *request) findChunkedEnd(data []byte, maxPayloadBytes int) (requestBytes int, _ *failure) {
	for r.nextLineOffset <= r.headerBytes+maxPayloadBytes+maxFramingBytes {
		rest := data[min(r.nextLineOffset, len(data)):]
		line, _, isComplete := bytes.Cut(rest[:min(len(rest), maxChunkLineBytes)], lineEnd)
		switch {
		case !isComplete && len(rest) >= maxChunkLineBytes:
			return 0, newFailure(http.StatusBadRequest, "a line of the chunked body exceeds %d bytes", maxChunkLineBytes)
		case !isComplete:
			return 0, nil
		case r.isInTrailer && len(line) == 0:
			return r.nextLineOffset + len(lineEnd), nil
		}
		r.nextLineOffset += len(line) + len(lineEnd)
		if r.isInTrailer {
			continue
		}
		size, _, _ := bytes.Cut(line, []byte{';'})
		chunkBytes, err := strconv.ParseUint(string(bytes.TrimSpace(size)), 16, 30)
		if err != nil {
			return 0, newFailure(http.StatusBadRequest, "chunk size %.20q is invalid", size)
		}
		r.isInTrailer = chunkBytes == 0
		if !r.isInTrailer {
			r.nextLineOffset += int(chunkBytes) + len(lineEnd)
		}
	}
	return 0, newSizeFailure(maxPayloadBytes)
}
