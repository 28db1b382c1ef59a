package main

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/hivelane/hivelane/client"
)

// These are the first bytes of MQTT 3.1.1 packets.
const (
	mqttConnect         = 0x10
	mqttConnack         = 0x20
	mqttRetainedPublish = 0x31
	mqttSubscribe       = 0x82
	mqttSuback          = 0x90
)

type mqttConn struct {
	net.Conn
	reader *bufio.Reader
}

func (c mqttConn) writePacket(firstByte byte, body string) {
	_, err := c.Write(append(binary.AppendUvarint([]byte{firstByte}, uint64(len(body))), body...))
	abortOnError(err)
}

func (c mqttConn) expectPacket(expectedByte byte, expectedBody string) {
	firstByte, err := c.reader.ReadByte()
	abortOnError(err)
	bodyBytes, err := binary.ReadUvarint(c.reader)
	abortOnError(err)
	body := make([]byte, bodyBytes)
	_, err = io.ReadFull(c.reader, body)
	abortOnError(err)
	if firstByte != expectedByte || string(body) != expectedBody {
		reportWrongAnswer("packet %#x has body %q, expected %#x with %q", firstByte, body, expectedByte, expectedBody)
	}
}

// encodeString takes a text of under 128 bytes.
func encodeString(text string) string { return string([]byte{0, byte(len(text))}) + text }

// runMQTTWildcards lets all clients subscribe at once, each to a wide filter that matches one retained message.
func runMQTTWildcards() {
	load := traffic{
		prefix: "t/", suffix: "/status", topicCount: 100 * *scale, messageCount: 100 * *scale,
		options: []client.PublishOption{client.WithRetain()},
	}
	load.publishAll()
	conns := make([]mqttConn, load.topicCount)
	runJobs(64, len(conns), func(index int) {
		conn, err := net.Dial("tcp", getAddress(index%hostCount, 7402))
		abortOnError(err)
		conns[index] = mqttConn{conn, bufio.NewReader(conn)}
		conns[index].writePacket(mqttConnect, encodeString("MQTT")+"\x04\x02\x00\x00"+encodeString(fmt.Sprint(index)))
		conns[index].expectPacket(mqttConnack, "\x00\x00")
	})
	subackTimes, messageTimes := make([]time.Duration, len(conns)), make([]time.Duration, len(conns))
	runPhase("subscribe", len(conns), func() {
		runInParallel(len(conns), func(index int) {
			conn, start := conns[index], time.Now()
			conn.writePacket(mqttSubscribe, "\x00\x01"+encodeString(fmt.Sprint("+/", index, "/status"))+"\x00")
			conn.expectPacket(mqttSuback, "\x00\x01\x00")
			subackTimes[index] = time.Since(start)
			conn.expectPacket(mqttRetainedPublish, encodeString(load.getTopic(index))+string(load.getPayload(index)))
			messageTimes[index] = time.Since(start)
		})
	})
	slices.Sort(subackTimes)
	slices.Sort(messageTimes)
	fmt.Printf("median and longest: SUBACK %.2f, %.2f s; retained message %.2f, %.2f s\n",
		subackTimes[len(conns)/2].Seconds(), slices.Max(subackTimes).Seconds(),
		messageTimes[len(conns)/2].Seconds(), slices.Max(messageTimes).Seconds())
}
