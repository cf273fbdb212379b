package jail

import (
	"time"

	"golang.org/x/sys/unix"
)

// OnExit hears of a child that init has reaped.
type OnExit func(pid int, status unix.WaitStatus, used Usage)

// Usage is that of a process and of all that it has waited for.
type Usage struct {
	CPU time.Duration
	// PeakMemory is the largest resident set among them, in bytes.
	PeakMemory uint64
}

// usageOf decodes a struct rusage.
func usageOf(rusage []byte) Usage {
	word := func(i int) uint64 { return le.Uint64(rusage[8*i:]) }
	return Usage{CPU: time.Duration(word(0)+word(2))*time.Second + time.Duration(word(1)+word(3))*time.Microsecond, PeakMemory: word(4) << 10}
}
