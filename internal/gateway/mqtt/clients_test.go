package mqtt_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	paho5 "github.com/eclipse/paho.golang/paho"
	paho311 "github.com/eclipse/paho.mqtt.golang"

	sdk "github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// The tests of this file run stock clients against real processes.

const realTimeout = time.Minute

func TestMain(m *testing.M) { devclustertest.Main(m) }

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func receiveNext[Value any](t *testing.T, values <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(realTimeout):
		t.Fatalf("nothing was received within %s", realTimeout)
	}
	return value
}

func TestStockClients(t *testing.T) {
	gateways := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 2}).FindNodes("ingress")
	for _, version := range []string{"mqttv311", "mqttv5"} {
		t.Run("mosquitto "+version, func(t *testing.T) { testMosquitto(t, gateways, version) })
	}
	t.Run("Paho 5 and the SDK", func(t *testing.T) { testPahoWithSDK(t, gateways[0]) })
	t.Run("Paho 3.1.1 and a gateway's death", func(t *testing.T) { testPahoFailover(t, gateways) })
}

func makeMosquittoCommand(t *testing.T, program string, gateway *devcluster.Node, arguments ...string) *exec.Cmd {
	if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), realTimeout)
	t.Cleanup(cancel)
	host, port, _ := net.SplitHostPort(gateway.MQTTAddress)
	return exec.CommandContext(ctx, program, append([]string{"-h", host, "-p", port}, arguments...)...)
}

func runCommand(t *testing.T, command *exec.Cmd, input string) string {
	t.Helper()
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v: %s", command, err, output)
	}
	return string(output)
}

func testMosquitto(t *testing.T, gateways []*devcluster.Node, version string) {
	makeCommand := func(program string, gatewayIndex int, arguments ...string) *exec.Cmd {
		return makeMosquittoCommand(t, program, gateways[gatewayIndex], append(arguments, "-V", version)...)
	}
	var lines strings.Builder
	for number := range 200 {
		fmt.Fprintln(&lines, number)
	}
	// The subscriber is offline during the publishes, and returns through the other gateway.
	session := []string{"-c", "-i", version, "-q", "1", "-t", version + "/trip/+"}
	runCommand(t, makeCommand("mosquitto_sub", 0, append(session, "-E")...), "")
	for _, qos := range []string{"1", "2"} {
		runCommand(t, makeCommand("mosquitto_pub", 0, "-t", version+"/trip/1", "-q", qos, "-l"), lines.String())
	}
	runCommand(t, makeCommand("mosquitto_pub", 0, "-t", version+"/trip/1", "-m", "last"), "")
	checkEqual(t, "output", runCommand(t, makeCommand("mosquitto_sub", 1, append(session, "-C", "401")...), ""), lines.String()+lines.String()+"last\n")

	// The retained message shows that the client with the will has connected.
	status := version + "/status"
	runCommand(t, makeCommand("mosquitto_pub", 0, "-t", status, "-m", "online", "-r", "-q", "1"), "")
	var outputs []*bufio.Scanner
	commands := []*exec.Cmd{
		makeCommand("mosquitto_sub", 0, "-t", status, "--will-topic", status, "--will-payload", "offline"),
		makeCommand("mosquitto_sub", 1, "-t", status, "-C", "2"),
	}
	for index, command := range commands {
		output, err := command.StdoutPipe()
		requireNoError(t, err)
		requireNoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() })
		outputs = append(outputs, bufio.NewScanner(output))
		outputs[index].Scan()
		checkEqual(t, "retained message", outputs[index].Text(), "online")
	}
	requireNoError(t, commands[0].Process.Kill())
	outputs[1].Scan()
	checkEqual(t, "will", outputs[1].Text(), "offline")
}

