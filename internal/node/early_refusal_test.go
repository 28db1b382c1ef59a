package node

import (
	"errors"
	"net"
	"os"
	"testing"
	"time"

	"github.com/hivelane/hivelane/internal/dev/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devclustertest"
)

func TestHostThatHasNotJoinedClosesItsClients(t *testing.T) {
	cluster, err := devcluster.Plan(devcluster.Options{Binary: devclustertest.BuildBinary(t), Hosts: 3, Cores: 2})
	requireSuccess(t, err)
	defer cluster.Close()
	host := cluster.Nodes[0]
	requireSuccess(t, host.Start())
	var conn net.Conn
	waitUntil(t, "the port listens", func() bool {
		conn, err = net.Dial("tcp", host.ClientAddress)
		return err == nil
	})
	defer conn.Close()
	requireSuccess(t, conn.SetReadDeadline(time.Now().Add(20*time.Second)))
	if _, err := conn.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the read returned %v, expected the end of the connection", err)
	}
}
