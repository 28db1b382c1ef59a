// Package eventloop is the production driver of package stream: it runs a node's state machine on
// one event loop and connects it to sockets.
//
// One iteration of a Loop waits for sockets, runs posted tasks, reads clients for one time slice,
// reads peer links, polls the machine, and runs one round of the scheduler's writes and jobs. A
// connection is read once per iteration, and all that is queued for it leaves in one system call.
// Buffers are shared or pooled, so an idle connection holds none and steady traffic allocates nothing.
//
// Handshakes (PROXY protocol, TLS, WebSocket) run on other goroutines, in steps that the loop paces.
// After them, the loop decrypts and unframes by itself, and the machine sees a plain stream.Conn.
//
// A link to a node of the same host is a pair of rings in shared memory (ring.go), and otherwise like any other.
//
// A PeerPort shares one address between peer links and the catalog's services.
//
// Methods of Loop must be called on the loop (from the machine, a handler or a posted task) unless
// their comments say otherwise. Listener and PeerPort are safe for concurrent use.
package eventloop
