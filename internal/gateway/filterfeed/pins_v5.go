package filterfeed

import "github.com/hivelane/hivelane/internal/wire"

// setVersion5Command makes a new batch the previous release's command, which has one filter.
func (b *pinBatch) setVersion5Command(request *PinRequest) {
	owner := append([]byte("mqtt/"), request.Principal...)
	b.version5Command = &wire.PinCommand{Filter: []byte(request.Filter), Owner: owner, Lifetime: request.Lifetime}
}

// isVersion5PinLimit reports whether a shard is at its limit of pins, so that only the next renewal should ask again.
// A broker that lacks memory explains its refusal in value.
func isVersion5PinLimit(status wire.Status, value []byte) bool {
	return (status == wire.StatusMemoryLimit || status == wire.StatusSubjectQuota) && len(value) == 0
}
