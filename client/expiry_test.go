package client

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/hivelane/hivelane/internal/base/clustertime"
	"github.com/hivelane/hivelane/internal/wire"
)

func TestRemainingLifetimeOfASavedMessageUsesTheCorrectionOfALatePong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		headers := wire.Headers(nil).Add(wire.MessageExpiryHeader, "15").AddExpiryStart(clustertime.Time{Epoch: 1})
		message, conn := Message{Timestamp: time.Now(), Headers: Headers{encoded: headers}}, new(Conn)
		reading := clustertime.Time{Epoch: time.Now().Add(time.Hour).UnixMicro()}
		conn.clusterClock.addReading(reading)
		time.Sleep(5 * time.Second)
		reading.Correction = -time.Hour
		conn.clusterClock.addReading(reading)
		if remaining, _ := conn.GetRemainingLifetime(message); remaining.Round(time.Second) != 10*time.Second {
			t.Errorf("GetRemainingLifetime = %s, expected 10s", remaining)
		}
	})
}

func TestRemainingLifetimeIgnoresTheWallClockAndALatePong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start, conn := clustertime.Time{Epoch: 1, Elapsed: time.Hour}, new(Conn)
		headers := wire.Headers(nil).Add(wire.MessageExpiryHeader, "15").AddExpiryStart(start)
		message := Message{Timestamp: time.Now().Add(-time.Hour), Headers: Headers{encoded: headers}}
		conn.clusterClock.addReading(start.Add(time.Second))
		time.Sleep(4 * time.Second)
		conn.clusterClock.addReading(start.Add(2 * time.Second))
		remaining, hasExpiry := conn.GetRemainingLifetime(message)
		if !hasExpiry || remaining.Round(time.Second) != 10*time.Second {
			t.Errorf("GetRemainingLifetime = %s, %t, expected 10s", remaining, hasExpiry)
		}
		if _, hasExpiry := conn.GetRemainingLifetime(Message{}); hasExpiry {
			t.Error("a message without headers has an expiry")
		}
	})
}
