package generator

import (
	"context"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hivelane/hivelane/bench/internal/audit"
	"github.com/hivelane/hivelane/bench/internal/host"
	"github.com/hivelane/hivelane/bench/internal/report"
	"github.com/hivelane/hivelane/bench/internal/target"
	"github.com/hivelane/hivelane/internal/wire/filter"
)

// fakeService adds wills, filters and consumer groups to a fakeBroker. A suspended phone still gets its messages.
type fakeService struct {
	*fakeBroker
	// willDelays are the times after a phone's close at which its will is published, even if it has returned.
	willDelays []time.Duration
	// selectMembers returns the indexes of the members of its group that get a message.
	selectMembers func(sequence int) []int

	serviceMutex sync.Mutex
	handlers     map[string][]target.TopicHandler // by filter
}

type fakeServiceConnection struct {
	*fakeConnection
	service     *fakeService
	phone       *target.RealPhone
	willPayload string
}

func (s *fakeService) Connect(ctx context.Context, options target.ConnectOptions) (target.Connection, error) {
	connection, err := s.fakeBroker.Connect(ctx, options)
	c := &fakeServiceConnection{fakeConnection: connection.(*fakeConnection), service: s, phone: options.RealPhone}
	if c.phone != nil {
		c.reconnect()
	}
	return c, err
}

func (s *fakeService) listHandlers(topic string) (handlers []target.TopicHandler) {
	s.serviceMutex.Lock()
	defer s.serviceMutex.Unlock()
	for pattern, matching := range s.handlers {
		if filter.Match([]byte(pattern), []byte(topic)) {
			handlers = append(handlers, matching...)
		}
	}
	return handlers
}

func (c *fakeServiceConnection) reconnect() {
	c.willPayload = c.phone.Observer.HandleAttempt()
	c.phone.Observer.HandleConnect()
}

func (c *fakeServiceConnection) Suspend(returnTime time.Duration) {
	payload := []byte(c.willPayload)
	c.phone.Observer.HandleDisconnect(0)
	for _, delay := range c.service.willDelays {
		time.AfterFunc(delay, func() {
			c.service.listHandlers(c.phone.WillTopic)[0].HandleTopicMessage(c.phone.WillTopic, target.Position{}, payload)
		})
	}
	time.AfterFunc(returnTime-host.ReadClock(), c.reconnect)
}

func (c *fakeServiceConnection) SubscribeToFilter(
	ctx context.Context, _, topic string, handler target.Handler,
) (target.Subscription, error) {
	subscription, err := c.Subscribe(ctx, topic, nil, handler)
	return target.Subscription{Close: subscription.Close}, err
}

func (c *fakeServiceConnection) ReadFilter(_ context.Context, pattern string, handler target.TopicHandler) error {
	c.service.serviceMutex.Lock()
	defer c.service.serviceMutex.Unlock()
	c.service.handlers[pattern] = append(c.service.handlers[pattern], handler)
	return nil
}

func (c *fakeServiceConnection) JoinGroup(ctx context.Context, pattern, _ string, handler target.TopicHandler) error {
	return c.ReadFilter(ctx, pattern, handler)
}

func (c *fakeServiceConnection) Publish(ctx context.Context, topic string, payload []byte, done target.Completion) {
	c.fakeConnection.Publish(ctx, topic, payload, done)
	c.mutex.Lock()
	sequence := len(c.messages[topic])
	c.mutex.Unlock()
	if members := c.service.listHandlers(topic); members != nil {
		for _, index := range c.service.selectMembers(sequence) {
			members[index].HandleTopicMessage(topic, newFakePosition(sequence), payload)
		}
	}
}

func newFakeService() *fakeService {
	return &fakeService{fakeBroker: newFakeBroker(), handlers: map[string][]target.TopicHandler{}}
}

const realPhones = "[real_phones]\nsession_expiry_s = 600\nwill_delay_s = 1\n"

