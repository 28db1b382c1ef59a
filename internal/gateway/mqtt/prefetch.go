package mqtt

import (
	"reflect"
	"unsafe"

	"github.com/hivelane/hivelane/internal/base/prefetch"
)

// prefetchDelivery precedes a delivery, which touches most parts of a connection that is rarely in the cache.
func (s *subscriptionSet) prefetchDelivery() {
	prefetch.Prefix(s, unsafe.Sizeof(connection{})-unsafe.Offsetof(connection{}.subscriptions))
	prefetch.Value(s.outbox)
	prefetch.Objects(prefetch.Locate(reflect.ValueOf(s.client.Conn)))
}
