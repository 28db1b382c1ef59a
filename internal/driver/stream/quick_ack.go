package stream

// InputAcknowledger is a Conn whose transport delays the acknowledgments of received bytes.
type InputAcknowledger interface {
	// AcknowledgeInput sends a delayed acknowledgment at once.
	AcknowledgeInput()
}

// AcknowledgeInput calls the method of that name if conn has it.
func AcknowledgeInput(conn Conn) {
	if acknowledger, canAcknowledge := conn.(InputAcknowledger); canAcknowledge {
		acknowledger.AcknowledgeInput()
	}
}
