package topic

// smallShareDivisor defines a small owner, which uses at most this fraction of a limit.
const smallShareDivisor = 1024

// usage is an amount of keyed records or retained messages.
type usage struct{ count, bytes int64 }

func (u usage) add(other usage) usage { return usage{u.count + other.count, u.bytes + other.bytes} }

func (u usage) negate() usage { return usage{-u.count, -u.bytes} }

// ledger tracks a shard's usage by owner. The empty owner stands for a cluster without authentication.
type ledger struct {
	total   usage
	byOwner map[string]usage
}

func (l *ledger) charge(owner string, change usage) {
	if l.total = l.total.add(change); owner == "" {
		return
	}
	if l.byOwner == nil {
		l.byOwner = make(map[string]usage)
	}
	if l.byOwner[owner] = l.byOwner[owner].add(change); l.byOwner[owner].count == 0 {
		delete(l.byOwner, owner)
	}
	if len(l.byOwner) == 0 {
		l.byOwner = nil
	}
}

// hasRoom reports whether the total may change by growth.
func (l *ledger) hasRoom(growth, limit usage) bool {
	total := l.total.add(growth)
	return (growth.count <= 0 || total.count <= limit.count) && (growth.bytes <= 0 || total.bytes <= limit.bytes)
}

// hasShare reports whether the usage of owner may change by growth. One owner gets half of a limit, and
// the last quarter is for small owners, so that it takes hundreds of owners to lock out a new one.
func (l *ledger) hasShare(owner string, growth, limit usage) bool {
	isWithinShare := func(growth, owned, total, limit int64) bool {
		return growth <= 0 || owned+growth <= limit/smallShareDivisor || owned+growth <= limit/2 && total+growth <= limit/4*3
	}
	owned := l.byOwner[owner]
	return owner == "" ||
		isWithinShare(growth.count, owned.count, l.total.count, limit.count) && isWithinShare(growth.bytes, owned.bytes, l.total.bytes, limit.bytes)
}