func TestFaultyWillsAreDetected(t *testing.T) {
	// All three phones go offline at once, and return at the end.
	const text = "warmup_s = 0\nduration_s = 4.5\n[[topic_class]]\nname = 'c'\nconnection_count = 1\n" + testGroup +
		"reconnect_rate_per_s = 100\noffline_s = 60\n" + realPhones
	const second = time.Second
	for name, test := range map[string]struct {
		delays   []time.Duration
		expected audit.WillResult
	}{
		"correct": {[]time.Duration{second}, audit.WillResult{ReceivedCount: 3}},
		"none":    {nil, audit.WillResult{MissingCount: 3}},
		"early":   {[]time.Duration{0}, audit.WillResult{ReceivedCount: 3, FalseCount: 3, MissingCount: 3}},
		"twice":   {[]time.Duration{second, second}, audit.WillResult{ReceivedCount: 6, DuplicateCount: 3}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			service := newFakeService()
			service.willDelays, test.expected.RequiredCount = test.delays, 3
			statistics, _, isCaughtUp := runOnClient(t, text, 2, service, service.fakeBroker)
			if statistics.Phones != (report.Phones{Wills: test.expected}) || isCaughtUp != (test.expected.MissingCount == 0) {
				t.Errorf("phones = %+v, isCaughtUp = %t; expected %+v", statistics.Phones, isCaughtUp, test.expected)
			}
		})
	}
}

func TestEachPhoneHasItsOwnWildcard(t *testing.T) {
	t.Parallel()
	const text = testClass + testGroup + realPhones + `[[topic_class]]
name = 'inbox'
scale_dimension = 'phones'
connection_count = 1
publish_rate_per_s = 10
arrival = 'periodic'
[[subscriber_group]]
name = 'inboxes'
topic_class = 'inbox'
phones_of = ['g']
filter_pattern = 'inbox/{index}/#'`
	service := newFakeService()
	service.alter = func(sequence int, payload []byte) []byte {
		if header, _ := decodePayload(payload); header.class == 1 && sequence == 1 {
			return nil
		}
		return payload
	}
	_, result, _ := runOnClient(t, text, 3, service, service.fakeBroker)
	// The connections are 10 and 1 of the publishers, 30 phones, and a reader of wills in each process.
	inboxes := result.Groups[1]
	if service.connectCount != 44 || inboxes.DeliveredCount != 120 || inboxes.LostCount != 30 {
		t.Errorf("%d connections, inboxes = %+v; expected 44, and 30 of 150 messages lost", service.connectCount, inboxes)
	}
	for topic, subscriptions := range service.subscriptions {
		if strings.HasPrefix(topic, "inbox/") && len(subscriptions) != 1 {
			t.Errorf("topic %q has %d subscriptions, expected 1", topic, len(subscriptions))
		}
	}
}

func TestFaultyConsumerGroupIsDetected(t *testing.T) {
	t.Parallel()
	const text = testClass + `partition_count = 5
name_pattern = 'c/{partition}/{index}'
[[subscriber_group]]
name = 'g'
topic_class = 'c'
connection_count = 4
members_per_partition = 2
filter_pattern = 'c/{partition}/+'`
	for _, droppedSequences := range [][]int{nil, {20, 50}} {
		service := newFakeService()
		service.selectMembers = func(sequence int) []int {
			switch {
			case slices.Contains(droppedSequences, sequence):
				return nil
			case sequence == 30:
				return []int{0, 1}
			}
			return []int{sequence / 7 % 2}
		}
		_, result, isCaughtUp := runOnClient(t, text, 3, service, service.fakeBroker)
		group, lostCount := result.Groups[0], int64(10*len(droppedSequences))
		expected := audit.GroupResult{
			MaxPause: group.MaxPause, DeliveredCount: 500 - lostCount, DuplicateCount: 10, LostCount: lostCount,
			GapCount: lostCount / 2,
		}
		if group != expected || isCaughtUp != (lostCount == 0) {
			t.Errorf("result = %+v, isCaughtUp = %t; expected %+v", group, isCaughtUp, expected)
		}
	}
}
