package supervisor

import (
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"

	"github.com/hivelane/hivelane/internal/driver/eventloop"
)

// predecessorExitTimeout lets the children of a supervisor that was killed just before this one started finish exiting.
const predecessorExitTimeout = 2 * time.Second

// port is a listener that the supervisor keeps open for its children, so that it outlasts their restarts.
type port struct {
	// address is the configured host with the bound port, or "" if the port is off.
	address string
	file    *os.File
}

// ports are the listeners of a host.
type ports struct {
	client, mqtt, webSocket, admin port
	// nodeAdmins has a loopback port per node, through which the admin process reaches it.
	nodeAdmins []port
	reusePort  bool
}

func (p *ports) bind(config *Config) error {
	p.client.address, p.mqtt.address, p.webSocket.address = config.Node.ClientListen, config.Node.MQTTListen, config.Node.WebSocketListen
	p.admin.address, p.reusePort = config.Node.AdminListen, config.Node.ReusePort
	deadline := time.Now().Add(predecessorExitTimeout)
	errs := []error{p.bindClientPorts(deadline), p.admin.bind("--admin-listen", false, deadline)}
	p.nodeAdmins = make([]port, len(config.Nodes))
	for index := range p.nodeAdmins {
		if p.admin.address != "" {
			p.nodeAdmins[index].address = "127.0.0.1:0"
			errs = append(errs, p.nodeAdmins[index].bind("the private admin port of node "+config.Nodes[index].Name, false, deadline))
		}
	}
	return errors.Join(errs...)
}

// bindClientPorts binds those that are closed. It waits until deadline for a port that is in use.
func (p *ports) bindClientPorts(deadline time.Time) error {
	return errors.Join(
		p.client.bind("--client-listen", p.reusePort, deadline),
		p.mqtt.bind("--mqtt-listen", p.reusePort, deadline),
		p.webSocket.bind("--websocket-listen", p.reusePort, deadline),
	)
}

// listClientPorts has 0 for a port that is off.
func (p *ports) listClientPorts() (numbers []int) {
	for _, address := range []string{p.client.address, p.mqtt.address, p.webSocket.address} {
		_, number := splitAddress(address)
		numbers = append(numbers, number)
	}
	return numbers
}

// closeClientPorts makes the ports refuse connections once the nodes have closed them too.
func (p *ports) closeClientPorts() {
	p.client.close()
	p.mqtt.close()
	p.webSocket.close()
}

func (p *ports) close() {
	p.closeClientPorts()
	p.admin.close()
	for index := range p.nodeAdmins {
		p.nodeAdmins[index].close()
	}
}

func (p *port) bind(description string, reusePort bool, deadline time.Time) error {
	if p.address == "" || p.file != nil {
		return nil
	}
	file, boundAddress, err := eventloop.BindSharedListener(p.address, reusePort)
	for errors.Is(err, syscall.EADDRINUSE) && time.Now().Before(deadline) {
		time.Sleep(tickInterval)
		file, boundAddress, err = eventloop.BindSharedListener(p.address, reusePort)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", description, err)
	}
	host, _, _ := net.SplitHostPort(p.address)
	_, boundPort, _ := net.SplitHostPort(boundAddress)
	p.file, p.address = file, net.JoinHostPort(host, boundPort)
	return nil
}

func (p *port) close() {
	if p.file != nil {
		p.file.Close()
		p.file = nil
	}
}
