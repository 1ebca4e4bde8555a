package nbd

import "testing"

func TestRepeatedConfirmationDoesNotAnswerTheNextProbe(t *testing.T) {
	state := forwardingState{confirmations: make(chan confirmation, 1), previous: &previousForwardingState{}}
	state.acceptNumberedConfirmation(1, 100)
	<-state.confirmations
	state.acceptNumberedConfirmation(1, 100)
	state.acceptNumberedConfirmation(2, 7)
	if actual := (<-state.confirmations).lastWriteNumber; actual != 7 {
		t.Errorf("the second probe was answered with lastWriteNumber=%d, expected 7", actual)
	}
}
