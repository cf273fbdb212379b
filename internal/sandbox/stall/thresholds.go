package stall

import (
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/tick"
)

// These are all the thresholds of rule 9. docs/lost-time.md has the rules that a user meets, and journal/one-meter.md says why each is as it is.
const (
	// Interval is how often the host's parts, and the threads of each sandbox that has a command, are looked at.
	Interval = tick.Interval
	// JobInterval is the same for a sandbox with no command, while neither it nor its host has trouble.
	JobInterval = time.Second

	// Tolerated is how long faults may hold a command up at a stretch without interrupting it. Those that add up
	// also interrupt it once they have, over any span, taken that much more time than they have left it.
	// A command that slow parts have cost more than that is behind.
	Tolerated = time.Second
	// CatchUp is how many seconds make up for one by which a command is behind.
	CatchUp = 20
	// LeastPatience is how long loading may stop a deadline in all, if that is more than the timeout itself.
	LeastPatience = time.Minute
	// Beyond that, the store stops it until the command has had MostFetches times what its sandbox has inherited.
	// Each second of waiting counts as at least LeastFetchRate bytes.
	MostFetches, LeastFetchRate = 2, 4 << 20
	// LongestCatchUp bounds how long a call waits for jobs that have stood still since their host put them aside.
	LongestCatchUp = time.Minute

	// LeastSilence is how long the daemon or the store must have been silent for that to be an outage.
	LeastSilence = 300 * time.Millisecond
	// LeastFilesSilence is the same for lazyfs while none of its threads runs or wants to, and BusyFilesSilence while one does.
	// The latter is also for a daemon that runs, but does not get round to its beat.
	LeastFilesSilence, BusyFilesSilence = 100 * time.Millisecond, 5 * time.Second
	// LeastDiskSilence is the same for a disk that ends no write at all, and BlindDiskSilence for one that cannot tell us that.
	LeastDiskSilence, BlindDiskSilence = time.Second, 5 * time.Second

	// A store is slow while a read has been open for over LongestRead, and a disk for SlowDiskLife after a probe took LongestProbe.
	LongestRead, LongestProbe, SlowDiskLife = 250 * time.Millisecond, 25 * time.Millisecond, 2 * time.Second
	// What a sandbox asks of a slow part is its own cost, at the least speed: LeastRate bytes a second,
	// or StoreRequest or DiskRequest for each request, whichever is more.
	LeastRate                 = 16 << 20
	StoreRequest, DiskRequest = 8 * time.Millisecond, 400 * time.Microsecond

	// Each time that a waiting thread is woken, it has had an answer. That is worth QuickAnswer of the wait if it may have
	// come from the store, or is a page of memory, and LocalAnswer otherwise. So asking much of a healthy host stops no deadline.
	QuickAnswer, LocalAnswer = 100 * time.Microsecond, 5 * time.Millisecond
	// DaemonCall is a little more than an idle host takes to answer a system call. Up to MostCallTime of that can be saved up.
	DaemonCall, MostCallTime = 500 * time.Microsecond, 10 * Interval
	// LeastCoreShare is the least part of a look that counts as a wait for cores. Waking a thread on an idle core takes time too.
	LeastCoreShare = 0.1
)
