package servers

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/user"

	"github.com/hivelane/hivelane/bench/internal/workload"
)

// startMosquitto starts one server, because Mosquitto has no clustering. It uses one core.
func (c *Cluster) startMosquitto(ctx context.Context, plan *workload.Plan, options Options) error {
	n, err := c.newSingleNode("mosquitto", plan, options)
	if err != nil {
		return err
	}
	// Started as root, Mosquitto would change to a user that cannot read the key, and outlive this process.
	currentUser, err := user.Current()
	if err != nil {
		return err
	}
	hostName, port, _ := net.SplitHostPort(n.ClientAddress) // reserveAddress wrote it.
	config := fmt.Sprintf("user %s\nallow_anonymous true\npersistence false\nconnection_messages false\nset_tcp_nodelay true\n"+
		"max_inflight_messages 0\nmax_queued_messages 0\nlistener %s %s\n", currentUser.Username, port, hostName)
	if c.credentials != "" {
		certificatePath, keyPath := c.getServerKeyPair()
		config += fmt.Sprintf("certfile %s\nkeyfile %s\n", certificatePath, keyPath)
	}
	path := n.DataDirectory + ".conf"
	if err := os.WriteFile(path, []byte(config), 0o600); err != nil {
		return err
	}
	n.Command = append([]string{"mosquitto", "-c", path}, options.Arguments...)
	return c.startListener(ctx, n)
}
