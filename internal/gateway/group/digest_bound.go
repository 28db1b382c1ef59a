package group

import "github.com/hivelane/hivelane/internal/wire"

// A digest does not tell its position, but its message was stored before its report. So the owner reads the end of the
// shard after each report, and no message beyond that end precedes a digest's. The head of its feed would not do, since
// that can be older than the report.

// digestBound is a part of lateDigests.
type digestBound struct {
	// end, unless it is zero, follows the messages of the reports up to boundReportCount.
	end              wire.ShardCursor
	boundReportCount uint32
	isFindingBound   bool
}

func (l *lateDigests) followsAllDigests(messageEnd wire.ShardCursor) bool {
	return l.end.Generation != 0 && l.boundReportCount == l.reportCount && messageEnd.Compare(l.end) > 0
}

// findDigestBound has one command in flight. The next one covers all reports that arrive meanwhile.
func (o *ownedShard) findDigestBound(late *lateDigests) {
	m, reportCount := o.attachment.member, late.reportCount
	if late.isFindingBound || o.isReleased || m.state >= memberClosed {
		return
	}
	late.isFindingBound = true
	m.tier.propose(o.id, wire.FindPastEndCommand{}.Append(nil), &m.isRemoved, func(answer result) {
		late.digestBound = digestBound{boundReportCount: reportCount}
		if answer.status == wire.StatusAcknowledged {
			late.end = wire.ConvertToShardCursor(answer.position)
		}
		if o.late == late && late.reportCount != reportCount {
			o.findDigestBound(late)
		}
	})
}
