// Command release_probe asks real MQTT libraries with a PUBREL whether they have received a QoS 2 delivery, as a
// session's next gateway could. It plays the server itself. Run it in the repository's root, after `npm ci`.
// journal/bugs/bug-RTY-3b-unreported-success-of-an-expired-message.md has the results.
package main

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"time"

	paho "github.com/eclipse/paho.mqtt.golang"
)

const payload = "delivered"

// Each script takes the port and the protocol level.
const (
	pythonScript = `import sys, paho.mqtt.client as m
level = int(sys.argv[2])
c = m.Client("probe", protocol=level, clean_session=None if level == 5 else False)
c.on_message = lambda c, _, message: print(message.payload.decode(), flush=True)
c.connect("127.0.0.1", int(sys.argv[1]), **({"clean_start": False} if level == 5 else {}))
c.loop_forever()`
	nodeScript = `require("mqtt").connect("mqtt://127.0.0.1:" + process.argv[1],
{clientId: "probe", clean: false, protocolVersion: +process.argv[2]})
.on("message", (_, payload) => console.log(String(payload))).on("error", () => {})`
)

func main() {
	if len(os.Args) > 1 {
		runGoClient(os.Args[1])
	}
	for _, library := range []string{"Paho Python", "libmosquitto", "MQTT.js", "paho.mqtt.golang"} {
		for level := byte(4); level <= 5 && (level == 4 || library != "paho.mqtt.golang"); level++ {
			for _, hasArrived := range []bool{true, false} {
				fmt.Printf("%-16s level=%d hasArrived=%-5t %s\n", library, level, hasArrived, runProbe(library, level, hasArrived))
			}
		}
	}
}

func runGoClient(port string) {
	options := paho.NewClientOptions().AddBroker("tcp://127.0.0.1:" + port).SetClientID("probe").
		SetProtocolVersion(4).SetCleanSession(false)
	options.SetDefaultPublishHandler(func(_ paho.Client, message paho.Message) { fmt.Println(string(message.Payload())) })
	paho.NewClient(options).Connect()
	select {}
}

func buildClientCommand(library, port string, level byte) *exec.Cmd {
	switch library {
	case "Paho Python":
		return exec.Command("/usr/bin/python3", "-c", pythonScript, port, strconv.Itoa(int(level)))
	case "libmosquitto":
		version := map[byte]string{4: "311", 5: "5"}[level]
		return exec.Command("mosquitto_sub", "-h", "127.0.0.1", "-p", port, "-V", version, "-i", "probe", "-c",
			"-q", "2", "-t", "t")
	case "MQTT.js":
		return exec.Command("node", "-e", nodeScript, port, strconv.Itoa(int(level)))
	}
	return exec.Command(os.Args[0], port)
}

// runProbe returns the client's PUBCOMP on its second connection, and the number of messages that its handler got.
func runProbe(library string, level byte, hasArrived bool) string {
	listener := require(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	defer listener.Close()
	require(0, listener.SetDeadline(time.Now().Add(20*time.Second)))
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	var output strings.Builder
	client := buildClientCommand(library, port, level)
	client.Stdout, client.Stderr = &output, os.Stderr
	require(0, client.Start())
	properties := make([]byte, level-4)
	acceptSession := func(sessionPresent byte) (net.Conn, *bufio.Reader) {
		conn := require(listener.Accept())
		require(0, conn.SetDeadline(time.Now().Add(5*time.Second)))
		reader := bufio.NewReader(conn)
		readPacket(reader, 0x10)
		writePacket(conn, 0x20, append([]byte{sessionPresent, 0}, properties...))
		return conn, reader
	}
	conn, reader := acceptSession(0)
	if hasArrived {
		writePacket(conn, 0x34, append(append([]byte{0, 1, 't', 0, 7}, properties...), payload...))
		readPacket(reader, 0x50)
	}
	time.Sleep(300 * time.Millisecond)
	conn.Close()
	conn, reader = acceptSession(1)
	defer conn.Close()
	writePacket(conn, 0x62, []byte{0, 7})
	answer := readPacket(reader, 0x70)
	time.Sleep(300 * time.Millisecond)
	require(0, client.Process.Kill())
	_ = client.Wait() // It reports the kill.
	return fmt.Sprintf("PUBCOMP=[% x] handledCount=%d", answer, strings.Count(output.String(), payload))
}

func writePacket(conn net.Conn, header byte, body []byte) {
	require(conn.Write(append([]byte{header, byte(len(body))}, body...)))
}

// readPacket returns the body of the next packet with expectedHeader.
func readPacket(reader *bufio.Reader, expectedHeader byte) []byte {
	for {
		header := require(reader.ReadByte())
		body := make([]byte, require(binary.ReadUvarint(reader)))
		require(io.ReadFull(reader, body))
		if header == expectedHeader {
			return body
		}
	}
}

func require[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}
