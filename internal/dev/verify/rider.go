package verify

import (
	"math/rand/v2"
	"time"

	"github.com/hivelane/hivelane/client"
	"github.com/hivelane/hivelane/internal/wire"
)

const (
	// quietTopicCount topics have no other traffic, so that joins also create and revive topics.
	quietTopicCount = 5000
	// savedCursorCount cursors are replaced at random, so some resumes are after minutes.
	savedCursorCount = 512
	maxVisitDelay    = 100 * time.Millisecond
	// One of reconnectInterval visits uses a new connection.
	reconnectInterval = 20
)

// rider is a client that subscribes for a moment at a time. It exercises P3 and P4: as soon as a
// subscription is confirmed, it publishes through another connection and waits for that message.
type rider struct {
	*traffic
	random *rand.Rand
	conn   *client.Conn
	saved  []SubscribeRequest
}

func (r *rider) runVisits() {
	for Sleep(r.run.generating, time.Duration(r.random.Int64N(int64(maxVisitDelay)))) == nil {
		if r.conn != nil && r.random.IntN(reconnectInterval) == 0 {
			r.run.disconnect(r.conn)
			r.conn = nil
		}
		if r.conn == nil {
			var err error
			if r.conn, err = r.run.Connect(r.run.generating, r.run.config.SubscribeServers); err != nil {
				continue // Every gateway may be down; the permanent clients measure that pause.
			}
		}
		r.visitTopic(r.chooseRequest())
	}
}

func (r *rider) chooseRequest() SubscribeRequest {
	trip := r.trips[r.random.IntN(len(r.trips))]
	switch choice := r.random.IntN(20); {
	case choice < 6 && len(r.saved) > 0:
		return r.saved[r.random.IntN(len(r.saved))]
	case choice < 11:
		return SubscribeRequest{Topic: r.run.FormatTopic("quiet", r.random.IntN(quietTopicCount))}
	case choice < 13:
		return SubscribeRequest{Topic: r.surges[r.random.IntN(len(r.surges))]}
	case choice == 13:
		return SubscribeRequest{Topic: trip, Start: wire.StartEarliest}
	case choice == 14:
		return SubscribeRequest{Topic: trip, Start: wire.StartLatest}
	}
	return r.buildNarrowRequest(trip)
}

// visitTopic leaves a subscription open if it misses the message, which the checker then reports.
func (r *rider) visitTopic(request SubscribeRequest) {
	ctx := r.run.operations
	subscription, err := r.run.Subscribe(ctx, r.conn, request)
	if err != nil {
		return
	}
	position, err := r.publishers[r.random.IntN(len(r.publishers))].PublishAndWait(ctx, request.Topic, r.PayloadBytes)
	if err == nil && subscription.WaitForPosition(ctx, position) != nil {
		return
	}
	resume := SubscribeRequest{Topic: request.Topic, Start: wire.StartAfter, After: subscription.Close()}
	if request.Filter != "" && resume.After.IsZero() {
		return // A filter has no position before its first message.
	}
	if len(r.saved) < savedCursorCount {
		r.saved = append(r.saved, resume)
	} else {
		r.saved[r.random.IntN(len(r.saved))] = resume
	}
}
