package mqtt_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"github.com/hivelane/hivelane/internal/auth"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/testing/knownbug"
)

// backloggedConn reports the state of a socket with unread bytes.
type backloggedConn struct {
	*memoryConn
	hasPeerClosed, mayHidePeerClose bool
}

func (*backloggedConn) GetRequestAge() time.Duration { return 0 }
func (c *backloggedConn) HasPeerClosed() bool        { return c.hasPeerClosed }
func (c *backloggedConn) MayHidePeerClose() bool     { return c.mayHidePeerClose }

const (
	backlogKeepAlive = 20 * time.Second
	backlogDuration  = time.Minute
)

// measureLongestSilence returns the longest time without a PINGRESP in a backlog of publishes at QoS 0.
func measureLongestSilence(t *testing.T, conn backloggedConn, payloadBytes int) (longest time.Duration) {
	n := newSingleNode(gateway.Config{Verifier: limitingVerifier{auth.Limits{BytesPerSecond: 100}}})
	conn.memoryConn = &memoryConn{node: n}
	conn.handler = n.engine.MQTT.Accept(&conn)
	request := makeConnect("phone", withToken("driver"))
	request.KeepAlive = uint16(backlogKeepAlive / time.Second)
	conn.deliver(t, encodePackets(request))
	publish, startedAt := encodePackets(&packets.Publish{Topic: "trip", Payload: make([]byte, payloadBytes)}), n.clock.Now
	for silentSince := startedAt; n.clock.Now < startedAt+backlogDuration; {
		for conn.written = nil; !conn.isPaused; {
			conn.handler.HandleData(publish)
		}
		if len(conn.written) > 0 {
			checkEqual(t, "the answer is a PINGRESP", bytes.Equal(conn.written, encodePackets(new(packets.Pingresp))), true)
			silentSince = n.clock.Now
		}
		n.run(50 * time.Millisecond)
		longest = max(longest, n.clock.Now-silentSince)
	}
	checkEqual(t, "the connection is closed", conn.isClosed, false)
	return longest
}

func TestThrottledConnectionGetsPingResponses(t *testing.T) {
	for _, payloadBytes := range []int{10, 4000} {
		for mayHidePeerClose, timeout := range map[bool]time.Duration{false: backlogKeepAlive / 2, true: backlogKeepAlive} {
			if silence := measureLongestSilence(t, backloggedConn{mayHidePeerClose: mayHidePeerClose}, payloadBytes); silence >= timeout {
				t.Errorf("silence = %s with payloadBytes=%d and mayHidePeerClose=%t, expected less than %s", silence, payloadBytes, mayHidePeerClose, timeout)
			}
		}
	}
}

func TestClosedConnectionWithABacklogIsNotReset(t *testing.T) {
	checkEqual(t, "a visible close gets a PINGRESP", measureLongestSilence(t, backloggedConn{hasPeerClosed: true}, 10) < backlogDuration, false)
	silence := measureLongestSilence(t, backloggedConn{mayHidePeerClose: true}, 10)
	checkEqual(t, "a hidden close gets an early PINGRESP", silence < backlogKeepAlive*3/4, false)
	knownbug.Expect(t, "PER-2b", silence < backlogDuration, "a hidden close gets a PINGRESP after %s", silence)
}

func TestTokenRefreshDoesNotWaitForTheRate(t *testing.T) {
	c := newCluster(t, 1, gateway.Config{Verifier: limitingVerifier{auth.Limits{BytesPerSecond: 100}}})
	phone := c.connect(0, "phone", withToken("driver"))
	phone.publish("photo", string(make([]byte, 10_000)))
	phone.publish("$hivelane/token", "driver")
	phone.publish("$hivelane/retry", "1")
	phone.send(&packets.Publish{Topic: "photo", QoS: 1, PacketID: 9})
	c.run(time.Minute)
	checkEqual(t, "answers to a publish above the rate", len(phone.received), 0)
}
