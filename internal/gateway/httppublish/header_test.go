package httppublish

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"reflect"
	"regexp"
	"testing"
)

// decodeByServer has an http.Server read a header. The result is nil unless the server would call its handler.
func decodeByServer(t *testing.T, encoded []byte) (decoded *http.Request, statusCode int) {
	requests := make(chan *http.Request, 1)
	client, accepted := net.Pipe()
	server := http.Server{DisableGeneralOptionsHandler: true}
	server.Handler = http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		requests <- request
		accepted.Close()
	})
	defer client.Close()
	_ = server.Serve(&singleListener{accepted}) // It returns the error of the second Accept.
	go client.Write(encoded)                    //nolint:errcheck // The server need not read an invalid header to its end.
	response, err := http.ReadResponse(bufio.NewReader(client), nil)
	if err == nil {
		client.Close() // Otherwise the server waits for the body.
		response.Body.Close()
		return nil, response.StatusCode
	}
	if len(requests) == 0 {
		t.Fatalf("the server neither accepted nor refused %q: %v", encoded, err)
	}
	return <-requests, http.StatusOK
}

// singleListener accepts conn, and is closed from then on.
type singleListener struct{ conn net.Conn }

func (l *singleListener) Accept() (conn net.Conn, _ error) {
	if conn, l.conn = l.conn, nil; conn == nil {
		return nil, io.EOF
	}
	return conn, nil
}

func (*singleListener) Close() error   { return nil }
func (*singleListener) Addr() net.Addr { return &net.TCPAddr{} }

// ambiguousFraming matches a header that an http.Server accepts, although a proxy may find another end of its body.
var ambiguousFraming = regexp.MustCompile(`(?is)\n[ \t]+(content-length|transfer-encoding)[ \t]*:|` +
	`^[^\n]*HTTP/1\.0\r(\n.*)?\ntransfer-encoding:|` +
	`\ncontent-length:.*\ntransfer-encoding:|\ntransfer-encoding:.*\ncontent-length:`)

// FuzzHeaderAgainstServer checks that decodeHeader accepts what an http.Server does and nothing else, apart from
// ambiguous framing and a few requests that no endpoint serves.
func FuzzHeaderAgainstServer(f *testing.F) {
	for _, test := range framingTests {
		f.Add([]byte(test.request))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if len(data) == 0 {
			return
		}
		headerBytes, _ := findHeaderEnd(data, 0)
		if data = data[:headerBytes]; headerBytes == 0 {
			return
		}
		actual, failure := decodeHeader(data)
		expected, statusCode := decodeByServer(t, data)
		switch {
		case bytes.HasPrefix(data, []byte("CONNECT ")) || bytes.HasPrefix(data, []byte("PRI ")):
		case expected == nil:
			if failure == nil || failure.statusCode != statusCode {
				t.Errorf("failure = %+v, expected status %d", failure, statusCode)
			}
		case failure != nil && failure.statusCode == http.StatusExpectationFailed:
			// The server also splits the field at spaces.
		case (failure != nil) != ambiguousFraming.Match(data):
			t.Errorf("failure = %+v, expected one exactly if the framing is ambiguous", failure)
		case failure == nil:
			describe := func(r *http.Request) []any { return []any{r.Method, r.URL, r.Host, r.Header, r.ContentLength, r.Close} }
			if !reflect.DeepEqual(describe(actual), describe(expected)) {
				t.Errorf("request = %v, expected %v", describe(actual), describe(expected))
			}
		}
	})
}
