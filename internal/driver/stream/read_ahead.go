package stream

// ReadAhead returns the unconsumed bytes of a paused Conn, after it has read on until there are about maxBytes. The end of the
// stream still waits for the resume. The result is valid until the next call of the driver, and nil if conn cannot do that.
// It must not be called from a HandleData.
func ReadAhead(conn Conn, maxBytes int) []byte {
	if reader, canRead := conn.(interface{ ReadAhead(maxBytes int) []byte }); canRead {
		return reader.ReadAhead(maxBytes)
	}
	return nil
}
