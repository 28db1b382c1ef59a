package httppublish

import (
	"bufio"
	"bytes"
	"net"
	"net/http"
	"regexp"
	"time"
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
	for offset := scannedBytes; offset < min(len(data), maxHeaderBytes) && headerBytes == 0; offset++ {
		switch {
		case data[offset] != '\n':
		case data[offset-1] != '\r':
			return 0, newFailure(http.StatusBadRequest, "the header's lines must end with CRLF")
		case bytes.HasSuffix(data[:offset+1], sectionEnd):
			headerBytes = offset + 1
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

// decodeHeader has an http.Server read one complete header, since http.ReadRequest lacks the server's checks.
// The server's goroutine does no I/O, so the event loop can wait for it. The result's Body must not be used.
func decodeHeader(encoded []byte) (*http.Request, *failure) {
	var decoded *http.Request
	server := http.Server{DisableGeneralOptionsHandler: true, Protocols: new(http.Protocols)}
	server.Protocols.SetHTTP1(true)
	server.Handler = http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		decoded = request
		panic(http.ErrAbortHandler) // The server then closes conn without waiting for a body.
	})
	conn := &memoryConn{input: bytes.NewReader(encoded), closed: make(chan struct{})}
	_ = server.Serve(&singleListener{conn}) // It returns the error of the second Accept.
	<-conn.closed
	if decoded == nil {
		return nil, readServerFailure(&conn.output)
	}
	return decoded, checkFraming(encoded, decoded)
}

func readServerFailure(output *bytes.Buffer) *failure {
	response, err := http.ReadResponse(bufio.NewReader(output), nil)
	if err != nil {
		return newFailure(http.StatusBadRequest, "the request is not valid HTTP/1.1")
	}
	defer response.Body.Close()
	return newFailure(response.StatusCode, "the request's header is invalid or unsupported: %s", response.Status)
}

// foldedFramingField matches an indented line that net/http appends to the preceding value, and a proxy may take for a field.
var foldedFramingField = regexp.MustCompile(`\n[ \t]+(content-length|transfer-encoding)[ \t]*:`)

// checkFraming refuses a body whose end a proxy could find elsewhere (RFC 9112 section 6.1). net/http accepts
// such a request and deletes the field that it ignores, so only the encoded header shows it.
func checkFraming(encoded []byte, decoded *http.Request) *failure {
	lowercase := bytes.ToLower(encoded)
	switch {
	case foldedFramingField.Match(lowercase):
		return newFailure(http.StatusBadRequest, "the line of Content-Length or Transfer-Encoding must not start with whitespace")
	case !bytes.Contains(lowercase, []byte("\ntransfer-encoding:")):
	case !decoded.ProtoAtLeast(1, 1):
		return newFailure(http.StatusBadRequest, "Transfer-Encoding needs HTTP/1.1")
	case bytes.Contains(lowercase, []byte("\ncontent-length:")):
		return newFailure(http.StatusBadRequest, "the request has both Content-Length and Transfer-Encoding")
	}
	return nil
}

// singleListener accepts conn, and is closed from then on.
type singleListener struct{ conn net.Conn }

func (l *singleListener) Accept() (net.Conn, error) {
	conn := l.conn
	if conn == nil {
		return nil, net.ErrClosed
	}
	l.conn = nil
	return conn, nil
}

func (*singleListener) Close() error   { return nil }
func (*singleListener) Addr() net.Addr { return &net.TCPAddr{} }

// memoryConn is a net.Conn that never blocks.
type memoryConn struct {
	input  *bytes.Reader
	output bytes.Buffer
	closed chan struct{}
}

func (c *memoryConn) Close() error {
	close(c.closed)
	return nil
}

func (c *memoryConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }
func (c *memoryConn) Write(data []byte) (int, error)  { return c.output.Write(data) }
func (*memoryConn) LocalAddr() net.Addr               { return &net.TCPAddr{} }
func (*memoryConn) RemoteAddr() net.Addr              { return &net.TCPAddr{} }
func (*memoryConn) SetDeadline(time.Time) error       { return nil }
func (*memoryConn) SetReadDeadline(time.Time) error   { return nil }
func (*memoryConn) SetWriteDeadline(time.Time) error  { return nil }
