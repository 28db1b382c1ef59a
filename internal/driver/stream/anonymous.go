package stream

// SetAnonymous tells the driver whether conn has yet to present a valid token. At its connection limit, the driver may
// close such a connection for a new one. It does not while the reads are paused.
func SetAnonymous(conn Conn, isAnonymous bool) {
	if setter, canSet := conn.(interface{ SetAnonymous(bool) }); canSet {
		setter.SetAnonymous(isAnonymous)
	}
}
