package clientcore

// RequestSuccessors must directly follow a SubscribeFilter with wire.StartRetained. Each retained message is then
// followed by the stored messages of its topic that succeed it.
func (s *Subscription) RequestSuccessors() { s.filter.requestsSuccessors = true }
