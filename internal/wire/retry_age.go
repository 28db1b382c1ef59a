package wire

import (
	"math"
	"time"
)

// AddRetryAge adds age, rounded up, to the retry age of a repeated attempt.
func (h *PublishHeader) AddRetryAge(age time.Duration) {
	if h.RetryAgeMillis != 0 {
		ageMillis := uint64((age + time.Millisecond - 1) / time.Millisecond)
		h.RetryAgeMillis = uint32(min(uint64(h.RetryAgeMillis)+ageMillis, math.MaxUint32))
	}
}

// AddRetryAge adds age to the retry age of an encoded publish command, in place. It leaves other commands unchanged.
func AddRetryAge(command []byte, age time.Duration) []byte {
	var publish PublishCommand
	if CommandKind(command[0]) != CommandPublish || publish.Decode(command) != nil || publish.RetryAgeMillis == 0 {
		return command
	}
	publish.AddRetryAge(age)
	return publish.Append(command[:0])
}
