package mqtt_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	sdk "github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

// debianPython is the interpreter for which Debian installs python3-paho-mqtt.
const debianPython = "/usr/bin/python3"

// outageDuration lets the gateway close its clients, and then fail a reconnect of each.
const outageDuration = 5 * time.Second

// stockLibrary is a client library in one MQTT version, "3.1.1" or "5".
type stockLibrary struct{ name, version string }

func (l stockLibrary) String() string { return l.name + "-" + l.version }

// listStockLibraries skips the test if a library is missing, unless it runs in CI.
func listStockLibraries(t *testing.T) (libraries []stockLibrary) {
	for _, probe := range [][]string{{"sh", "-c", "command -v mosquitto_sub"}, {debianPython, "-c", "import paho.mqtt"}, {"node", "-e", "import('mqtt')"}} {
		if output, err := exec.Command(probe[0], probe[1:]...).CombinedOutput(); err != nil && os.Getenv("CI") == "" {
			t.Skipf("%q: %v: %s", probe, err, output)
		}
	}
	for _, name := range []string{"mosquitto", "paho", "mqttjs"} {
		libraries = append(libraries, stockLibrary{name, "3.1.1"}, stockLibrary{name, "5"})
	}
	return libraries
}

// formatCommand returns a program with the usage of testdata/paho_client.py. The libraries that can use
// WebSocket do so in MQTT 5.
func (l stockLibrary) formatCommand(gateway *devcluster.Node, role, topic string, qos int) []string {
	clientID, qosText := fmt.Sprint(l, "-", role, "-", topic, "-", qos), strconv.Itoa(qos)
	url := map[string]string{"3.1.1": "mqtt://" + gateway.MQTTAddress, "5": gateway.WebSocketURL}[l.version]
	switch l.name {
	case "paho":
		return []string{debianPython, "testdata/paho_client.py", url, l.version, clientID, qosText, topic, role}
	case "mqttjs":
		return []string{"node", "testdata/mqttjs_client.js", url, l.version, clientID, qosText, topic, role}
	}
	host, port, _ := net.SplitHostPort(gateway.MQTTAddress)
	command := map[string][]string{"subscribe": {"mosquitto_sub", "-c"}, "publish": {"mosquitto_pub", "-l"}}[role]
	return append(command, "-h", host, "-p", port, "-V", strings.ReplaceAll(l.version, ".", ""), "-i", clientID, "-q", qosText, "-t", topic)
}

// stockProcess is a running client.
type stockProcess struct {
	name    string
	input   io.WriteCloser
	exited  chan struct{}
	exitErr error
	// errorOutput may be read once exited is closed.
	errorOutput strings.Builder
	// mutex guards lines, the output so far.
	mutex sync.Mutex
	lines []string
}

func startStockProcess(t *testing.T, arguments []string) *stockProcess {
	command := exec.CommandContext(t.Context(), arguments[0], arguments[1:]...)
	p := &stockProcess{name: strings.Join(arguments, " "), exited: make(chan struct{})}
	output, err := command.StdoutPipe()
	requireNoError(t, err)
	p.input, err = command.StdinPipe()
	requireNoError(t, err)
	command.Stderr = io.MultiWriter(t.Output(), &p.errorOutput)
	requireNoError(t, command.Start())
	go func() {
		defer close(p.exited)
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			p.mutex.Lock()
			p.lines = append(p.lines, scanner.Text())
			p.mutex.Unlock()
		}
		p.exitErr = command.Wait()
	}()
	t.Cleanup(func() { <-p.exited })
	return p
}

// waitForLine returns the output up to the line expected.
func (p *stockProcess) waitForLine(t *testing.T, expected string) []string {
	t.Helper()
	for timeout := time.After(realTimeout); ; {
		p.mutex.Lock()
		lines := slices.Clone(p.lines)
		p.mutex.Unlock()
		if index := slices.Index(lines, expected); index >= 0 {
			return lines[:index+1]
		}
		select {
		case <-p.exited:
			t.Fatalf("%s exited with %v before it printed %q", p.name, p.exitErr, expected)
		case <-timeout:
			t.Fatalf("%s did not print %q within %s, but %q", p.name, expected, realTimeout, lines)
		case <-time.After(10 * time.Millisecond):
		}
	}
}

func connectService(t *testing.T, gateway *devcluster.Node) *sdk.Conn {
	service, err := sdk.Connect(t.Context(), []string{gateway.ClientAddress})
	requireNoError(t, err)
	t.Cleanup(func() { _ = service.Close() })
	return service
}

