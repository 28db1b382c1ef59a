package mqtt_test

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	paho311 "github.com/eclipse/paho.mqtt.golang"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/gateway/mqtt/packet"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

// faultProxy forwards MQTT packets, and breaks its connections at the first one of packetType.
type faultProxy struct {
	packetType packet.Type
	// refusedCount is the number of connections to close after the break.
	refusedCount  int
	isBroken      atomic.Bool
	acceptedCount atomic.Int32
}

// start returns a node that has only the proxy's MQTT address.
func (p *faultProxy) start(t *testing.T, gateway *devcluster.Node) *devcluster.Node {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	var running sync.WaitGroup
	t.Cleanup(func() {
		_ = listener.Close()
		running.Wait()
	})
	running.Go(func() {
		for clientSide, err := listener.AcceptTCP(); err == nil; clientSide, err = listener.AcceptTCP() {
			p.acceptedCount.Add(1)
			if p.isBroken.Load() && p.refusedCount > 0 {
				p.refusedCount--
				_ = clientSide.Close()
				continue
			}
			serverSide, dialErr := net.Dial("tcp", gateway.MQTTAddress)
			if dialErr != nil {
				_ = clientSide.Close()
				continue
			}
			running.Go(func() { p.forwardPackets(clientSide, serverSide) })
			running.Go(func() { p.forwardPackets(serverSide, clientSide) })
		}
	})
	proxied := new(devcluster.Node)
	proxied.MQTTAddress = listener.Addr().String()
	return proxied
}

func (p *faultProxy) forwardPackets(source, target net.Conn) {
	defer source.Close()
	defer target.Close()
	for reader := bufio.NewReader(source); ; {
		firstByte, _ := reader.ReadByte()
		bodyBytes, err := binary.ReadUvarint(reader)
		body := make([]byte, bodyBytes)
		if _, readErr := io.ReadFull(reader, body); err != nil || readErr != nil {
			return
		}
		if packet.Type(firstByte>>4) == p.packetType && !p.isBroken.Swap(true) {
			return
		}
		_, _ = target.Write(append(binary.AppendUvarint([]byte{firstByte}, bodyBytes), body...))
	}
}

func startSingleNode(t *testing.T) *devcluster.Node {
	return devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 16}).Nodes[0]
}

