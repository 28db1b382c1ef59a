package topic

import (
	"github.com/hivelane/hivelane/internal/base/fairshare"
)

// smallShareDivisor defines a small owner, which uses at most this fraction of a limit.
const smallShareDivisor = 1024

// usage is an amount of keyed records, retained messages or pins.
type usage struct{ count, bytes int64 }

func (u usage) add(other usage) usage { return usage{u.count + other.count, u.bytes + other.bytes} }

func (u usage) negate() usage { return usage{-u.count, -u.bytes} }

// usageAccount tracks a shard's usage by owner, for the limits that bound its snapshot. The empty owner has no share.
type usageAccount struct {
	total   usage
	byOwner map[string]usage
	ledger  *Ledger
}

func (a *usageAccount) charge(owner string, principal fairshare.Principal, change usage) {
	a.ledger.ChargeTable(principal, change.bytes)
	a.total = a.total.add(change)
	if owner == "" {
		return
	}
	if a.byOwner == nil {
		a.byOwner = make(map[string]usage)
	}
	a.byOwner[owner] = a.byOwner[owner].add(change)
	if a.byOwner[owner].count == 0 {
		delete(a.byOwner, owner)
	}
	if len(a.byOwner) == 0 {
		a.byOwner = nil
	}
}

// isWithinLimit reports whether the total may change by growth.
func (a *usageAccount) isWithinLimit(growth, limit usage) bool {
	total := a.total.add(growth)
	return (growth.count <= 0 || total.count <= limit.count) && (growth.bytes <= 0 || total.bytes <= limit.bytes)
}

// isWithinShare reports whether the usage of owner may change by growth. One owner gets half of a limit, and
// the last quarter is for small owners, so that it takes hundreds of owners to lock out a new one.
func (a *usageAccount) isWithinShare(owner string, growth, limit usage) bool {
	isAllowed := func(growth, owned, total, limit int64) bool {
		return growth <= 0 || owned+growth <= limit/smallShareDivisor || owned+growth <= limit/2 && total+growth <= limit/4*3
	}
	owned := a.byOwner[owner]
	return owner == "" ||
		isAllowed(growth.count, owned.count, a.total.count, limit.count) && isAllowed(growth.bytes, owned.bytes, a.total.bytes, limit.bytes)
}
