package target

import (
	"context"
	"errors"

	"github.com/hivelane/hivelane/client"
)

const maxGroupBatchCount = 256

// TopicHandler receives the events of a filter or of a consumer group's member, one at a time.
type TopicHandler interface {
	// HandleTopicMessage must not retain payload.
	HandleTopicMessage(topic string, position Position, payload []byte)
	// HandleTopicGap reports that messages may have been missed. isInitial is true for the notice that a new group
	// gets if the cluster has dropped messages before.
	HandleTopicGap(isInitial bool)
	// HandleFailure reports that the product ended the subscription or the membership.
	HandleFailure(err error)
}

// ServiceConnection is Hivelane's Connection without ConnectOptions.DialPolled. It uses only the public SDK.
// Both calls return at the confirmation, and their handlers receive events until the connection closes.
type ServiceConnection interface {
	ReadFilter(ctx context.Context, filter string, handler TopicHandler) error
	JoinGroup(ctx context.Context, filter, name string, handler TopicHandler) error
}

func (c hivelaneConnection) ReadFilter(ctx context.Context, filter string, handler TopicHandler) error {
	_, err := c.connection.Subscribe(ctx, filter, client.WithHandler(func(message client.Message, err error) {
		if err == nil {
			handler.HandleTopicMessage(message.Topic, Position(message.Position), message.Payload)
		} else if _, isGap := errors.AsType[*client.GapError](err); isGap {
			handler.HandleTopicGap(false)
		} else {
			handler.HandleFailure(err)
		}
	}))
	return err
}

func (c hivelaneConnection) JoinGroup(ctx context.Context, filter, name string, handler TopicHandler) error {
	member, err := c.connection.JoinGroup(ctx, filter, name)
	if err != nil {
		return err
	}
	handleBatch := func(messages []client.GroupMessage, gap *client.GapError) error {
		if gap != nil {
			handler.HandleTopicGap(gap.Reason == client.GapNoCheckpoint)
		}
		for i := range messages {
			handler.HandleTopicMessage(messages[i].Topic, Position(messages[i].Position), messages[i].Payload)
		}
		return nil
	}
	go func() {
		if err := member.ConsumeBatches(context.Background(), maxGroupBatchCount, handleBatch); err != nil {
			handler.HandleFailure(err)
		}
	}()
	return nil
}
