package wire

import "time"

// CacheLease is the time for which a gateway serves a cached message after a replica has last shown that it is stored.
// A purge waits as long before it reports success.
const CacheLease = time.Second
