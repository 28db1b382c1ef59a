package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"encoding/gob"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/wire"
)

// encoding is the media type of a call and of its answer.
type encoding string

// jsonEncoding is the zero value, since the previous release names no type.
const jsonEncoding encoding = ""

// binaryEncoding is for the periodic calls between nodes. JSON would scan the progress of a hundred groups, which is
// a megabyte, several times on each broker's only processor, for milliseconds at a time.
const binaryEncoding encoding = "application/x-gob"

// selectPeerEncoding returns the fastest encoding that every node of the cluster reads.
func selectPeerEncoding(status *control.Status) encoding {
	if status.FinalizedVersion >= wire.Version7 {
		return binaryEncoding
	}
	return jsonEncoding
}

// getPeerEncoding returns the encoding of another node's request. The admin port reads only JSON.
func getPeerEncoding(request *http.Request) encoding {
	if encoding(request.Header.Get("Content-Type")) == binaryEncoding {
		return binaryEncoding
	}
	return jsonEncoding
}

func (e encoding) encode(output io.Writer, value any) error {
	if e == binaryEncoding {
		return gob.NewEncoder(output).Encode(value)
	}
	return json.NewEncoder(output).Encode(value)
}

func (e encoding) decode(input io.Reader, value any) error {
	if e == binaryEncoding {
		return gob.NewDecoder(input).Decode(value)
	}
	return newYieldingDecoder(input).Decode(value)
}

func (e encoding) newCall(path string, request any, timeout time.Duration) nodeCall {
	var body bytes.Buffer
	_ = e.encode(&body, request) // Requests have only strings, integers and finite numbers.
	return nodeCall{Path: path, Body: body.Bytes(), Timeout: timeout, Encoding: e}
}

// newPeerRequestHandler is newRequestHandler that also accepts binaryEncoding.
func newPeerRequestHandler[Request interface{ Validate() error }, Response any](
	answer func(context.Context, Request) (Response, error),
) http.HandlerFunc {
	handleJSON := newRequestHandler(answer)
	return func(response http.ResponseWriter, httpRequest *http.Request) {
		if getPeerEncoding(httpRequest) != binaryEncoding {
			handleJSON(response, httpRequest)
			return
		}
		var request Request
		err := binaryEncoding.decode(http.MaxBytesReader(response, httpRequest.Body, maxRequestBytes), &request)
		if err = cmp.Or(err, request.Validate()); err != nil {
			http.Error(response, err.Error(), http.StatusBadRequest)
			return
		}
		value, err := answer(httpRequest.Context(), request)
		if err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		response.Header().Set("Content-Type", string(binaryEncoding))
		_ = binaryEncoding.encode(response, value) // An error here means that the caller has gone.
	}
}

// ShardList is a list whose encodings tell an empty one from nil. Gob's own would omit both.
type ShardList []wire.ShardID

// GobEncode implements gob.GobEncoder, which is not called for nil.
func (l ShardList) GobEncode() (encoded []byte, err error) {
	for _, id := range l {
		encoded = binary.AppendUvarint(encoded, uint64(id))
	}
	return encoded, nil
}

// GobDecode implements gob.GobDecoder.
func (l *ShardList) GobDecode(encoded []byte) error {
	*l = make(ShardList, 0, len(encoded))
	r := wire.NewReader(encoded)
	for r.HasMore() {
		*l = append(*l, wire.ShardID(r.ReadUvarint()))
	}
	return r.Finish("shard list")
}
