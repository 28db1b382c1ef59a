package wire

import "time"

// UnlinkedBrokers tells a broker which others a gateway has no link to. It replaces the session's
// previous list, and is answered with a ProxyRoute for each shard that follows one of them.
type UnlinkedBrokers struct {
	Nodes []NodeID
}

// Append appends the frame.
func (f *UnlinkedBrokers) Append(buffer []byte) []byte {
	return f.appendFrame(buffer, TypeUnlinkedBrokers)
}

func (f *UnlinkedBrokers) appendFrame(buffer []byte, frameType Type) []byte {
	buffer, start := BeginFrame(buffer, frameType)
	for _, node := range f.Nodes {
		buffer = AppendUint64(buffer, uint64(node))
	}
	return EndFrame(buffer, start)
}

// Decode parses the frame's body.
func (f *UnlinkedBrokers) Decode(body []byte) error {
	r := NewReader(body)
	for f.Nodes = nil; r.HasMore(); {
		f.Nodes = append(f.Nodes, NodeID(r.ReadUint64()))
	}
	return r.Finish("unlinked brokers frame")
}

// SlowBrokers is like UnlinkedBrokers, for the brokers to which the gateway's link is slow.
type SlowBrokers struct {
	UnlinkedBrokers
}

// Append appends the frame.
func (f *SlowBrokers) Append(buffer []byte) []byte { return f.appendFrame(buffer, TypeSlowBrokers) }

// ProxyRoute is a follower's offer to forward a shard's proposals to a leader to which the gateway has no
// link or a slow one. It has no Version and no CommitPoints. With Leader = 0 it withdraws the offer.
type ProxyRoute struct {
	Route
}

// Append appends the frame.
func (f *ProxyRoute) Append(buffer []byte) []byte { return f.appendFrame(buffer, TypeProxyRoute) }

// ProxiedPropose is a gateway's Propose that a follower forwards to its leader.
type ProxiedPropose struct {
	Origin NodeID
	// Age bounds the time on the first link, so that both links together stay within MaxLinkAge.
	Age     time.Duration
	Propose Propose
}

// Append appends the frame.
func (f *ProxiedPropose) Append(buffer []byte) []byte {
	buffer, start := BeginFrame(buffer, TypeProxiedPropose)
	return EndFrame(f.Propose.Append(AppendUint64(AppendUint64(buffer, uint64(f.Origin)), uint64(f.Age))), start)
}

// PeekProxiedPropose returns the body of the Propose inside a ProxiedPropose's body. It is empty if body is too short.
func PeekProxiedPropose(body []byte) []byte { return body[min(16+HeaderBytes, len(body)):] }

// Decode parses the frame's body.
func (f *ProxiedPropose) Decode(body []byte) error {
	r := NewReader(body)
	f.Origin, f.Age = NodeID(r.ReadUint64()), time.Duration(r.ReadUint64())
	r.ReadBytes(HeaderBytes)
	if err := r.Finish("proxied propose frame"); err != nil {
		return err
	}
	return f.Propose.Decode(r.ReadRest())
}
