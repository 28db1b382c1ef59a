package generator

import (
	"math/rand/v2"
	"strconv"
	"strings"
)

// jsonField is one member of an event. prefix has its key and the colon.
type jsonField struct {
	prefix      string
	appendValue func(buffer []byte, h *header, randomBits uint64) []byte
}

// jsonEpochMilliseconds is the Unix time that events state for t = 0.
const jsonEpochMilliseconds = 1_800_000_000_000

// jsonSchemas are the kinds of events of a ride service. As in real events, keys and enumerations repeat, while
// identifiers, measurements and text do not.
var jsonSchemas = [][]jsonField{
	newSchema("driver.location",
		newNumberField("lat", 47_000_000, 1_000_000, 6), newNumberField("lon", 8_000_000, 1_000_000, 6),
		newNumberField("heading", 0, 360, 0), newNumberField("speed_kmh", 10, 1200, 1), newNumberField("accuracy_m", 3, 40, 0),
		newEnumField("state", "available", "en_route", "on_trip", "offline"), newNumberField("battery", 5, 95, 0),
		newHexField("trip_id"), newEnumField("provider", "gps", "fused", "network")),
	newSchema("trip.updated",
		newHexField("trip_id"), newEnumField("status", "requested", "matched", "arriving", "started", "completed", "cancelled"),
		newNumberField("rider_id", 1, 90_000_000, 0), newNumberField("eta_s", 20, 1800, 0), newNumberField("distance_km", 100, 4000, 2),
		newEnumField("product", "economy", "comfort", "van", "delivery"), newNumberField("surge", 10, 20, 1), newHexField("span_id")),
	newSchema("payment.changed",
		newHexField("payment_id"), newNumberField("amount", 300, 12_000, 2), newEnumField("currency", "USD", "EUR", "GBP", "INR", "BRL"),
		newEnumField("method", "card", "wallet", "cash", "voucher"), newEnumField("result", "authorized", "captured", "declined", "refunded"),
		newHexField("trip_id"), newNumberField("risk_score", 0, 100, 0), newHexField("idempotency_key")),
	newSchema("chat.message",
		newHexField("conversation_id"), newEnumField("locale", "en-US", "en-GB", "en-IN"),
		newEnumField("app", "android/8.14.2", "android/8.15.0", "ios/8.14.1", "ios/8.15.0", "web/3.2.7")),
}

// jsonStopFields describe an element of the array that fills a long event.
var jsonStopFields = []jsonField{
	newNumberField("lat", 47_000_000, 1_000_000, 6), newNumberField("lon", 8_000_000, 1_000_000, 6),
	newNumberField("eta_s", 20, 3600, 0), newEnumField("kind", "pickup", "dropoff", "waypoint", "toll"), newHexField("place_id"),
}

var jsonWords = strings.Fields(`I am at the main entrance please wait near gate north south exit corner of station airport terminal
	hotel two five ten minutes late traffic is heavy on bridge road closed blue white car with luggage call me when you arrive
	thanks see soon left right side parking behind building door code leave order reception`)

func newSchema(eventType string, fields ...jsonField) []jsonField {
	return append([]jsonField{
		newEnumField("type", eventType),
		{`"ts":`, func(buffer []byte, h *header, _ uint64) []byte {
			return strconv.AppendInt(buffer, jsonEpochMilliseconds+h.scheduled.Milliseconds(), 10)
		}},
		{`"source":`, func(buffer []byte, h *header, _ uint64) []byte {
			return strconv.AppendUint(buffer, uint64(h.publisher), 10)
		}},
	}, fields...)
}

// newNumberField draws from [lowest, lowest+count) and divides by 10^decimalCount, which must not exceed lowest unless it is 1.
func newNumberField(key string, lowest, count uint64, decimalCount int) jsonField {
	return jsonField{strconv.Quote(key) + ":", func(buffer []byte, _ *header, randomBits uint64) []byte {
		buffer = strconv.AppendUint(buffer, lowest+randomBits%count, 10)
		if decimalCount > 0 {
			pointIndex := len(buffer) - decimalCount
			buffer = append(buffer[:pointIndex+1], buffer[pointIndex:]...)
			buffer[pointIndex] = '.'
		}
		return buffer
	}}
}

func newEnumField(key string, values ...string) jsonField {
	return jsonField{strconv.Quote(key) + `:"`, func(buffer []byte, _ *header, randomBits uint64) []byte {
		return append(append(buffer, values[randomBits%uint64(len(values))]...), '"')
	}}
}

func newHexField(key string) jsonField {
	return jsonField{strconv.Quote(key) + `:"`, func(buffer []byte, _ *header, randomBits uint64) []byte {
		return append(strconv.AppendUint(buffer, randomBits, 16), '"')
	}}
}

// appendFields appends fields, each with a comma after it, for as long as len(buffer) stays within maxLength.
func appendFields(buffer []byte, maxLength int, fields []jsonField, h *header, random *rand.PCG) []byte {
	for _, field := range fields {
		length := len(buffer)
		buffer = append(field.appendValue(append(buffer, field.prefix...), h, random.Uint64()), ',')
		if len(buffer) > maxLength {
			return buffer[:length]
		}
	}
	return buffer
}

// fillJSON makes body one JSON object: the fields of a schema that fit, an array of stops if there is room, and
// text up to the exact length. A body that is too short for that is whitespace.
func fillJSON(body []byte, h *header, random *rand.PCG) {
	const (
		textPrefix, textSuffix = `"note":"`, `"}`
		// maxStopBytes exceeds the length of a stop together with the key and the brackets of the array.
		maxStopBytes = 128
	)
	textEnd := len(body) - len(textSuffix)
	fieldsEnd := textEnd - len(textPrefix)
	if fieldsEnd < len("{") {
		for index := range body {
			body[index] = ' '
		}
		return
	}
	schema := jsonSchemas[random.Uint64()%uint64(len(jsonSchemas))]
	buffer := appendFields(append(body[:0], '{'), fieldsEnd, schema, h, random)
	if len(buffer)+maxStopBytes <= fieldsEnd {
		buffer = append(buffer, `"stops":[`...)
		for hasRoom := true; hasRoom; hasRoom = len(buffer)+maxStopBytes <= fieldsEnd {
			buffer = appendFields(append(buffer, '{'), fieldsEnd, jsonStopFields, h, random)
			buffer = append(buffer[:len(buffer)-len(",")], "},"...)
		}
		buffer = append(buffer[:len(buffer)-len(",")], "],"...)
	}
	buffer = append(buffer, textPrefix...)
	for len(buffer) < textEnd {
		buffer = append(append(buffer, jsonWords[random.Uint64()%uint64(len(jsonWords))]...), ' ')
	}
	copy(body[textEnd:], textSuffix)
}
