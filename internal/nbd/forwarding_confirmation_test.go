package nbd

import "testing"

func TestRepeatedConfirmationDoesNotAnswerTheNextProbe(t *testing.T) {
	state := forwardingState{confirmations: make(chan uint64, 1)}
	state.acceptConfirmation(1, 100)
	<-state.confirmations
	state.acceptConfirmation(1, 100)
	state.acceptConfirmation(2, 7)
	if actual := <-state.confirmations; actual != 7 {
		t.Errorf("the second probe was answered with lastWriteNumber=%d, expected 7", actual)
	}
}
