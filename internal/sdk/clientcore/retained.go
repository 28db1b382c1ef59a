package clientcore

// RequestSuccessors must directly follow a SubscribeFilter with wire.StartRetained. Each retained message is then
// followed by the stored messages of its topic that succeed it.
func (s *Subscription) RequestSuccessors() { s.filter.requestsSuccessors = true }

// RequestCurrentValues must directly follow a SubscribeFilter with wire.StartRetained. The subscription may then
// deliver nothing but retained messages, which can follow its cursors, and must end or become latest-only at
// EventRetainedEnd.
func (s *Subscription) RequestCurrentValues() { s.filter.requestsCurrentValues = true }
