package catalog

import (
	"errors"
	"net"
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hivelane/hivelane/internal/catalog/control"
)

// slowWriter waits for half of control.SilenceTimeout before each byte.
type slowWriter struct{ conn net.Conn }

func (w slowWriter) Write(data []byte) (int, error) {
	for index := range data {
		time.Sleep(control.SilenceTimeout / 2)
		if _, err := w.conn.Write(data[index : index+1]); err != nil {
			return index, err
		}
	}
	return len(data), nil
}

func TestSessionTimesOutOnASilenceAndNotOnASlowMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		leaderConn, brokerConn := net.Pipe()
		leader, broker := newMessageStream(leaderConn, true), newMessageStream(brokerConn, true)
		leader.writer.Reset(slowWriter{leaderConn})
		expected := strings.Repeat("table", 4)
		go func() {
			if err := leader.send(expected); err != nil {
				t.Errorf("send: %v", err)
			}
		}()
		var message string
		if err := broker.receive(&message); err != nil || message != expected {
			t.Errorf("received %q with error %v, expected %q", message, err, expected)
		}
		if err := broker.receive(&message); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a silence gave error %v, expected a timeout", err)
		}
	})
}
