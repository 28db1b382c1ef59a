package node

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/hivelane/hivelane/internal/base/telemetry"
	"github.com/hivelane/hivelane/internal/broker/topic"
	"github.com/hivelane/hivelane/internal/gateway"
	"github.com/hivelane/hivelane/internal/node/admin"
	"github.com/hivelane/hivelane/internal/node/engine"
	"github.com/hivelane/hivelane/internal/wire"
)

func (n *node) newTopics(topology *admin.Topology) *admin.Topics {
	return &admin.Topics{
		Topology: topology, GetStatus: n.agent.GetTopicStatus, CheckReader: n.checkTopicReader,
		ReadContent: n.readTopicContent, ReadArchives: n.readArchivedTopicContent, SampleTraffic: n.sampleTopicTraffic,
		ListConsumers: n.consumers.List,
	}
}

// checkTopicReader applies the rules of a subscription, because an admin token permits no reading of messages.
func (n *node) checkTopicReader(token, name string) error {
	if n.credentials.Verifier == nil {
		return nil
	}
	switch identity, err := n.credentials.Verifier.VerifyToken(token); {
	case err != nil:
		return err
	case n.agent.IsBanned(identity.Subject):
		return fmt.Errorf("subject %q is banned", identity.Subject)
	case !identity.CanSubscribe([]byte(name)):
		return fmt.Errorf("the token of subject %q does not permit it", identity.Subject)
	}
	return nil
}

func (n *node) readTopicContent(ctx context.Context, request admin.TopicRequest) (*admin.TopicContent, error) {
	var description *topic.Description
	var holderNames []string
	var retained *wire.RetainedMessage
	var suffixes []admin.TopicSuffix
	name := []byte(request.Topic)
	err := n.callEngine(ctx, func(e *engine.Engine) {
		if e.Broker == nil {
			return
		}
		id := n.cluster.FindShard(name)
		if state, _ := e.Broker.FindLedState(id); state != nil {
			_, holderNames = e.Broker.DescribeRecreation(id)
			description = new(state.Describe(name, admin.MaxTopicMessageCount))
			retained = state.CopyRetained(name)
			for _, start := range request.SuffixStarts {
				count, oldest := state.CountMessagesSince(name, description, start)
				suffixes = append(suffixes, admin.TopicSuffix{MessageCount: count, OldestUnixMicro: oldest})
			}
		}
	})
	if err != nil {
		return nil, err
	}
	if description == nil {
		return nil, errors.New("the node does not lead the topic's shard")
	}
	content, err := convertToTopicContent(description, request.MessageCount)
	if err != nil {
		return nil, err
	}
	content.SurvivorNames, content.Suffixes = holderNames, suffixes
	if retained != nil {
		var decoded wire.Content
		if err := decoded.Decode(retained.Content); err != nil {
			return nil, err
		}
		content.Retained = new(convertToStoredMessage(retained.Position, &decoded))
		if request.MessageCount == 0 {
			content.Retained.Payload, content.Retained.PayloadBase64 = "", nil
		}
	}
	return content, nil
}

func (n *node) readArchivedTopicContent(ctx context.Context, request admin.TopicRequest) (*admin.TopicContent, error) {
	var descriptions []topic.Description
	name := []byte(request.Topic)
	err := n.callEngine(ctx, func(e *engine.Engine) {
		if e.Broker != nil {
			descriptions = e.Broker.DescribeArchivedTopic(name, admin.MaxTopicMessageCount)
		}
	})
	if err != nil {
		return nil, err
	}
	total := new(admin.TopicContent)
	for _, description := range descriptions {
		content, err := convertToTopicContent(&description, request.MessageCount)
		if err != nil {
			return nil, err
		}
		total.AddGeneration(content, request.MessageCount)
	}
	return total, nil
}

func convertToTopicContent(description *topic.Description, maxMessageCount int) (*admin.TopicContent, error) {
	result := &admin.TopicContent{MessageCount: description.MessageCount, ByteCount: description.ByteCount, Messages: []admin.StoredMessage{}}
	for index, encoded := range description.Latest {
		var content wire.Content
		if err := content.Decode(encoded); err != nil {
			return nil, err
		}
		result.LastPublishedAt = time.UnixMicro(content.UnixMicro).UTC()
		if len(content.Publisher) > 0 {
			load := telemetry.Load{Name: string(content.Publisher), MessageCount: 1, ByteCount: int64(len(content.Payload))}
			result.Subjects = append(result.Subjects, load)
		}
		if laterCount := len(description.Latest) - 1 - index; laterCount < maxMessageCount {
			position := wire.Position{Epoch: description.Head.Epoch, Sequence: description.Head.Sequence - uint64(laterCount)}
			result.Messages = append(result.Messages, convertToStoredMessage(position, &content))
		}
	}
	result.Subjects = telemetry.MergeLoads(result.Subjects, admin.TopCount)
	return result, nil
}

func convertToStoredMessage(position wire.Position, content *wire.Content) admin.StoredMessage {
	message := admin.StoredMessage{
		Position: position.String(), Timestamp: time.UnixMicro(content.UnixMicro).UTC(), Publisher: string(content.Publisher),
		PayloadBytes: len(content.Payload), IsPossiblyStale: content.IsPossiblyStale,
	}
	prefix := content.Payload[:min(len(content.Payload), admin.MaxPayloadPrefixBytes)]
	if utf8.Valid(content.Payload) {
		message.Payload = strings.ToValidUTF8(string(prefix), "")
	} else {
		message.PayloadBase64 = prefix
	}
	return message
}

func (n *node) sampleTopicTraffic(ctx context.Context, request admin.TopicRequest) (*admin.TopicTraffic, error) {
	if !n.config.servesClients() {
		return nil, errors.New("the node serves no clients")
	}
	// A watch that has started must finish, even if the caller has gone.
	watchContext := context.WithoutCancel(ctx)
	var watch *gateway.TopicWatch
	startWatch := func(e *engine.Engine) { watch = e.Gateway.StartWatch(request.Topic) }
	if err := n.callEngine(watchContext, startWatch); err != nil {
		return nil, err
	}
	start := time.Now()
	time.Sleep(admin.SampleWindow)
	var window, refusals map[string]telemetry.Load
	finishWatch := func(e *engine.Engine) { window, refusals = e.Gateway.FinishWatch(watch) }
	if err := n.callEngine(watchContext, finishWatch); err != nil {
		return nil, err
	}
	var total telemetry.Load
	for _, load := range window {
		total.MessageCount += load.MessageCount
		total.ByteCount += load.ByteCount
	}
	elapsed := time.Since(start)
	scan, err := n.scanClients(ctx, gateway.ClientQuery{Topic: request.Topic, Order: gateway.ByLag, Limit: admin.TopCount})
	if err != nil {
		return nil, err
	}
	return &admin.TopicTraffic{
		Rate: convertToRate(total, elapsed), Publishers: rankRates(window, elapsed),
		Refusals:        rankRates(refusals, elapsed),
		SubscriberCount: scan.ConnectionCount, Subscribers: scan.ListClients(),
	}, nil
}