// startSubscriber returns once the client has received the topic's retained message "0".
func startSubscriber(t *testing.T, service *sdk.Conn, library stockLibrary, gateway *devcluster.Node, filter string, qos int) *stockProcess {
	_, err := service.Publish(t.Context(), strings.TrimSuffix(filter, "/#"), []byte("0"), sdk.WithRetain())
	requireNoError(t, err)
	subscriber := startStockProcess(t, library.formatCommand(gateway, "subscribe", filter, qos))
	subscriber.waitForLine(t, "0")
	return subscriber
}

func parseNumbers(t *testing.T, lines []string) (numbers []int) {
	for _, line := range lines {
		number, err := strconv.Atoi(line)
		requireNoError(t, err)
		numbers = append(numbers, number)
	}
	return numbers
}

func TestStockClientsOutlastAnOutageAndADrain(t *testing.T) {
	t.Parallel()
	libraries := listStockLibraries(t)
	cluster := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 1})
	gateway, brokers := cluster.FindNode("gateway-0"), cluster.FindNodes("broker")
	service := connectService(t, gateway)
	var publishers, subscribers []*stockProcess
	for _, library := range libraries {
		subscribers = append(subscribers, startSubscriber(t, service, library, gateway, library.String(), 1))
		publishers = append(publishers, startStockProcess(t, library.formatCommand(gateway, "publish", library.String(), 1)))
	}
	// Each step publishes one message with every library.
	publishNumber := func(number int) {
		for _, publisher := range publishers {
			_, err := fmt.Fprintln(publisher.input, number)
			requireNoError(t, err)
		}
	}
	expectNumber := func(number int) {
		for _, subscriber := range subscribers {
			countFirstDeliveries(t, parseNumbers(t, subscriber.waitForLine(t, strconv.Itoa(number))))
		}
	}
	publishNumber(1)
	expectNumber(1)

	requireNoError(t, brokers[0].Pause())
	requireNoError(t, brokers[1].Pause())
	publishNumber(2)
	time.Sleep(outageDuration)
	requireNoError(t, brokers[0].Resume())
	requireNoError(t, brokers[1].Resume())
	expectNumber(2)

	requireNoError(t, gateway.Terminate(t.Context()))
	requireNoError(t, gateway.Start())
	publishNumber(3)
	expectNumber(3)
}

func TestStockClientsReceiveQoS2OnceThroughAGatewaysDeath(t *testing.T) {
	t.Parallel()
	const messageCount = 300
	libraries := listStockLibraries(t)
	gateways := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 2}).FindNodes("ingress")
	service := connectService(t, gateways[1])
	var subscribers []*stockProcess
	for _, library := range libraries {
		filter := map[string]string{"3.1.1": "trip/#", "5": "trip"}[library.version]
		subscribers = append(subscribers, startSubscriber(t, service, library, gateways[0], filter, 2))
	}
	expected := []string{"0"}
	for number := 1; number <= messageCount; number++ {
		if number == messageCount/2 {
			requireNoError(t, gateways[0].Kill())
			requireNoError(t, gateways[0].Start())
		}
		expected = append(expected, strconv.Itoa(number))
		_, err := service.Publish(t.Context(), "trip", []byte(expected[number]))
		requireNoError(t, err)
	}
	for index, subscriber := range subscribers {
		// A client that subscribes again after its reconnect gets the retained message again.
		lines := slices.DeleteFunc(subscriber.waitForLine(t, expected[messageCount]), func(line string) bool { return line == "0" })
		if libraries[index].name == "mosquitto" {
			// libmosquitto stores a repeated PUBLISH twice, and delivers the copy directly after the original.
			lines = slices.Compact(lines)
		}
		checkEqual(t, "output of "+subscriber.name, fmt.Sprint(lines), fmt.Sprint(expected[1:]))
	}
}

func TestStockClientsWillPrecedesTheTakeover(t *testing.T) {
	t.Parallel()
	library := listStockLibraries(t)[1]
	gateways := devclustertest.Start(t, devcluster.Options{Brokers: 3, Gateways: 2}).FindNodes("ingress")
	monitor := startSubscriber(t, connectService(t, gateways[1]), library, gateways[1], "status", 1)
	// In MQTT 5, mosquitto_sub does not reconnect after a takeover.
	phone := makeMosquittoCommand(t, "mosquitto_sub", gateways[0], "-V", "5", "-i", "phone", "-t", "status", "--will-topic", "status", "--will-payload", "offline")
	startStockProcess(t, phone.Args).waitForLine(t, "0")
	runCommand(t, makeMosquittoCommand(t, "mosquitto_pub", gateways[1], "-i", "phone", "-t", "status", "-q", "1", "-m", "online"), "")
	checkEqual(t, "messages", fmt.Sprint(monitor.waitForLine(t, "online")), "[0 offline online]")
}
