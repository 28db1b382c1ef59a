package packet

import (
	"bytes"
	"testing"

	"github.com/eclipse/paho.golang/packets"
)

// The tests of package mqtt check the other packets and the errors, through a connection.

func encodeWithPaho(payloadBytes int) []byte {
	var buffer bytes.Buffer
	properties := &packets.Properties{ContentType: "text/plain", MessageExpiry: new(uint32(7)), User: []packets.User{{Key: "a", Value: "b"}}}
	_, _ = (&packets.Publish{Topic: "trip/42", QoS: 1, PacketID: 258, Retain: true, Properties: properties, Payload: make([]byte, payloadBytes)}).WriteTo(&buffer)
	return buffer.Bytes()
}

func TestPublishMatchesPahoAtEachLengthBoundary(t *testing.T) {
	for _, boundary := range []int{1 << 7, 1 << 14, 1 << 21} {
		for payloadBytes := boundary - 42; payloadBytes < boundary-32; payloadBytes++ {
			encoded := encodeWithPaho(payloadBytes)
			for _, prefixBytes := range []int{0, 1, 2, 3, 4, 5, len(encoded) - 1} {
				if _, packetBytes, err := Split(encoded[:prefixBytes], len(encoded)); packetBytes != 0 || err != nil {
					t.Fatalf("Split of %d of %d bytes = (%d, %v), expected (0, nil)", prefixBytes, len(encoded), packetBytes, err)
				}
			}
			var message Publish
			raw, _, _ := Split(encoded, len(encoded))
			err := message.Decode(raw, Version5)
			if err != nil || len(message.Payload) != payloadBytes || message.PacketID != 258 || message.Properties.GetInteger(MessageExpiry, 0) != 7 ||
				!bytes.Equal(message.Append(nil, Version5), encoded) || message.CountBytes(Version5) != len(encoded) {
				t.Fatalf("a payload of %d bytes does not survive decoding and encoding: %v", payloadBytes, err)
			}
		}
	}
}

// FuzzDecode passes any body to each decoder, and checks that a valid PUBLISH encodes to an equal one.
func FuzzDecode(fuzz *testing.F) {
	fuzz.Add(encodeWithPaho(3), true)
	fuzz.Add([]byte("\x10\x0e\x00\x04MQTT\x05\x02\x00\x00\x00\x00\x01a"), true)
	fuzz.Add([]byte("\x82\x06\x00\x01\x00\x01#\x01"), false)
	fuzz.Fuzz(func(t *testing.T, data []byte, isVersion5 bool) {
		version := Version311
		if isVersion5 {
			version = Version5
		}
		raw, packetBytes, _ := Split(data, 1<<20)
		_, _ = new(Connect).Decode(raw.Body), new(Subscribe).Decode(raw, version)
		_, _, _ = DecodeAcknowledgment(raw.Body, version)
		_, _, _ = DecodeDisconnect(raw.Body, version)
		var first, second Publish
		if packetBytes == 0 || first.Decode(raw, version) != nil {
			return
		}
		encoded := first.Append(nil, version)
		raw, _, _ = Split(encoded, len(encoded))
		if err := second.Decode(raw, version); err != nil || !bytes.Equal(second.Append(nil, version), encoded) {
			t.Fatalf("%x encodes to %x, which decodes to %+v: %v", data, encoded, second, err)
		}
	})
}

// BenchmarkPublish decodes and encodes one message of 200 bytes with three properties.
func BenchmarkPublish(b *testing.B) {
	encoded := encodeWithPaho(200)
	b.Run("own", func(b *testing.B) {
		b.ReportAllocs()
		var message Publish
		for output := []byte(nil); b.Loop(); output = message.Append(output[:0], Version5) {
			raw, _, _ := Split(encoded, len(encoded))
			_ = message.Decode(raw, Version5)
		}
	})
	b.Run("paho", func(b *testing.B) {
		b.ReportAllocs()
		for output := new(bytes.Buffer); b.Loop(); output.Reset() {
			message, _ := packets.ReadPacket(bytes.NewReader(encoded))
			_, _ = message.WriteTo(output)
		}
	})
}
