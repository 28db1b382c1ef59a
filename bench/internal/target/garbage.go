package target

// Garbage is a generous estimate of the memory that a client allocates per operation, and of the copies that
// it makes of a payload.
type Garbage struct {
	PublishBytes, PublishCopyCount   float64
	DeliveryBytes, DeliveryCopyCount float64
	SubscribeBytes, ConnectBytes     float64
}

// EstimateGarbage returns the estimate for the configured client.
func (c *Config) EstimateGarbage() Garbage {
	garbage := Garbage{SubscribeBytes: 4 << 10, ConnectBytes: 16 << 10}
	if len(c.CACertificate) > 0 {
		garbage.PublishBytes, garbage.DeliveryBytes, garbage.ConnectBytes = 64, 64, 128<<10
	}
	switch c.Name {
	case NATSCore, NATSMQTT:
		garbage.DeliveryBytes, garbage.DeliveryCopyCount, garbage.ConnectBytes = garbage.DeliveryBytes+192, 1.1, 128<<10
	case NATSJetStream:
		garbage.PublishBytes, garbage.PublishCopyCount = 2<<10, 1.1
		garbage.DeliveryBytes, garbage.DeliveryCopyCount, garbage.ConnectBytes = 2<<10, 1.1, 128<<10
	}
	return garbage
}
