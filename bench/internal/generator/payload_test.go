package generator

import (
	"bytes"
	"compress/flate"
	"encoding/json"
	"testing"
	"time"

	"github.com/hivelane/hivelane/bench/internal/workload"
)

func TestJSONBodiesAreValidAtEverySize(t *testing.T) {
	encoder, random := newPayloadEncoder(PayloadJSON), (&workload.Plan{}).NewRandom(workload.PurposePayload, 0, 0)
	for size := headerBytes; size <= workload.MaxPayloadBytes; size = max(size+1, size&^1023*2) {
		expected := header{publisher: 7, counter: uint32(size)}
		payload := encoder.encodePayload(expected, size, &random)
		if actual, isIntact := decodePayload(payload); !isIntact || actual != expected || len(payload) != size {
			t.Fatalf("size %d: decoded %+v, %t from %d bytes, expected %+v", size, actual, isIntact, len(payload), expected)
		}
		if body := payload[headerBytes:]; len(body) >= len(`{"note":""}`) && !json.Valid(body) {
			t.Fatalf("size %d: body %q is not JSON", size, body)
		}
	}
}

func TestOnlyJSONBodiesCompress(t *testing.T) {
	for format, expected := range map[PayloadFormat][2]float64{PayloadRandom: {1, 1.01}, PayloadJSON: {0.25, 0.5}} {
		encoder, random := newPayloadEncoder(format), (&workload.Plan{}).NewRandom(workload.PurposePayload, 0, 0)
		var bodies []byte
		for range 1000 {
			message := header{publisher: uint32(random.DrawIndex(1_000_000)), scheduled: time.Duration(random.DrawIndex(1e9))}
			bodies = append(bodies, encoder.encodePayload(message, 200, &random)[headerBytes:]...)
		}
		var compressed bytes.Buffer
		writer, _ := flate.NewWriter(&compressed, flate.BestSpeed) // The level is valid, and a bytes.Buffer cannot fail.
		_, _ = writer.Write(bodies)
		_ = writer.Close()
		if ratio := float64(compressed.Len()) / float64(len(bodies)); ratio < expected[0] || ratio > expected[1] {
			t.Errorf("%s bodies compress to %.3f of their size, expected %v", format, ratio, expected)
		}
		if count := testing.AllocsPerRun(100, func() { encoder.encodePayload(header{}, 600, &random) }); count != 0 {
			t.Errorf("a %s payload takes %v allocations, expected 0", format, count)
		}
	}
}
