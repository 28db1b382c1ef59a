package eventloop

import (
	"testing"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

func TestPeersAndServicesHaveHigherDescriptorsThanLaterPhones(t *testing.T) {
	runWithEachIOModel(t, func(t *testing.T, config Config) {
		loop, descriptors := startLoop(t, config), make(chan int, 1)
		accept := func(c stream.Conn) stream.Handler {
			descriptors <- c.(*conn).descriptor
			return acceptEcho(c)
		}
		port := startPeerPort(t, nil)
		port.ServeLinks(startLoop(t, config), acceptEcho)
		callOnLoop(t, loop, func() { loop.DialPeer(port.GetAddress(), accept, func(err error) { t.Error(err) }) })
		peerDescriptor := receiveValue(t, descriptors)

		service := dialTCP(t, serveClients(t, loop, ListenerConfig{IsForServices: true}, accept))
		serviceDescriptor := receiveValue(t, descriptors)
		sendBytes(t, service, "ping")
		expectBytes(t, service, "ping")

		phoneAddress := serveClients(t, loop, ListenerConfig{}, accept)
		for range 10 {
			dialTCP(t, phoneAddress)
			if descriptor := receiveValue(t, descriptors); descriptor > min(peerDescriptor, serviceDescriptor) {
				t.Fatalf("a phone has descriptor %d, expected less than the peer's %d and the service's %d",
					descriptor, peerDescriptor, serviceDescriptor)
			}
		}
	})
}

func TestFullHighRangeLeavesALowDescriptor(t *testing.T) {
	original := openSpareDescriptor()
	defer closeSocket(original)
	first, end := getHighDescriptorRange()
	for range end - first + 1 {
		duplicate, err := duplicateToHighRange(original)
		requireNoError(t, err)
		defer closeSocket(duplicate)
		if duplicate < first {
			return
		}
	}
	t.Errorf("all of %d duplicates are at least %d, expected a lower one", end-first+1, first)
}
