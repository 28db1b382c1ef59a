package stream

// InputPostponer is a Conn whose reads can wait for the end of a fan-out.
type InputPostponer interface {
	// SetInputPostponable permits that, for a client whose input carries no messages. Its withdrawal also ends a
	// postponement that has begun.
	SetInputPostponable(isPostponable bool)
}

// SetInputPostponable calls the method of that name if conn has it.
func SetInputPostponable(conn Conn, isPostponable bool) {
	if postponer, canPostpone := conn.(InputPostponer); canPostpone {
		postponer.SetInputPostponable(isPostponable)
	}
}
