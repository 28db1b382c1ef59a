package wire

// OriginHeader names the session of an MQTT publisher that has a subscription with No Local.
const OriginHeader = "$origin"

// IsServerHeader reports whether only a gateway may set the header name, because gateways or handlers trust it.
func IsServerHeader(name []byte) bool {
	return string(name) == OriginHeader || string(name) == OriginalPositionHeader || string(name) == ExpiryStartHeader
}

// OmitServerHeaders returns a client's headers without those of IsServerHeader. It removes rather than refuses them,
// since programs copy all headers of a message to their answer. It leaves h unchanged, and returns h if that is invalid.
func (h Headers) OmitServerHeaders() Headers {
	if len(h) == 0 {
		return h
	}
	hasServerHeader := false
	for name := range h.All() {
		hasServerHeader = hasServerHeader || IsServerHeader(name)
	}
	if !hasServerHeader || h.Validate() != nil {
		return h
	}
	kept := make(Headers, 0, len(h))
	for name, value := range h.All() {
		if !IsServerHeader(name) {
			kept = AppendBytes16(AppendBytes16(kept, name), value)
		}
	}
	return kept
}
