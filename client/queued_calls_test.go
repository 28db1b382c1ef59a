package client_test

import (
	"sync"
	"testing"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/testing/devcluster"
	"github.com/hivelane/hivelane/internal/testing/devcluster/devclustertest"
)

func startCityWithBacklog(t *testing.T, roundCount int) *city {
	c := newCity(t, devclustertest.Start(t, devcluster.Options{Combined: 1, Replicas: 1, Shards: 8}))
	c.publishRounds(roundCount)
	check(t, c.conn.Flush(t.Context()))
	return c
}

func TestSaveDoesNotWaitForTheBacklogOfAHandler(t *testing.T) {
	t.Parallel()
	const roundCount = 100
	c := startCityWithBacklog(t, roundCount)
	saved := make(chan struct{})
	subscription := mustSubscribe(t, c.conn, cityFilter, client.WithCheckpoint("slow"), client.WithReceiveBuffer(64<<10),
		client.WithHandler(func(message client.Message, err error) {
			select {
			case <-time.After(2 * time.Millisecond):
			case <-saved:
			}
			c.handleMessage(message, err)
		}))
	c.waitUntilReceived(1000)
	check(t, subscription.SaveCheckpoint(t.Context()))
	if count := c.countReceived(); count > roundCount*driverCount/2 {
		t.Errorf("the save has returned after %d messages, expected at most half of the backlog", count)
	}
	close(saved)
	c.waitUntilComplete()
}

func TestSaveAfterCloseCoversTheRunningCall(t *testing.T) {
	t.Parallel()
	c := startCityWithBacklog(t, 1)
	started := make(chan struct{})
	delayFirstCall := sync.OnceFunc(func() {
		close(started)
		time.Sleep(300 * time.Millisecond)
	})
	subscription := mustSubscribe(t, c.conn, cityFilter, client.WithCheckpoint("exit"), client.WithHandler(func(message client.Message, err error) {
		delayFirstCall()
		c.handleMessage(message, err)
	}))
	<-started
	subscription.Close()
	check(t, subscription.SaveCheckpoint(t.Context()))
	mustSubscribe(t, c.conn, cityFilter, client.WithCheckpoint("exit"), client.WithHandler(c.handleMessage))
	c.publishRounds(1)
	c.waitUntilComplete()
}
