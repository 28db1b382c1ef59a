package generator

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/hivelane/hivelane/bench/internal/audit"
	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/target"
	"github.com/hivelane/hivelane/bench/internal/workload"
)

// phone is the target.PhoneObserver of one real phone. The generator's mutex guards it.
type phone struct {
	generator *Generator
	// connection is nil for the phone of a publisher.
	connection  *subscriberConnection
	willLog     audit.WillLog
	isConnected bool
	// returnTime is the scheduled end of an offline time until the phone has connected again, and otherwise Never.
	returnTime time.Duration
}

// addPhone makes d's client a real phone if the workload has those, and otherwise returns nil.
func (g *Generator) addPhone(d *dialer, connection *subscriberConnection) *phone {
	settings := g.plan.RealPhones
	if settings == nil || !d.isPhone {
		return nil
	}
	p, index := &phone{generator: g, connection: connection, returnTime: workload.Never}, len(g.phones)
	g.phones = append(g.phones, p)
	d.realPhone = &target.RealPhone{
		ID:                   fmt.Sprintf("phone-%s-%d-%d", g.plan.RunID, g.config.ProcessIndex, index),
		SessionExpirySeconds: uint32(settings.SessionExpirySeconds), WillDelaySeconds: uint32(settings.WillDelaySeconds),
		ReconnectDelay: workload.ConvertSeconds(settings.ReconnectDelaySeconds),
		WillTopic:      g.formatWillPrefix() + strconv.Itoa(index), Observer: p,
	}
	return p
}

func (g *Generator) formatWillPrefix() string {
	return fmt.Sprintf("will/%s/%d/", g.plan.RunID, g.config.ProcessIndex)
}

// isOffline reports whether the workload keeps the phone offline. A nil phone is not.
func (p *phone) isOffline() bool {
	return p != nil && p.returnTime != workload.Never
}

// goOffline keeps the attachments, since the session keeps their subscriptions.
func (p *phone) goOffline(returnTime time.Duration) {
	g := p.generator
	p.returnTime = returnTime
	for _, s := range p.connection.subscribers {
		s.recordOffline()
	}
	client := p.connection.session.client.(target.PhoneConnection)
	g.goroutines.Go(func() { client.Suspend(g.getOrigin() + returnTime) })
}

// recordEvent runs record under the generator's mutex, unless the recording has ended.
func (g *Generator) recordEvent(record func(now time.Duration)) {
	now := g.readTime()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if !g.isFinished {
		record(now)
	}
}

// recordWillEvent is recordEvent with the host's clock. A WillLog begins in the setup, before the origin is known.
func (g *Generator) recordWillEvent(record func(now time.Duration)) {
	now := host.ReadClock()
	g.recordEvent(func(time.Duration) { record(now) })
}

// HandleAttempt implements target.PhoneObserver.
func (p *phone) HandleAttempt() (willPayload string) {
	p.generator.recordWillEvent(func(now time.Duration) { willPayload = strconv.Itoa(p.willLog.AppendAttempt(now)) })
	return willPayload
}

// HandleConnect implements target.PhoneObserver.
func (p *phone) HandleConnect() {
	g := p.generator
	g.recordWillEvent(func(clockTime time.Duration) {
		p.willLog.AppendConnect(clockTime)
		p.isConnected = true
		if now := clockTime - g.getOrigin(); now >= p.returnTime {
			p.resumeSubscribers(now)
		}
	})
}

func (p *phone) resumeSubscribers(now time.Duration) {
	g, scheduled := p.generator, p.returnTime
	p.returnTime = workload.Never
	for _, s := range p.connection.subscribers {
		s.scheduleResume(scheduled)
		if s.attachment == nil {
			s.attach(nil)
		} else if s.subscription != nil {
			s.subscription.confirmTime = now
			if g.plan.IsMeasured(now) {
				g.statistics.SubscribeCount++
			}
		}
	}
}

// HandleDisconnect implements target.PhoneObserver.
func (p *phone) HandleDisconnect(uncertainty time.Duration) {
	g := p.generator
	g.recordWillEvent(func(now time.Duration) {
		p.willLog.AppendDisconnect(now, uncertainty)
		p.isConnected = false
		if uncertainty > 0 {
			g.statistics.Phones.BrokenConnectionCount++
		}
	})
}

// HandleLostSession implements target.PhoneObserver.
func (p *phone) HandleLostSession() {
	p.generator.recordEvent(func(time.Duration) { p.generator.statistics.Phones.LostSessionCount++ })
}

// HandleStrayMessage implements target.PhoneObserver.
func (p *phone) HandleStrayMessage() {
	p.generator.recordEvent(func(time.Duration) { p.generator.statistics.Phones.StrayMessageCount++ })
}

// willReader receives the wills of this process's phones. So the process can audit them alone, by one clock.
type willReader struct {
	*Generator
}

func (g *Generator) addWillReader() {
	d := g.newDialer(g.config.Addresses.Subscribe, share{stride: 1}, g.config.ProcessIndex, false)
	g.addServiceConnection(d, g.recordError, func(ctx context.Context, connection target.ServiceConnection) error {
		return connection.ReadFilter(ctx, g.formatWillPrefix()+"+", willReader{g})
	})
}

// HandleTopicMessage implements target.TopicHandler.
func (r willReader) HandleTopicMessage(topic string, _ target.Position, payload []byte) {
	index, indexErr := strconv.ParseUint(strings.TrimPrefix(topic, r.formatWillPrefix()), 10, 31)
	attempt, attemptErr := strconv.Atoi(string(payload))
	r.recordWillEvent(func(now time.Duration) {
		if indexErr != nil || attemptErr != nil || int(index) >= len(r.phones) {
			r.statistics.Phones.Wills.Merge(audit.WillResult{ReceivedCount: 1, FalseCount: 1})
			return
		}
		r.phones[index].willLog.AppendWill(now, attempt)
	})
}

// HandleTopicGap implements target.TopicHandler.
func (r willReader) HandleTopicGap(bool) {
	r.HandleFailure(errors.New("a gap notice arrived"))
}

// HandleFailure implements target.TopicHandler.
func (r willReader) HandleFailure(err error) {
	r.recordError(fmt.Errorf("read the wills: %w", err))
	r.recordEvent(func(time.Duration) { r.statistics.Phones.WillReaderFailureCount++ })
}

// checkWills requires the generator's mutex.
func (g *Generator) checkWills() (result audit.WillResult) {
	now := host.ReadClock()
	for _, p := range g.phones {
		result.Merge(p.willLog.Check(g.plan, g.getOrigin(), now, g.longestLatency))
	}
	return result
}

// countDisconnectedPhones requires the generator's mutex.
func (g *Generator) countDisconnectedPhones() (phoneCount int64) {
	for _, p := range g.phones {
		if !p.isConnected {
			phoneCount++
		}
	}
	return phoneCount
}
