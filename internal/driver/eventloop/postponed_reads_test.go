package eventloop

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hivelane/hivelane/internal/driver/stream"
)

// inputCounter counts the bytes of a connection.
type inputCounter struct {
	stream.Handler
	byteCount int
}

func (h *inputCounter) HandleData(data []byte) int {
	h.byteCount += len(data)
	return len(data)
}

func TestReadIsPostponedOnlyDuringAFanOut(t *testing.T) {
	type fixture struct {
		*conn
		isFanningOut bool
	}
	for name, test := range map[string]struct {
		before, after func(f *fixture)
		isRead        bool
	}{
		"fan-out":           {},
		"publisher":         {before: func(f *fixture) { f.SetInputPostponable(false) }, isRead: true},
		"frequent input":    {before: func(f *fixture) { f.inputMillis = 59_900 }, isRead: true},
		"fan-out has ended": {after: func(f *fixture) { f.isFanningOut = false }, isRead: true},
		"deadline":          {after: func(f *fixture) { f.loop.clock.Now += maxReadPostponement }, isRead: true},
		"takeover":          {after: func(f *fixture) { f.SetInputPostponable(false) }, isRead: true},
		"further input":     {after: func(f *fixture) { f.handleEvents(eventReadable) }, isRead: true},
		"close":             {before: func(f *fixture) { f.hungUp = true }, isRead: true},
	} {
		t.Run(name, func(t *testing.T) {
			loop, err := NewLoop(Config{})
			requireNoError(t, err)
			defer loop.Close()
			sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
			requireNoError(t, err)
			defer closeSocket(sockets[0])
			defer closeSocket(sockets[1])
			requireNoError(t, unix.SetNonblock(sockets[0], true))
			input := new(inputCounter)
			f := &fixture{conn: &conn{loop: loop, descriptor: sockets[0], handler: input}, isFanningOut: true}
			f.flow.RecordClientRead(true)
			f.SetInputPostponable(true)
			loop.clock.Now = time.Minute
			loop.Schedule(&stream.Job{Class: stream.FanOut, RunStep: func() bool { return f.isFanningOut }})

			if test.before != nil {
				test.before(f)
			}
			_, err = unix.Write(sockets[1], []byte{0})
			requireNoError(t, err)
			f.handleEvents(eventReadable)
			if test.after != nil {
				test.after(f)
			}
			loop.runSchedulerRound()
			loop.readConnections()
			if isRead := input.byteCount > 0; isRead != test.isRead || (!isRead && !loop.reader.hasWork()) {
				t.Errorf("isRead = %t with hasWork=%t, expected %t", isRead, loop.reader.hasWork(), test.isRead)
			}
		})
	}
}