func testPahoWithSDK(t *testing.T, gateway *devcluster.Node) {
	ctx, cancel := context.WithTimeout(t.Context(), realTimeout)
	defer cancel()
	service, err := sdk.Connect(ctx, []string{gateway.ClientAddress})
	requireNoError(t, err)
	defer service.Close()
	socket, err := net.Dial("tcp", gateway.MQTTAddress)
	requireNoError(t, err)
	defer socket.Close()
	messages := make(chan *paho5.Publish, 1)
	phone := paho5.NewClient(paho5.ClientConfig{Conn: socket, OnPublishReceived: []func(paho5.PublishReceived) (bool, error){
		func(received paho5.PublishReceived) (bool, error) { messages <- received.Packet; return true, nil },
	}})
	_, err = phone.Connect(ctx, &paho5.Connect{CleanStart: true, Properties: &paho5.ConnectProperties{User: paho5.UserProperties{{Key: "positions", Value: "true"}}}})
	requireNoError(t, err)
	_, err = phone.Subscribe(ctx, &paho5.Subscribe{Subscriptions: []paho5.SubscribeOptions{{Topic: "offer", QoS: 1}}})
	requireNoError(t, err)

	// Headers that MQTT cannot express must not break the subscriber.
	position, err := service.Publish(ctx, "offer", []byte("trip 42"), sdk.WithHeader("fare", "12"), sdk.WithHeader("binary", "\xff\x00"),
		sdk.WithHeader("$content_type", "text/plain"), sdk.WithHeader("$content_type", "repeated"), sdk.WithHeader("$message_expiry", "soon"))
	requireNoError(t, err)
	offer := receiveNext(t, messages)
	checkEqual(t, "properties", fmt.Sprint(offer.Properties.ContentType, offer.Properties.User), fmt.Sprintf("text/plain[{position %s} {fare 12}]", position))

	replies, err := service.Subscribe(ctx, "reply")
	requireNoError(t, err)
	answer, err := phone.Publish(ctx, &paho5.Publish{Topic: "reply", QoS: 1, Payload: []byte("accepted")})
	requireNoError(t, err)
	for reply, err := range replies.ReceiveMessages(ctx) {
		requireNoError(t, err)
		checkEqual(t, "reply", string(reply.Payload)+" "+reply.Position.String(), "accepted "+answer.Properties.User.Get("position"))
		break
	}
}

func waitForToken(t *testing.T, token paho311.Token) {
	t.Helper()
	receiveNext(t, token.Done())
	requireNoError(t, token.Error())
}

func connectPaho(t *testing.T, options *paho311.ClientOptions) paho311.Client {
	t.Helper()
	connected := paho311.NewClient(options.SetProtocolVersion(4).SetMaxReconnectInterval(100 * time.Millisecond))
	waitForToken(t, connected.Connect())
	t.Cleanup(func() { connected.Disconnect(0) })
	return connected
}

func testPahoFailover(t *testing.T, gateways []*devcluster.Node) {
	const messageCount = 100
	payloads := make(chan string, 10*messageCount)
	rider := connectPaho(t, paho311.NewClientOptions().AddBroker(gateways[0].WebSocketURL).AddBroker(gateways[1].WebSocketURL).
		SetClientID("rider").SetCleanSession(false))
	waitForToken(t, rider.Subscribe("trip/42", 1, func(_ paho311.Client, message paho311.Message) { payloads <- string(message.Payload()) }))
	driver := connectPaho(t, paho311.NewClientOptions().AddBroker("tcp://"+gateways[1].MQTTAddress))
	var expected, received []string
	for number := range messageCount {
		if number == messageCount/2 {
			requireNoError(t, gateways[0].Kill())
		}
		expected = append(expected, fmt.Sprint(number))
		waitForToken(t, driver.Publish("trip/42", 1, false, expected[number]))
	}
	for len(received) < messageCount {
		if payload := receiveNext(t, payloads); !slices.Contains(received, payload) {
			received = append(received, payload)
		}
	}
	checkEqual(t, "first deliveries", fmt.Sprint(received), fmt.Sprint(expected))
}

func TestStockClientsWithTLSAndTokens(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "secrets")
	requireNoError(t, auth.Generate(directory, nil))
	gateway := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 1, Credentials: directory}).FindNode("gateway-0")
	token, err := auth.SignToken(filepath.Join(directory, "issuer", "token-key.pem"), auth.TokenRequest{
		Subject: "ann", ExpiresAt: time.Now().Add(time.Hour), Permissions: auth.Permissions{Publish: []string{"{sub}"}, Subscribe: []string{"{sub}"}},
	})
	requireNoError(t, err)
	caPath, roots := filepath.Join(directory, "client", "ca.pem"), x509.NewCertPool()
	certificate, err := os.ReadFile(caPath)
	requireNoError(t, err)
	roots.AppendCertsFromPEM(certificate)

	payloads := make(chan string, 1)
	browser := connectPaho(t, paho311.NewClientOptions().AddBroker(gateway.WebSocketURL).SetTLSConfig(&tls.Config{RootCAs: roots}).
		SetUsername("token").SetPassword(token))
	waitForToken(t, browser.Subscribe("ann", 1, func(_ paho311.Client, message paho311.Message) { payloads <- string(message.Payload()) }))

	makePublish := func(password string) *exec.Cmd {
		return makeMosquittoCommand(t, "mosquitto_pub", gateway, "--cafile", caPath, "-u", "token", "-P", password, "-t", "ann", "-q", "1", "-m", "hello")
	}
	if output, err := makePublish(token + "x").CombinedOutput(); err == nil || !strings.Contains(string(output), "bad user name or password") {
		t.Errorf("a publish with an invalid token gave %v: %s", err, output)
	}
	runCommand(t, makePublish(token), "")
	checkEqual(t, "payload", receiveNext(t, payloads), "hello")
}
