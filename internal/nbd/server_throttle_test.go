package nbd

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// recordingThrottler has the length of each request that it has charged.
type recordingThrottler struct{ lengths []uint32 }

func (r *recordingThrottler) ThrottleRequest(command Command, length uint32, _ func()) bool {
	if command != CommandFlush {
		r.lengths = append(r.lengths, GetChargedBytes(command, length))
	}
	return false
}

func TestPrepaymentExpiresAfterItsAdmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for age, expected := range map[time.Duration]bool{prepaymentLifetime - 1: true, prepaymentLifetime: false} {
			var throttle requestThrottle
			throttle.startRequest(requestHeader{command: CommandPrepay, length: 512})
			time.Sleep(time.Hour)
			throttle.restartPrepaymentLifetime()
			time.Sleep(age)
			if actual := throttle.usePrepayment(512); actual != expected {
				t.Errorf("usePrepayment returned %t at age=%s, expected %t", actual, age, expected)
			}
		}
	})
}

type delayingThrottler struct{}

func (delayingThrottler) ThrottleRequest(Command, uint32, func()) bool { return true }

func TestDelayedPrepaymentCannotBeSavedForBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := requestThrottle{throttler: delayingThrottler{}}
		throttle.startRequest(requestHeader{command: CommandPrepay, length: MaxPayloadBytes})
		throttle.restartPrepaymentLifetime()
		time.Sleep(prepaymentLifetime)
		if !throttle.startRequest(requestHeader{command: CommandRead, length: MaxPayloadBytes}) {
			t.Errorf("a read used a prepayment at age=%s, expected the limit to delay it", prepaymentLifetime)
		}
	})
}

func TestPrepaymentCoversOneRequestOfItsLength(t *testing.T) {
	var throttler recordingThrottler
	throttle := requestThrottle{throttler: &throttler}
	for _, header := range []requestHeader{
		{command: CommandPrepay, length: 512}, {command: CommandPrepay}, {command: CommandFlush},
		{command: CommandWrite, length: 4096}, {command: CommandWrite, length: 512},
		{command: CommandTrim, length: 512}, {command: CommandRead, length: 512},
	} {
		throttle.startRequest(header)
	}
	if expected := []uint32{512, 0, 4096, 512}; !slices.Equal(throttler.lengths, expected) {
		t.Errorf("the charged lengths are %v, expected %v", throttler.lengths, expected)
	}
	for range 2 * maxPrepaymentCount {
		throttle.startRequest(requestHeader{command: CommandPrepay})
	}
	if actual := len(throttle.prepayments); actual != maxPrepaymentCount {
		t.Errorf("the connection has %d prepayments, expected %d", actual, maxPrepaymentCount)
	}
}
