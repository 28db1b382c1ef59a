package httppublish

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

const (
	testPayloadLimit = 1 << 20
	requestStart     = "POST /publish/a HTTP/1.1\r\nHost: a\r\n"
	chunkedField     = "Transfer-Encoding: chunked\r\n\r\n"
	oneChunk         = "1\r\nx\r\n0\r\n\r\n"
)

// parseResult has statusCode 0 for an incomplete request.
type parseResult struct {
	statusCode, requestBytes int
	payload                  string
}

// parseInSteps offers stepBytes more of data at a time, as a connection does.
func parseInSteps(data []byte, stepBytes int) parseResult {
	var r *request
	var failure *failure
	for offset := 0; offset < len(data) && failure == nil; offset += stepBytes {
		offered := data[:min(offset+stepBytes, len(data))]
		if r == nil {
			if r, failure = parseHeader(offered, offset); r != nil {
				failure = r.parseOperation(testPayloadLimit)
			}
		}
		if r != nil && failure == nil {
			var payload []byte
			var requestBytes int
			if payload, requestBytes, failure = r.readBody(offered, testPayloadLimit); requestBytes > 0 {
				return parseResult{http.StatusOK, requestBytes, string(payload)}
			}
		}
	}
	if failure != nil {
		return parseResult{statusCode: failure.statusCode}
	}
	return parseResult{}
}

var framingTests = []struct {
	name, request string
	expected      int
}{
	{"length", requestStart + "Content-Length: 1\r\n\r\nx", 200},
	{"end marker in a chunk", requestStart + chunkedField + "5\r\n0\r\n\r\n\r\n" + oneChunk, 200},
	{"trailer", requestStart + chunkedField + "0\r\nName: 1\r\n\r\n", 200},
	{"HTTP/1.0", "POST /publish/a HTTP/1.0\r\nContent-Length: 1\r\n\r\nx", 200},
	{"incomplete", requestStart + "Content-Length: 2\r\n\r\nx", 0},
	{"space before a colon", requestStart + "Content-Length : 1\r\n\r\nx", 400},
	{"length and chunks", requestStart + "content-LENGTH: 3\r\n" + chunkedField + oneChunk, 400},
	{"folded length", requestStart + "Name: a\r\n Content-Length: 1\r\n\r\nx", 400},
	{"folded chunks", requestStart + "Name: a\r\n\t" + chunkedField + oneChunk, 400},
	{"folded value", requestStart + "Name: a\r\n b\r\nContent-Length: 1\r\n\r\nx", 200},
	{"chunks in HTTP/1.0", "POST /publish/a HTTP/1.0\r\n" + chunkedField + oneChunk, 400},
	{"no host", "POST /publish/a HTTP/1.1\r\n\r\n", 400},
	{"empty host", "POST /publish/a HTTP/1.1\r\nHost:\r\n\r\n", 200},
	{"invalid host", "POST /publish/a HTTP/1.1\r\nHost: a/b\r\n\r\n", 400},
	{"absolute target", "POST http://a/publish/a HTTP/1.1\r\nHost: b\r\n\r\n", 200},
	{"absolute target and no host", "POST http://a/publish/a HTTP/1.1\r\n\r\n", 400},
	{"absolute target and invalid host", "POST http://a/publish/a HTTP/1.1\r\nHost: a b\r\n\r\n", 400},
	{"two lengths", requestStart + "Content-Length: 1\r\nContent-Length: 2\r\n\r\nxy", 400},
	{"signed length", requestStart + "Content-Length: +1\r\n\r\nx", 400},
	{"NUL in a value", requestStart + "Name: a\x00\r\n\r\n", 400},
	{"DEL in a folded value", requestStart + "Name: a\r\n \x7f\r\n\r\n", 400},
	{"two transfer codings", requestStart + "Transfer-Encoding: chunked\r\n" + chunkedField + oneChunk, 501},
	{"two hosts", requestStart + "Host: b\r\n\r\n", 400},
	{"LF in the header", "POST /publish/a HTTP/1.1\nHost: a\n\n", 400},
	{"LF in a chunk size", requestStart + chunkedField + "1\nx\n0\n\n", 400},
	{"CR in a value", requestStart + "Name: a\rContent-Length: 1\r\n\r\n", 400},
	{"TLS", "\x16\x03\x01", 400},
	{"unknown expectation", requestStart + "Expect: other\r\nContent-Length: 999999\r\n\r\n", 417},
	{"many fields", requestStart + strings.Repeat("A:\r\n", maxFieldCount) + "\r\n", 431},
	{"unknown transfer coding", requestStart + "Transfer-Encoding: gzip, chunked\r\n\r\n", 501},
	{"HTTP/3", "POST /publish/a HTTP/3.0\r\nHost: a\r\n\r\n", 505},
}

