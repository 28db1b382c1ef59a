package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/hivelane/hivelane/internal/base/problem"
	"github.com/hivelane/hivelane/internal/base/telemetry"
	"github.com/hivelane/hivelane/internal/catalog/control"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// TopicPath answers a POST of TopicRequest with a TopicReport.
	TopicPath = "/v1/topic"
	// These are for peers. They answer the same request with a TopicContent and with a TopicTraffic.
	topicContentPath = "/v1/topic-content"
	topicTrafficPath = "/v1/topic-traffic"
	// topicArchivesPath is topicContentPath for the messages that have survived a re-creation.
	topicArchivesPath = "/v1/topic-archives"

	// MaxTopicMessageCount limits TopicRequest.MessageCount.
	MaxTopicMessageCount = 100
	// MaxPayloadPrefixBytes limits StoredMessage.Payload.
	MaxPayloadPrefixBytes = 1024
	// maxSuffixCount limits TopicRequest.SuffixStarts, each of which costs a broker's event loop a search.
	maxSuffixCount = 2 * TopCount
)

// TopicRequest looks up one topic.
type TopicRequest struct {
	Topic        string `json:"topic"`
	MessageCount int    `json:"message_count"`
	// ClientToken must permit subscribing to Topic for the answer to have messages, unless the cluster has no tokens.
	ClientToken string `json:"client_token,omitempty"`
	// SuffixStarts is for peers, and asks for a TopicSuffix from each of these Unix times in microseconds.
	SuffixStarts []int64 `json:"suffix_starts,omitempty"`
}

// Validate checks the topic and the range of MessageCount.
func (r TopicRequest) Validate() error {
	if r.MessageCount < 0 || r.MessageCount > MaxTopicMessageCount {
		return fmt.Errorf("the number of messages is %d, expected 0 to %d", r.MessageCount, MaxTopicMessageCount)
	}
	if len(r.SuffixStarts) > maxSuffixCount {
		return fmt.Errorf("suffix_starts has %d entries, expected at most %d", len(r.SuffixStarts), maxSuffixCount)
	}
	return wire.ValidateTopic([]byte(r.Topic))
}

// StoredMessage is one of a topic's latest messages.
type StoredMessage struct {
	Position  string    `json:"position"`
	Timestamp time.Time `json:"timestamp"`
	Publisher string    `json:"publisher,omitempty"`
	// Payload has the first MaxPayloadPrefixBytes of PayloadBytes. PayloadBase64 replaces it if they are not UTF-8.
	Payload       string `json:"payload,omitempty"`
	PayloadBase64 []byte `json:"payload_base64,omitempty"`
	PayloadBytes  int    `json:"payload_bytes"`
	// IsPossiblyStale marks a retained message from before a loss beyond f.
	IsPossiblyStale bool `json:"possibly_stale,omitempty"`
}

// TopicSuffix describes a topic's stored messages from one time on.
type TopicSuffix struct {
	MessageCount    uint64 `json:"message_count"`
	OldestUnixMicro int64  `json:"oldest_unix_us"`
}

// TopicContent is what brokers store of a topic.
type TopicContent struct {
	MessageCount uint64 `json:"message_count"`
	// ByteCount is that of one replica.
	ByteCount       uint64    `json:"byte_count"`
	LastPublishedAt time.Time `json:"last_published_at,omitzero"`
	// Subjects have published the latest MaxTopicMessageCount messages, in a cluster with tokens.
	Subjects []telemetry.Load `json:"subjects"`
	// Messages has the oldest first.
	Messages []StoredMessage `json:"messages"`
	// Retained outlasts the retention window. It has a payload only if the request gets messages.
	Retained *StoredMessage `json:"retained,omitempty"`
	// Suffixes answers TopicRequest.SuffixStarts.
	Suffixes []TopicSuffix `json:"suffixes,omitempty"`
	// SurvivorNames are the brokers that may have messages of earlier generations.
	SurvivorNames []string `json:"survivors,omitempty"`
}

// AddGeneration includes the content of another generation, and keeps the latest maxMessageCount messages.
func (c *TopicContent) AddGeneration(other *TopicContent, maxMessageCount int) {
	c.MessageCount += other.MessageCount
	c.ByteCount += other.ByteCount
	c.Subjects = telemetry.MergeLoads(append(c.Subjects, other.Subjects...), TopCount)
	index := 0
	if other.LastPublishedAt.After(c.LastPublishedAt) {
		c.LastPublishedAt, index = other.LastPublishedAt, len(c.Messages)
	}
	c.Messages = slices.Insert(c.Messages, index, other.Messages...)
	c.Messages = c.Messages[max(len(c.Messages)-maxMessageCount, 0):]
}

