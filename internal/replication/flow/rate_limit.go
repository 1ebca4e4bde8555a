package flow

import (
	"math"
	"time"
)

// BurstDuration is how much of its rate a RateLimit saves while it is unused.
const BurstDuration = 200 * time.Millisecond

// installmentDuration is how much of the bandwidth one request is charged at a time.
const installmentDuration = 50 * time.Millisecond

// RateLimit limits requests and their bytes with two token buckets. The zero value has no limit.
type RateLimit struct {
	requests, bytes tokenBucket
	refillTime      time.Duration
}

type tokenBucket struct {
	// perSecond is 0 if there is no limit.
	perSecond float64
	tokens    float64
	// awaitedTokens is the cost of the request that waits. The bucket grows by that much, so that a
	// request above the burst passes, and a late timer loses no tokens.
	awaitedTokens float64
}

// SetRates changes the limits. 0 means no limit. A new limit starts with its burst.
func (l *RateLimit) SetRates(now time.Duration, requestsPerSecond, bytesPerSecond uint64) {
	l.refillBuckets(now)
	l.requests.setRate(float64(requestsPerSecond))
	l.bytes.setRate(float64(bytesPerSecond))
}

// AdmitRequest charges a request and returns 0, or returns the delay before it may be offered again.
func (l *RateLimit) AdmitRequest(now time.Duration, byteCount uint32) time.Duration {
	l.refillBuckets(now)
	delay := max(l.requests.awaitTokens(1), l.bytes.awaitTokens(float64(byteCount)))
	if delay == 0 {
		l.requests.takeAwaitedTokens()
		l.bytes.takeAwaitedTokens()
	}
	return delay
}

// ChargeInstallment charges the next part of a request that still owes owedBytes, and the request
// itself with the last part. If delay is not 0 it has charged nothing, as in AdmitRequest.
func (l *RateLimit) ChargeInstallment(now time.Duration, owedBytes uint32) (remainingBytes uint32, delay time.Duration) {
	installmentBytes := l.getInstallmentBytes(owedBytes)
	l.refillBuckets(now)
	if installmentBytes == owedBytes {
		delay = l.AdmitRequest(now, owedBytes)
	} else if delay = l.bytes.awaitTokens(float64(installmentBytes)); delay == 0 {
		l.bytes.takeAwaitedTokens()
	}
	if delay > 0 {
		return owedBytes, delay
	}
	return owedBytes - installmentBytes, 0
}

// GetInstallmentTime returns how much of the stricter limit the next ChargeInstallment takes.
func (l *RateLimit) GetInstallmentTime(owedBytes uint32) time.Duration {
	installmentBytes := l.getInstallmentBytes(owedBytes)
	duration := l.bytes.getRefillTime(float64(installmentBytes))
	if installmentBytes < owedBytes {
		return duration
	}
	return max(duration, l.requests.getRefillTime(1))
}

func (l *RateLimit) getInstallmentBytes(owedBytes uint32) uint32 {
	if l.bytes.perSecond == 0 {
		return owedBytes
	}
	return uint32(min(float64(owedBytes), math.Ceil(l.bytes.perSecond*installmentDuration.Seconds())))
}

func (l *RateLimit) refillBuckets(now time.Duration) {
	l.requests.addTokens(now - l.refillTime)
	l.bytes.addTokens(now - l.refillTime)
	l.refillTime = now
}

func (b *tokenBucket) getBurst() float64 { return max(b.perSecond*BurstDuration.Seconds(), 1) }

func (b *tokenBucket) setRate(perSecond float64) {
	isNew := b.perSecond == 0
	b.perSecond = perSecond
	if isNew {
		b.tokens = b.getBurst()
	}
}

func (b *tokenBucket) addTokens(elapsed time.Duration) {
	b.tokens = min(b.tokens+b.perSecond*elapsed.Seconds(), b.getBurst()+b.awaitedTokens)
}

func (b *tokenBucket) awaitTokens(cost float64) time.Duration {
	b.awaitedTokens = cost
	return b.getRefillTime(cost - b.tokens)
}

func (b *tokenBucket) getRefillTime(tokens float64) time.Duration {
	if b.perSecond == 0 || tokens <= 0 {
		return 0
	}
	return time.Duration(math.Ceil(tokens / b.perSecond * float64(time.Second)))
}

func (b *tokenBucket) takeAwaitedTokens() {
	b.tokens -= b.awaitedTokens
	b.awaitedTokens = 0
}
