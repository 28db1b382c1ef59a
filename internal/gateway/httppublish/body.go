package httppublish

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"strconv"
)

const (
	// maxFramingBytes limits the chunk sizes and the trailer of a chunked body.
	maxFramingBytes = 256 << 10
	// maxChunkLineBytes is the limit of net/http.
	maxChunkLineBytes = 4096
)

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
	if err != nil || reader.Buffered()+encoded.Len() > 0 {
		return nil, 0, newFailure(http.StatusBadRequest, "the chunked body is malformed")
	}
	return payload, requestBytes, nil
}

// findChunkedEnd continues where its last call stopped, and returns 0 while the body is incomplete.
func (r *request) findChunkedEnd(data []byte, maxPayloadBytes int) (requestBytes int, _ *failure) {
	for r.nextLineOffset <= r.headerBytes+r.chunkedPayloadBytes+maxFramingBytes {
		rest := data[min(r.nextLineOffset, len(data)):]
		line, _, isComplete := bytes.Cut(rest[:min(len(rest), maxChunkLineBytes)], []byte{'\n'})
		line, endsWithCRLF := bytes.CutSuffix(line, []byte{'\r'})
		switch {
		case !isComplete && len(rest) >= maxChunkLineBytes:
			return 0, newFailure(http.StatusBadRequest, "a line of the chunked body exceeds %d bytes", maxChunkLineBytes)
		case !isComplete:
			return 0, nil
		case !endsWithCRLF:
			return 0, newFailure(http.StatusBadRequest, "the lines of a chunked body must end with CRLF")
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
		r.chunkedPayloadBytes += int(chunkBytes)
		if r.chunkedPayloadBytes > maxPayloadBytes {
			return 0, newSizeFailure(maxPayloadBytes)
		}
		r.isInTrailer = chunkBytes == 0
		if !r.isInTrailer {
			r.nextLineOffset += int(chunkBytes) + len(lineEnd)
		}
	}
	return 0, newFailure(http.StatusRequestEntityTooLarge,
		"the chunk sizes and the trailer exceed %d bytes: send larger chunks, or a Content-Length", maxFramingBytes)
}
