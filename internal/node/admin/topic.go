package admin

import (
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
)

// TopicRequest looks up one topic.
type TopicRequest struct {
	Topic        string `json:"topic"`
	MessageCount int    `json:"message_count"`
	// ClientToken must permit subscribing to Topic for the answer to have messages, unless the cluster has no tokens.
	ClientToken string `json:"client_token,omitempty"`
}

// Validate checks the topic and the range of MessageCount.
func (r TopicRequest) Validate() error {
	if r.MessageCount < 0 || r.MessageCount > MaxTopicMessageCount {
		return fmt.Errorf("the number of messages is %d, expected 0 to %d", r.MessageCount, MaxTopicMessageCount)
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
	Rate            telemetry.Load   `json:"rate"`
	Publishers      []telemetry.Load `json:"publishers"`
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
	var readerErr, contentErr, trafficErr error
	if request.MessageCount > 0 {
		if readerErr = t.CheckReader(request.ClientToken, request.Topic); readerErr != nil {
			readerErr = fmt.Errorf("the messages need a client's token that may subscribe to the topic: %w", readerErr)
			request.MessageCount = 0
		}
	}
	request.ClientToken = ""
	var calls sync.WaitGroup
	calls.Go(func() { report.Stored, contentErr = t.fetchContent(ctx, status.Leader, request) })
	calls.Go(func() { report.TopicTraffic, trafficErr = t.fetchTraffic(ctx, request) })
	calls.Wait()
	for _, err := range []error{readerErr, contentErr, trafficErr} {
		if err != nil {
			report.Omissions = append(report.Omissions, err.Error())
		}
	}
	return report, nil
}

func (t *Topics) fetchContent(ctx context.Context, leaderName string, request TopicRequest) (*TopicContent, error) {
	status, err := t.Topology.getStatus(ctx)
	if err != nil {
		return nil, err
	}
	isLeader := func(node control.NodeStatus) bool { return node.Name == leaderName }
	contents, _ := collectAnswers[TopicContent](ctx, t.Topology, status, isLeader, newNodeCall(topicContentPath, request, clientsTimeout))
	if len(contents) == 0 || contents[0].Messages == nil {
		return nil, errors.New("the size and the messages are unknown: the shard has no leader of this release that answers")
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
		total.Subscribers = append(total.Subscribers, answer.Subscribers...)
	}
	query := gateway.ClientQuery{Order: gateway.ByLag, Limit: TopCount}
	total.Publishers, total.Subscribers = telemetry.MergeLoads(total.Publishers, TopCount), query.SelectFirst(total.Subscribers)
	return total, err
}
