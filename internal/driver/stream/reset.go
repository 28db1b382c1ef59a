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
