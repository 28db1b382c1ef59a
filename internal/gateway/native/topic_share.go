package native

import "github.com/hivelane/hivelane/internal/gateway"

// After a drain, the entries of the filterSet send at once and can fill the send window, while egress resumes the
// ordinary topics later. So each drain grants those a share that only they can use, also beyond the window.
const (
	// maxTopicShareBytes leaves most of the room above the delivery limit to the answers.
	maxTopicShareBytes = gateway.MinDeliveryQueueBytes / 2
	// messageFramingBytes estimates what a wire.Message adds to its content.
	messageFramingBytes = 16
)

func (c *connection) reserveTopicShare() {
	if c.filters != nil {
		c.filters.topicShareBytes = min(c.GetSendWindowShare(), maxTopicShareBytes)
	}
}

func (c *connection) hasTopicShare() bool {
	return c.filters != nil && c.filters.topicShareBytes > 0 && c.CanAnswer(c.subscriber.CountSubscriptions())
}

func (c *connection) chargeTopicShare(contentBytes int) {
	if f := c.filters; f != nil {
		f.topicShareBytes = max(f.topicShareBytes-contentBytes-messageFramingBytes, 0)
	}
}