func TestRequestFraming(t *testing.T) {
	for _, test := range framingTests {
		if actual := parseInSteps([]byte(test.request), 1).statusCode; actual != test.expected {
			t.Errorf("%s: status = %d, expected %d", test.name, actual, test.expected)
		}
	}
}

func TestSmallChunksAreRefusedForTheirFraming(t *testing.T) {
	data := []byte(requestStart + chunkedField + strings.Repeat("1\r\nx\r\n", maxFramingBytes/4) + oneChunk)
	r, _ := parseHeader(data, 0)
	if _, _, failure := r.readBody(data, testPayloadLimit); failure == nil || !strings.Contains(failure.detail, "chunk sizes") {
		t.Errorf("failure = %+v, expected one that names the chunk sizes", failure)
	}
}

// FuzzRequest checks that a request has one result however it is split, and that net/http finds the same body and end.
func FuzzRequest(f *testing.F) {
	for _, test := range framingTests {
		f.Add([]byte(test.request+requestStart), uint8(0))
	}
	f.Fuzz(func(t *testing.T, data []byte, stepBytes uint8) {
		actual := parseInSteps(data, int(stepBytes)+1)
		if expected := parseInSteps(data, len(data)); actual != expected {
			t.Fatalf("result in steps = %+v, expected %+v", actual, expected)
		}
		if actual.statusCode != http.StatusOK {
			return
		}
		input := bytes.NewReader(data)
		reader := bufio.NewReader(input)
		parsed, err := http.ReadRequest(reader)
		if err != nil {
			t.Fatal(err)
		}
		payload, err := io.ReadAll(parsed.Body)
		expected := parseResult{http.StatusOK, len(data) - input.Len() - reader.Buffered(), string(payload)}
		if err != nil || actual != expected {
			t.Errorf("result = %+v, and net/http has %+v with error %v", actual, expected, err)
		}
	})
}

func TestRequestThatMayBeOldIsRefused(t *testing.T) {
	const second = time.Second
	for _, test := range []struct {
		name string
		// The pause starts at 0.
		pause, acceptedAt, startedAt, now time.Duration
		expected                          bool
	}{
		{"short pause", 5 * second, 0, 5 * second, 5 * second, false},
		{"open during a long pause", 200 * second, 0, 250 * second, 250 * second, true},
		{"in the accept queue during a long pause", 200 * second, 201 * second, 201 * second, 201 * second, true},
		{"opened after a long pause", 200 * second, 211 * second, 211 * second, 211 * second, false},
		{"slow upload", 0, 0, 0, maxRequestAge, false},
		{"stalled upload", 0, 0, 0, maxRequestAge + second, true},
	} {
		clock := &stream.Clock{}
		clock.Advance(test.pause, 0, 0)
		clock.Advance(test.now, test.now, 0)
		c := connection{
			request: &request{idempotencyKey: "1"}, acceptedAt: test.acceptedAt, requestStartedAt: test.startedAt,
		}
		if isRefused := c.checkRequestAge(clock, 10*second) != nil; isRefused != test.expected {
			t.Errorf("%s: isRefused = %t, expected %t", test.name, isRefused, test.expected)
		}
	}
}

func TestRequestThatWaitedForARestartedNodeIsRefused(t *testing.T) {
	for acceptDelay, expected := range map[time.Duration]bool{stream.MinLongPause - time.Second: false, stream.MinLongPause: true} {
		c := connection{request: &request{}, acceptDelay: acceptDelay}
		if isRefused := c.checkRequestAge(&stream.Clock{}, 10*time.Second) != nil; isRefused != expected {
			t.Errorf("after %s in the accept queue, isRefused = %t, expected %t", acceptDelay, isRefused, expected)
		}
	}
}

func BenchmarkParseHeader(b *testing.B) {
	data := []byte(formatRequest("trip/42", "", "User-Agent: curl/8", "Content-Type: application/json", "Idempotency-Key: 1"))
	for b.Loop() {
		if _, failure := parseHeader(data, 0); failure != nil {
			b.Fatal(failure)
		}
	}
}
