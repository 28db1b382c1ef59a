package httppublish

import (
	"bufio"
	"bytes"
	"net/http"
	"net/textproto"
	"strings"
	"sync"

	"golang.org/x/net/http/httpguts"
)

const (
	// maxHeaderBytes has room for a token. maxFieldCount bounds the memory of the parsed header.
	maxHeaderBytes = 32 << 10
	maxFieldCount  = 100
)

var lineEnd, sectionEnd = []byte("\r\n"), []byte("\r\n\r\n")

// findHeaderEnd returns 0 while the header at the start of data, which is not empty, is incomplete.
// data[:scannedBytes] was incomplete before.
func findHeaderEnd(data []byte, scannedBytes int) (headerBytes int, _ *failure) {
	if data[0] <= ' ' || data[0] > '~' {
		return 0, newFailure(http.StatusBadRequest, "the request starts with byte %#02x, expected an HTTP method", data[0])
	}
	offset := min(scannedBytes, maxHeaderBytes)
	for line := range bytes.Lines(data[offset:min(len(data), maxHeaderBytes)]) {
		offset += len(line)
		if bytes.HasSuffix(data[:offset], sectionEnd) {
			headerBytes = offset
			break
		}
		if data[offset-1] == '\n' && data[offset-2] != '\r' {
			return 0, newFailure(http.StatusBadRequest, "the header's lines must end with CRLF")
		}
	}
	// The request line and the empty line are not fields.
	fieldCount := bytes.Count(data[:headerBytes], lineEnd) - 2
	if headerBytes == 0 && len(data) >= maxHeaderBytes || fieldCount > maxFieldCount {
		return 0, newFailure(http.StatusRequestHeaderFieldsTooLarge, "the header exceeds %d bytes or %d fields",
			maxHeaderBytes, maxFieldCount)
	}
	return headerBytes, nil
}

// headerReader saves each request the buffer of a bufio.Reader.
type headerReader struct {
	encoded  bytes.Reader
	buffered bufio.Reader
}

var headerReaders = sync.Pool{New: func() any { return new(headerReader) }}

func (r *headerReader) open(encoded []byte) *bufio.Reader {
	r.encoded.Reset(encoded)
	r.buffered.Reset(&r.encoded)
	return &r.buffered
}

// decodeHeader parses one complete header with http.ReadRequest, and adds the checks that only an http.Server makes.
// FuzzHeaderAgainstServer compares the two. The result's Body must not be used.
func decodeHeader(encoded []byte) (*http.Request, *failure) {
	reader := headerReaders.Get().(*headerReader)
	defer headerReaders.Put(reader)
	decoded, err := http.ReadRequest(reader.open(encoded))
	if err != nil {
		return nil, convertReadError(err)
	}
	if decoded.ProtoMajor != 1 {
		return nil, newFailure(http.StatusHTTPVersionNotSupported, "version is %s, expected HTTP/1.1", decoded.Proto)
	}
	for name := range decoded.Header {
		// net/textproto has checked the values, but accepts a space in a name.
		if !httpguts.ValidHeaderFieldName(name) {
			return nil, newFailure(http.StatusBadRequest, "field name %.40q is invalid", name)
		}
	}
	if host, found := reader.findHostField(encoded, decoded); !found && decoded.ProtoAtLeast(1, 1) {
		return nil, newFailure(http.StatusBadRequest, "the request has no Host")
	} else if !httpguts.ValidHostHeader(host) {
		return nil, newFailure(http.StatusBadRequest, "Host is %.100q, expected a name or an address", host)
	}
	if expect := getField(decoded.Header, "Expect"); expect != "" && !expectsContinue(decoded) {
		return nil, newFailure(http.StatusExpectationFailed, "Expect is %.40q, expected 100-continue", expect)
	}
	return decoded, checkFraming(encoded, decoded)
}

// getField is http.Header.Get for a name in canonical form, and saves its conversion.
func getField(header http.Header, name string) string {
	if values := header[name]; len(values) > 0 {
		return values[0]
	}
	return ""
}

func expectsContinue(decoded *http.Request) bool {
	return httpguts.HeaderValuesContainsToken([]string{getField(decoded.Header, "Expect")}, "100-continue")
}

// convertReadError does not quote err, which may have a token. net/http exports no type for the two errors of 501.
func convertReadError(err error) *failure {
	text := err.Error()
	if strings.HasPrefix(text, "unsupported transfer encoding") || strings.HasPrefix(text, "too many transfer encodings") {
		return newFailure(http.StatusNotImplemented, "Transfer-Encoding must occur once, with the value chunked")
	}
	return newFailure(http.StatusBadRequest, "the request line or a field of the header is not valid HTTP/1.1")
}

// findHostField recovers the field that http.ReadRequest has deleted. It overwrites the buffer of decoded.Body.
func (r *headerReader) findHostField(encoded []byte, decoded *http.Request) (host string, found bool) {
	if decoded.URL.Host == "" && decoded.Host != "" {
		return decoded.Host, true
	}
	_, fields, _ := bytes.Cut(encoded, lineEnd)
	header, _ := textproto.NewReader(r.open(fields)).ReadMIMEHeader() // http.ReadRequest has accepted them.
	return header.Get("Host"), header["Host"] != nil
}

func isFieldName(text []byte, name string) bool {
	return len(text) == len(name) && bytes.EqualFold(text, []byte(name))
}

// checkFraming refuses a body whose end a proxy could find elsewhere (RFC 9112 section 6.1). net/http accepts
// such a request and deletes the field that it ignores, so only the encoded header shows it.
func checkFraming(encoded []byte, decoded *http.Request) *failure {
	var hasLength, hasEncoding bool
	_, fields, _ := bytes.Cut(encoded, lineEnd)
	for line := range bytes.Lines(fields) {
		name, _, hasColon := bytes.Cut(line, []byte{':'})
		trimmed := bytes.Trim(name, " \t")
		isLength := hasColon && isFieldName(trimmed, "Content-Length")
		isEncoding := hasColon && isFieldName(trimmed, "Transfer-Encoding")
		// net/http appends an indented line to the preceding value, and a proxy may take it for a field.
		if (isLength || isEncoding) && len(trimmed) < len(name) {
			return newFailure(http.StatusBadRequest,
				"the line of Content-Length or Transfer-Encoding must not start with whitespace")
		}
		hasLength, hasEncoding = hasLength || isLength, hasEncoding || isEncoding
	}
	switch {
	case hasEncoding && !decoded.ProtoAtLeast(1, 1):
		return newFailure(http.StatusBadRequest, "Transfer-Encoding needs HTTP/1.1")
	case hasEncoding && hasLength:
		return newFailure(http.StatusBadRequest, "the request has both Content-Length and Transfer-Encoding")
	}
	return nil
}