// TopicTraffic is what one gateway, or all, see of a topic. Its lists have at most TopCount entries.
type TopicTraffic struct {
	// Rate and Publishers have the counts per second of one SampleWindow.
	Rate       telemetry.Load   `json:"rate"`
	Publishers []telemetry.Load `json:"publishers"`
	// Refusals has the part of Rate that is refused, by reason.
	Refusals        []telemetry.Load `json:"refusals"`
	SubscriberCount int              `json:"subscriber_count"`
	// Subscribers has the highest lag first.
	Subscribers []gateway.ClientInfo `json:"subscribers"`
}

// TopicReport is everything that the cluster knows of a topic.
type TopicReport struct {
	control.TopicStatus
	// Stored is nil if the shard's leader did not answer.
	Stored *TopicContent `json:"stored"`
	TopicTraffic
	// Consumers has the groups and checkpoints that receive the topic, connected or not, with their backlogs in it.
	Consumers []Consumer `json:"consumers"`
	// Omissions explains each part that is missing.
	Omissions []string `json:"omissions"`
}

// Topics looks up topics. Any node answers for the cluster.
type Topics struct {
	Topology  *Topology
	GetStatus func(ctx context.Context, topic string) (*control.TopicStatus, error)
	// CheckReader fails unless a client with token may subscribe to topic.
	CheckReader func(token, topic string) error
	// ReadContent fails unless this node leads the topic's shard. SampleTraffic takes one SampleWindow.
	ReadContent   func(ctx context.Context, request TopicRequest) (*TopicContent, error)
	ReadArchives  func(ctx context.Context, request TopicRequest) (*TopicContent, error)
	SampleTraffic func(ctx context.Context, request TopicRequest) (*TopicTraffic, error)
	// ListConsumers is Consumers.List.
	ListConsumers func(ctx context.Context, request ConsumersRequest) (*ConsumerList, error)
}

// AddPeerRoutes serves the other nodes.
func (t *Topics) AddPeerRoutes(mux *http.ServeMux) {
	mux.Handle("POST "+topicContentPath, newRequestHandler(t.ReadContent))
	mux.Handle("POST "+topicArchivesPath, newRequestHandler(t.ReadArchives))
	mux.Handle("POST "+topicTrafficPath, newRequestHandler(t.SampleTraffic))
}

func (t *Topics) addAdminRoutes(mux *http.ServeMux) {
	mux.Handle("POST "+TopicPath, newRequestHandler(t.buildReport))
}

func (t *Topics) buildReport(ctx context.Context, request TopicRequest) (*TopicReport, error) {
	status, err := t.GetStatus(ctx, request.Topic)
	if err != nil {
		return nil, err
	}
	report := &TopicReport{TopicStatus: *status, Omissions: []string{}}
	var readerErr, contentErr, trafficErr, consumersErr error
	if request.MessageCount > 0 {
		if readerErr = t.CheckReader(request.ClientToken, request.Topic); readerErr != nil {
			readerErr = fmt.Errorf("the messages need a client's token that may subscribe to the topic: %w", readerErr)
			request.MessageCount = 0
		}
	}
	request.ClientToken, request.SuffixStarts = "", nil
	var calls sync.WaitGroup
	calls.Go(func() { report.Consumers, consumersErr = t.fetchConsumers(ctx, request.Topic) })
	report.TopicTraffic, trafficErr = t.fetchTraffic(ctx, request)
	lagging := report.listLaggingFilters()
	for _, subscription := range lagging {
		request.SuffixStarts = append(request.SuffixStarts, subscription.OldestUnixMicro)
	}
	report.Stored, contentErr = t.fetchContent(ctx, status.Leader, request)
	calls.Wait()
	report.restrictLagsToTopic(lagging)
	for _, err := range []error{readerErr, contentErr, trafficErr, consumersErr} {
		if err != nil {
			report.Omissions = append(report.Omissions, err.Error())
		}
	}
	return report, nil
}

// listLaggingFilters returns the subscriptions, other than those of groups, whose figures can include other topics.
func (r *TopicReport) listLaggingFilters() (lagging []*gateway.SubscriptionInfo) {
	for _, client := range r.Subscribers {
		for index, subscription := range client.Subscriptions {
			if subscription.OldestUnixMicro != 0 && subscription.Group == "" {
				lagging = append(lagging, &client.Subscriptions[index])
			}
		}
	}
	return lagging[:min(len(lagging), maxSuffixCount)]
}

