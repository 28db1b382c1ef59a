package stream

// Resetter is a Conn whose end can overtake the bytes that it has not sent yet.
type Resetter interface {
	// ResetOnClose makes Close discard the bytes that the network has not taken by then, and reset the connection.
	ResetOnClose()
}

// ResetOnClose calls the method of that name if conn has it.
func ResetOnClose(conn Conn) {
	if resetter, canReset := conn.(Resetter); canReset {
		resetter.ResetOnClose()
	}
}

// CrashResetter is implemented by a Conn that can choose how its connection ends if the process dies.
type CrashResetter interface {
	// SetResetOnCrash selects a reset instead of an end without TLS's close_notify. It has no effect without TLS, or on Close.
	SetResetOnCrash(isEnabled bool)
}

// SetResetOnCrash calls the method of that name if conn has it.
func SetResetOnCrash(conn Conn, isEnabled bool) {
	if resetter, canReset := conn.(CrashResetter); canReset {
		resetter.SetResetOnCrash(isEnabled)
	}
}
