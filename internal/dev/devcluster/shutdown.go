package devcluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

// exitTimeout follows a successful shutdown.
const exitTimeout = 10 * time.Second

// ExpectExits keeps Options.OnUnexpectedExit from being called for the running processes.
func (c *Cluster) ExpectExits() {
	for _, n := range c.Nodes {
		if n.IsRunning() {
			n.process.Load().isExitExpected.Store(true)
		}
	}
}

// ShutDown does what `hivelane shutdown` does, and waits until every running node has exited with 0.
func (c *Cluster) ShutDown(ctx context.Context) error {
	running := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return !n.IsRunning() })
	// A paused node neither answers nor exits.
	index := slices.IndexFunc(running, func(n *Node) bool {
		_, err := n.FetchAdminPath(ctx, "/healthz")
		return err == nil
	})
	if index < 0 {
		return errors.New("no node answers")
	}
	c.ExpectExits()
	// The nodes stop in any case, so a refusal for their memory would lose the messages.
	request := strings.NewReader(`{"force":true}`)
	if _, err := running[index].callAdmin(ctx, http.MethodPost, "/v1/shutdown", request); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, exitTimeout)
	defer cancel()
	var errs []error
	for _, n := range running {
		p := n.process.Load()
		select {
		case <-p.exited:
			if p.exitError != nil {
				errs = append(errs, fmt.Errorf("node %s: %w", n.Name, p.exitError))
			}
		case <-ctx.Done():
			return fmt.Errorf("node %s has not exited: %w", n.Name, ctx.Err())
		}
	}
	return errors.Join(errs...)
}