// restrictLagsToTopic replaces the figures of whole filters. A member gets those of its group. Another filter catches
// up in the order of age, so it still awaits about those of the topic's messages that are newer than its oldest one.
func (r *TopicReport) restrictLagsToTopic(lagging []*gateway.SubscriptionInfo) {
	if r.Stored != nil && len(r.Stored.Suffixes) == len(lagging) {
		for index, suffix := range r.Stored.Suffixes {
			subscription := lagging[index]
			lagMillis := subscription.LagMillis - (suffix.OldestUnixMicro-subscription.OldestUnixMicro)/1000
			if suffix.MessageCount == 0 {
				lagMillis = 0
			}
			subscription.LagMillis, subscription.PendingCount = max(lagMillis, 0), suffix.MessageCount
			subscription.IsEstimate = suffix.MessageCount > 0
		}
		r.Stored.Suffixes = nil
	}
	for clientIndex := range r.Subscribers {
		client := &r.Subscribers[clientIndex]
		client.LagMillis = 0
		for index := range client.Subscriptions {
			subscription := &client.Subscriptions[index]
			for _, consumer := range r.Consumers {
				if consumer.Type == ConsumerGroup && consumer.Name == subscription.Group && consumer.Filter == subscription.Filter {
					subscription.LagMillis, subscription.PendingCount = consumer.LagMillis, consumer.PendingCount
				}
			}
			client.LagMillis = max(client.LagMillis, subscription.LagMillis)
		}
	}
	slices.SortStableFunc(r.Subscribers, gateway.ByLag.Compare)
}

// fetchConsumers returns the TopCount with the highest lag, even with an error.
func (t *Topics) fetchConsumers(ctx context.Context, topic string) ([]Consumer, error) {
	list, err := t.ListConsumers(ctx, ConsumersRequest{Topic: topic})
	if err != nil {
		return nil, err
	}
	if list.MissingShardCount > 0 {
		err = fmt.Errorf("groups and checkpoints may be missing, since %d shards did not answer", list.MissingShardCount)
	}
	slices.SortStableFunc(list.Consumers, func(a, b Consumer) int { return cmp.Compare(b.LagMillis, a.LagMillis) })
	return list.Consumers[:min(len(list.Consumers), TopCount)], err
}

func (t *Topics) fetchContent(ctx context.Context, leaderName string, request TopicRequest) (*TopicContent, error) {
	status, err := t.Topology.getStatus(ctx)
	if err != nil {
		return nil, err
	}
	isLeader := func(node control.NodeStatus) bool { return node.Name == leaderName }
	contents, _ := collectAnswers[TopicContent](ctx, t.Topology, status, isLeader, newNodeCall(topicContentPath, request, clientsTimeout))
	if len(contents) == 0 || contents[0].Messages == nil {
		return nil, errors.New("the size and the messages are unknown: the shard has no leader that answers")
	}
	total := &contents[0]
	isSurvivor := func(node control.NodeStatus) bool { return slices.Contains(total.SurvivorNames, node.Name) }
	archived, _ := collectAnswers[TopicContent](ctx, t.Topology, status, isSurvivor, newNodeCall(topicArchivesPath, request, clientsTimeout))
	for _, content := range archived {
		total.AddGeneration(&content, request.MessageCount)
	}
	if len(archived) < len(total.SurvivorNames) {
		return total, errors.New("messages from before the shard's re-creation may be missing: a survivor did not answer")
	}
	return total, nil
}

// fetchTraffic returns the sum of the answers, even with an error.
func (t *Topics) fetchTraffic(ctx context.Context, request TopicRequest) (TopicTraffic, error) {
	total := TopicTraffic{Rate: telemetry.Load{Name: request.Topic}, Subscribers: []gateway.ClientInfo{}}
	answers, unansweredNames, err := callGateways[TopicTraffic](ctx, t.Topology, topicTrafficPath, request)
	if len(unansweredNames) > 0 {
		err = fmt.Errorf("the clients of %s, which did not answer, are missing", problem.FormatNames(unansweredNames))
	}
	for _, answer := range answers {
		total.Rate.MessageCount += answer.Rate.MessageCount
		total.Rate.ByteCount += answer.Rate.ByteCount
		total.SubscriberCount += answer.SubscriberCount
		total.Publishers = append(total.Publishers, answer.Publishers...)
		total.Refusals = append(total.Refusals, answer.Refusals...)
		total.Subscribers = append(total.Subscribers, answer.Subscribers...)
	}
	query := gateway.ClientQuery{Order: gateway.ByLag, Limit: TopCount}
	total.Publishers, total.Subscribers = telemetry.MergeLoads(total.Publishers, TopCount), query.SelectFirst(total.Subscribers)
	total.Refusals = telemetry.MergeLoads(total.Refusals, TopCount)
	return total, err
}