// pollUntil reports whether isDone became true within realTimeout.
func pollUntil(isDone func() bool) bool {
	for deadline := time.Now().Add(realTimeout); !isDone(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// receiveThroughBreak returns what mosquitto_sub prints of two QoS 2 messages, of which the first meets the proxy's break.
func receiveThroughBreak(t *testing.T, proxy *faultProxy, version string) string {
	listStockLibraries(t)
	gateway := startSingleNode(t)
	service := connectService(t, gateway)
	// The retained message has QoS 1, so that it does not meet the break.
	runCommand(t, makeMosquittoCommand(t, "mosquitto_pub", gateway, "-t", "trip", "-q", "1", "-r", "-m", "0"), "")
	subscriber := startStockProcess(t, stockLibrary{"mosquitto", version}.formatCommand(proxy.start(t, gateway), "subscribe", "trip", 2))
	subscriber.waitForLine(t, "0")
	for _, payload := range []string{"1", "2"} {
		_, err := service.Publish(t.Context(), "trip", []byte(payload))
		requireNoError(t, err)
		checkEqual(t, "the connection has broken", pollUntil(proxy.isBroken.Load), true)
	}
	return fmt.Sprint(slices.DeleteFunc(subscriber.waitForLine(t, "2"), func(line string) bool { return line == "0" }))
}

// libmosquitto stores each repetition. Without its own PUBREL, that copy would replace a later message.
func TestEachRepeatedPublishGetsAPubrel(t *testing.T) {
	t.Parallel()
	for _, version := range []string{"3.1.1", "5"} {
		messages := receiveThroughBreak(t, &faultProxy{packetType: packet.TypePubrec}, version)
		checkEqual(t, "messages in MQTT "+version, messages, "[1 1 2]")
	}
}

// Paho repeats the PUBLISH after its PUBREL, against MQTT-4.3.3-6. From a correct client, that is a new message.
func TestPublishAfterItsPubrelIsANewMessage(t *testing.T) {
	t.Parallel()
	listStockLibraries(t)
	gateway := startSingleNode(t)
	service := connectService(t, gateway)
	subscriber := startSubscriber(t, service, stockLibrary{"mqttjs", "3.1.1"}, gateway, "trip", 1)
	proxy := &faultProxy{packetType: packet.TypePubcomp, refusedCount: 1}
	publisher := startStockProcess(t, stockLibrary{"paho", "3.1.1"}.formatCommand(proxy.start(t, gateway), "publish", "trip", 2))
	_, err := fmt.Fprintln(publisher.input, "1")
	requireNoError(t, err)
	requireNoError(t, publisher.input.Close())
	receiveNext(t, publisher.exited)
	requireNoError(t, publisher.exitErr)
	_, err = service.Publish(t.Context(), "trip", []byte("2"))
	requireNoError(t, err)
	messages := fmt.Sprint(subscriber.waitForLine(t, "2"))
	checkEqual(t, "messages", messages, "[0 1 1 2]")
}

// MQTT-4.4.0-1 requires the repetition. Paho Go passes it to its handler again, against MQTT-4.3.3-10.
func TestLostPubrecRepeatsThePublish(t *testing.T) {
	t.Parallel()
	gateway, proxy, payloads := startSingleNode(t), &faultProxy{packetType: packet.TypePubrec}, make(chan string, 8)
	options := paho311.NewClientOptions().AddBroker("tcp://" + proxy.start(t, gateway).MQTTAddress).SetClientID("rider").SetCleanSession(false)
	rider, service := paho311.NewClient(options), connectService(t, gateway)
	defer rider.Disconnect(0)
	waitForToken := func(token paho311.Token) {
		receiveNext(t, token.Done())
		requireNoError(t, token.Error())
	}
	waitForToken(rider.Connect())
	waitForToken(rider.Subscribe("trip", 2, func(_ paho311.Client, message paho311.Message) { payloads <- string(message.Payload()) }))
	for _, payload := range []string{"1", "2"} {
		_, err := service.Publish(t.Context(), "trip", []byte(payload))
		requireNoError(t, err)
		checkEqual(t, "the client has reconnected", pollUntil(func() bool { return proxy.acceptedCount.Load() > 1 }), true)
	}
	var received string
	for !strings.HasSuffix(received, "2") {
		received += receiveNext(t, payloads)
	}
	checkEqual(t, "payloads", received, "112")
}

// pahoTLSProgram prints each message. The roles "work" and "reply" then wait for the end of the input, and "reply" publishes.
const pahoTLSProgram = `
import select, sys, paho.mqtt.client as mqtt
host, port, ca_path, token, role = sys.argv[1:]
def handle_message(client, _, message):
    print(message.payload.decode(), flush=True)
    if role != "listen":
        sys.stdin.read()
    if role == "reply":
        client.publish("reply", "x", 1)
        client.loop_write()
        # The PUBACK is written once the reset that answers the reply has arrived.
        errors = select.poll()
        errors.register(client.socket(), select.POLLERR)
        errors.poll(5000)
client = mqtt.Client(role, clean_session=False)
client.tls_set(ca_path)
client.username_pw_set("token", token)
client.on_connect = lambda *_: client.subscribe("trip", 0 if role == "listen" else 1)
client.on_message = handle_message
client.connect(host, int(port))
client.loop_forever()
`

// pahoTLSPublisher publishes, waits for the end of its input, and publishes again before it reads.
const pahoTLSPublisher = `
import sys, time, paho.mqtt.client as mqtt
host, port, ca_path, token = sys.argv[1:]
client = mqtt.Client()
client.tls_set(ca_path)
client.username_pw_set("token", token)
client.connect(host, int(port))
client.subscribe("commands", 1)
first = client.publish("status", "x", 1)
while not first.is_published():
    client.loop()
print("0", flush=True)
sys.stdin.read()
client.publish("status", "x", 1)
print("2", flush=True)
time.sleep(3600)
`

func TestStockClientsReconnectWithTLSAfterAGatewaysDeath(t *testing.T) {
	t.Parallel()
	checkTLSClientsReconnect(t, (*devcluster.Node).Kill)
}

// The handlers of two clients outlast the drain's wait for their PUBACKs.
func TestStockClientsReconnectWithTLSAfterADrain(t *testing.T) {
	t.Parallel()
	checkTLSClientsReconnect(t, func(gateway *devcluster.Node) error { return gateway.Terminate(t.Context()) })
}

func checkTLSClientsReconnect(t *testing.T, stopGateway func(*devcluster.Node) error) {
	listStockLibraries(t)
	directory := filepath.Join(t.TempDir(), "secrets")
	requireNoError(t, auth.Generate(directory, nil))
	gateway := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 1, Credentials: directory}).FindNode("gateway-0")
	token, err := auth.SignToken(filepath.Join(directory, "issuer", "token-key.pem"), auth.TokenRequest{
		Subject: "ann", ExpiresAt: time.Now().Add(time.Hour), Permissions: auth.Permissions{Publish: []string{"#"}, Subscribe: []string{"#"}},
	})
	requireNoError(t, err)
	caPath := filepath.Join(directory, "client", "ca.pem")
	common := []string{"--cafile", caPath, "-u", "token", "-P", token, "-t", "trip", "-q", "1"}
	host, port, _ := net.SplitHostPort(gateway.MQTTAddress)
	runCommand(t, makeMosquittoCommand(t, "mosquitto_pub", gateway, append(common, "-r", "-m", "0")...), "")
	// A gateway that dies with unread input resets the connection anyway, so this client has nothing to acknowledge.
	mosquitto := startStockProcess(t, makeMosquittoCommand(t, "mosquitto_sub", gateway, append(common, "-q", "0")...).Args)
	listening := startStockProcess(t, []string{debianPython, "-c", pahoTLSProgram, host, port, caPath, token, "listen"})
	working := startStockProcess(t, []string{debianPython, "-c", pahoTLSProgram, host, port, caPath, token, "work"})
	replying := startStockProcess(t, []string{debianPython, "-c", pahoTLSProgram, host, port, caPath, token, "reply"})
	publishing := startStockProcess(t, []string{debianPython, "-c", pahoTLSPublisher, host, port, caPath, token})
	for _, subscriber := range []*stockProcess{mosquitto, listening, working, replying, publishing} {
		subscriber.waitForLine(t, "0")
	}
	requireNoError(t, stopGateway(gateway))
	requireNoError(t, gateway.Start())
	requireNoError(t, publishing.input.Close())
	requireNoError(t, working.input.Close())
	requireNoError(t, replying.input.Close())
	checkEqual(t, "the gateway accepts clients", pollUntil(func() bool {
		return makeMosquittoCommand(t, "mosquitto_pub", gateway, append(common, "-r", "-m", "2")...).Run() == nil
	}), true)
	mosquitto.waitForLine(t, "2")
	listening.waitForLine(t, "2")
	working.waitForLine(t, "2")
	publishing.waitForLine(t, "2")

	hasExited := false
	checkEqual(t, "Paho has exited or continued", pollUntil(func() bool {
		select {
		case <-replying.exited:
			hasExited = true
		default:
		}
		replying.mutex.Lock()
		defer replying.mutex.Unlock()
		return hasExited || slices.Contains(replying.lines, "2")
	}), true)
	if hasExited && !strings.Contains(replying.errorOutput.String(), "ssl.SSL") {
		t.Fatalf("Paho Python has exited with %q, expected an SSL error", replying.errorOutput.String())
	}
	knownbug.Expect(t, "K33", hasExited, "Paho Python has exited after a failed write: %t", hasExited)
}
