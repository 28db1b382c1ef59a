package mqtt_test

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/gateway"
)

func TestTopicAliasesAreOfferedOnlyIfConfigured(t *testing.T) {
	_, answer := newCluster(t, 1, gateway.Config{}).tryConnect(0, "phone")
	checkEqual(t, "default Topic Alias Maximum", answer.Properties.TopicAliasMaximum, nil)
	_, answer = newCluster(t, 1, gateway.Config{OffersTopicAliases: true}).tryConnect(0, "phone")
	checkEqual(t, "configured Topic Alias Maximum", *answer.Properties.TopicAliasMaximum, 64)
}

// Paho repeats a refused CONNECT as MQTT 3.1, and reports the second answer.
func TestFallbackToMQTT31GetsTheSameAnswer(t *testing.T) {
	for token, expected := range map[string]string{"": "20020004", "ann": "20020000"} {
		for level, name := range map[byte]string{3: "MQIsdp", 4: "MQTT"} {
			c := newClusterWithTokens(t)
			phone := c.dialLegacy(0, name, level, token)
			c.run(time.Second)
			checkEqual(t, fmt.Sprint("CONNACK at level ", level), hex.EncodeToString(phone.rawReceived), expected)
		}
	}
}

// encodeLegacyPacket encodes a packet of MQTT 3.1 or 3.1.1, which Paho's codec cannot. A string gets its length.
func encodeLegacyPacket(firstByte byte, fields ...any) []byte {
	var body []byte
	for _, field := range fields {
		if text, isString := field.(string); isString {
			body = append(binary.BigEndian.AppendUint16(body, uint16(len(text))), text...)
		} else {
			body, _ = binary.Append(body, binary.BigEndian, field)
		}
	}
	return append(binary.AppendUvarint([]byte{firstByte}, uint64(len(body))), body...)
}

// dialLegacy sends the CONNECT of a persistent session with the client ID "phone".
func (c *cluster) dialLegacy(gatewayIndex int, protocolName string, level byte, token string) *client {
	const flags, keepAliveSeconds = byte(0xc0), uint16(0) // It has a user name and a password.
	phone := c.dial(gatewayIndex)
	phone.isRaw = true
	_, _ = phone.Write(encodeLegacyPacket(0x10, protocolName, level, flags, keepAliveSeconds, "phone", "", token))
	return phone
}
