package producer

// abandonedPublish ended as Unknown with attempts that are still unanswered. A retry of it continues their numbers and
// their count. It would otherwise take their answers for its own, and then ignore its acknowledgment.
type abandonedPublish struct{ attempt, unansweredCount uint16 }

func (p *Producer) recordAbandoned(entry *publish) {
	if !p.config.IsRemote || entry.unansweredCount == 0 {
		return
	}
	if p.abandoned == nil {
		p.abandoned = make(map[uint64]abandonedPublish)
	}
	p.abandoned[entry.getCounter()] = abandonedPublish{entry.attempt, entry.unansweredCount}
}

// adoptAbandoned takes a retry that has no attempt yet.
func (p *Producer) adoptAbandoned(entry *publish) {
	if earlier, found := p.abandoned[entry.getCounter()]; found {
		entry.attempt, entry.unansweredCount = earlier.attempt, earlier.unansweredCount
		delete(p.abandoned, entry.getCounter())
	}
}

// countLateAnswer takes an answer for a publish that is resolved.
func (p *Producer) countLateAnswer(counter uint64) {
	if earlier := p.abandoned[counter]; earlier.unansweredCount > 1 {
		earlier.unansweredCount--
		p.abandoned[counter] = earlier
	} else {
		delete(p.abandoned, counter)
	}
}
