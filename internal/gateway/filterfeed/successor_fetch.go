package filterfeed

import (
	"bytes"
	"slices"

	"github.com/hivelane/hivelane/internal/gateway/reader"
	"github.com/hivelane/hivelane/internal/peer/link"
	"github.com/hivelane/hivelane/internal/wire"
)

// A page has a wire.MakeSuccessorRange for the successors that its replica does not store: they are in an archive, or
// await a backfill. The shard's next reads then fetch them as a topic subscription would, from the last delivered
// position up to the cursor. Each result is inserted into the page before the range.

// successorFetchBytes is the size of a broker's page.
const successorFetchBytes = 64 << 10

// successorFetch asks each replica in turn. If all lack the next message, a second round finds the smallest loss.
type successorFetch struct {
	shard   *shardStartup
	request wire.Fetch
	round   reader.Round
	// smallestLoss is the outcome of that round so far, or nil.
	smallestLoss *wire.FetchResult
}

type successorFetchTable struct {
	outstanding []*successorFetch
	lastRequest uint64
}

// awaitsSuccessors reports whether the page continues with a range.
func (read *retainedRead) awaitsSuccessors() bool {
	return len(read.page) > 0 && read.page[0].IsSuccessorRange()
}

func (p *shardStartup) fetchSuccessors() {
	s, successors := p.startup.subscription, &p.retained.page[0]
	_, after, _ := wire.SplitMessageKey(p.retained.afterTopic)
	if p.retained.fetch == nil {
		p.retained.fetch = &successorFetch{shard: p}
	}
	f := p.retained.fetch
	f.smallestLoss, f.request = nil, wire.Fetch{
		Topic: bytes.Clone(successors.Topic), After: after, MaxBytes: successorFetchBytes,
		End:                     p.getPageEnd(),
		HasNoForgottenSuccessor: after.Sequence == 0 || successors.HasNoForgottenSuccessor(),
	}
	s.feed.tier.reader.StartRound(&f.round, p.getShard(), wire.GetGeneration(after))
	f.askNextReplica()
}

func (f *successorFetch) askNextReplica() {
	s := f.shard.startup.subscription
	switch t := s.feed.tier; {
	case t.reader.SelectNextReplica(&f.round):
		t.successorFetches.lastRequest++
		f.request.Request = t.successorFetches.lastRequest
		t.successorFetches.outstanding = append(t.successorFetches.outstanding, f)
		f.round.Peer.Send(&f.request)
	case !t.reader.ProvesLoss(&f.round, s.feed.shards[f.shard.shardIndex].isOpen):
		f.shard.finishSuccessorFetch(nil)
	case !f.request.AcceptLoss:
		f.request.AcceptLoss = true
		f.round.Repeat()
		f.askNextReplica()
	default:
		f.shard.finishSuccessorFetch(f.smallestLoss)
	}
}

func (feeds *Feeds) handleSuccessorResult(_ link.Session, body []byte) error {
	var result wire.FetchResult
	if err := result.Decode(bytes.Clone(body)); err != nil {
		return err
	}
	messages := wire.NewReader(result.Messages)
	for messages.HasMore() {
		messages.ReadBytes32()
	}
	if err := messages.Finish("successor result frame"); err != nil {
		return err
	}
	isAnswered := func(f *successorFetch) bool { return f.request.Request == result.Request }
	for _, f := range feeds.takeSuccessorFetches(isAnswered) {
		if f.recordAnswer(&result) {
			f.shard.finishSuccessorFetch(&result)
		} else {
			f.askNextReplica()
		}
	}
	return nil
}

// recordAnswer reports whether one replica's answer is final for the fetch, and otherwise records it.
func (f *successorFetch) recordAnswer(result *wire.FetchResult) (isFinal bool) {
	isServed := result.Status == wire.FetchServed || result.Status == wire.FetchServedToEnd
	isAtCursor := result.Cursor == f.request.After
	switch {
	case result.Status == wire.FetchNotHere:
	case !isServed || result.Cursor.Before(f.request.After):
		f.round.IsInconclusive = true
	case isAtCursor && result.Status == wire.FetchServed && len(result.Messages) == 0:
		// The replica lags, since the page has named a later successor.
		f.round.IsInconclusive = true
	case isAtCursor || !f.request.AcceptLoss:
		return true
	case f.smallestLoss == nil || result.Cursor.Before(f.smallestLoss.Cursor):
		f.smallestLoss = result
	}
	return false
}

// takeSuccessorFetches removes the outstanding fetches that satisfy predicate, and returns those of open subscriptions.
func (feeds *Feeds) takeSuccessorFetches(predicate func(f *successorFetch) bool) (taken []*successorFetch) {
	table := &feeds.successorFetches
	table.outstanding = slices.DeleteFunc(table.outstanding, func(f *successorFetch) bool {
		isTaken := predicate(f)
		if isTaken && !f.shard.startup.subscription.isClosed {
			taken = append(taken, f)
		}
		return isTaken
	})
	return taken
}

// abandonSuccessorFetches stops waiting for the results that may never come. Their shards try again.
func (feeds *Feeds) abandonSuccessorFetches(isAbandoned func(f *successorFetch) bool) {
	for _, f := range feeds.takeSuccessorFetches(isAbandoned) {
		f.shard.finishSuccessorFetch(nil)
	}
}

// finishSuccessorFetch takes nil if no replica could tell.
func (p *shardStartup) finishSuccessorFetch(result *wire.FetchResult) {
	u, read := p.startup, &p.retained
	read.fetch.smallestLoss = nil
	p.releaseSlot()
	u.scheduleAdvance()
	switch {
	case result == nil:
		// A page that waits for an unreachable replica must not fill the window of the other shards.
		p.discardPage()
		p.park()
	case u.answered.Len() > 0 && !u.canBuffer(2*startupWindowBytes):
		u.queueRead(p)
	default:
		u.recordPageBytes(len(result.Messages))
		read.insertSuccessors(result)
		growthBytes := len(result.Messages) - read.fetchedBytes
		read.pageBytes, read.fetchedBytes = read.pageBytes+growthBytes, len(result.Messages)
		u.chargePage(growthBytes)
		u.answered.Push(p)
	}
}

// insertSuccessors also replaces the range, if result completes it.
func (read *retainedRead) insertSuccessors(result *wire.FetchResult) {
	successors, position := read.page[0], result.Cursor
	var elements []wire.RetainedMessage
	if _, after, _ := wire.SplitMessageKey(read.afterTopic); position != after {
		elements = append(elements, wire.MakeSuccessorGap(successors.Topic, position, result.Gap.Merge(wire.GapRestart)))
	}
	for r := wire.NewReader(result.Messages); r.HasMore() && position.Before(successors.Position); {
		position.Sequence++
		message := wire.RetainedMessage{Topic: successors.Topic, Position: position, Content: r.ReadBytes32()}
		elements = append(elements, message)
	}
	if result.Status == wire.FetchServedToEnd || !position.Before(successors.Position) {
		read.page[0] = wire.MakeSuccessorGap(successors.Topic, successors.Position, wire.GapRestart)
	} else {
		read.page[0] = wire.MakeSuccessorRange(successors.Topic, successors.Position, false)
	}
	read.page = append(elements, read.page...)
}
