package stall

import "time"

// A Wait is what a thread waits for.
type Wait int

// The waits.
const (
	// Asleep is no wait for the host: a pipe, a child, a timer.
	Asleep Wait = iota
	// Runnable has a core or wants one.
	Runnable
	// ForFile is for lazyfs, and ForMemory for the pager.
	ForFile
	ForMemory
	// ForPage is for a page of a file, from lazyfs or the disk.
	ForPage
	// ForDisk is for the host's disk.
	ForDisk
	// ForWriteBack is for the same, as the kernel holds back a writer that has too many dirty pages.
	ForWriteBack
	// ForSharedFile is for the lock of an inherited file, which all sandboxes of the host share.
	ForSharedFile
	// ForDaemon is for the answer to a system call.
	ForDaemon
	// ForOther is any other wait that no signal ends. Its own threads may be why, so it counts only during an outage.
	ForOther

	waits
)

// OnHost reports whether the host may be why a thread waits.
func (w Wait) OnHost() bool { return w > Runnable }

// A Look is what a sandbox's threads are doing, and what they have done since the last look.
type Look struct {
	Elapsed time.Duration
	// Threads counts them by what they wait for now.
	Threads [waits]int
	// Answers is how often those that wait for the host have been woken.
	Answers int
	// Unbroken is the longest that one of those has been seen waiting without being woken.
	Unbroken time.Duration
	// Restoring says that it is being started or woken, and so waits for whatever is out.
	Restoring bool
	// Used is its time on cores, and Delayed that for which its threads have waited for one.
	Used, Delayed time.Duration
	// CPUs is how many cores it is owed.
	CPUs int
	// Ordinary is how much of a wait for the daemon an idle host would have cost it too.
	Ordinary time.Duration
	// Neighbours is the share of the disk's work that has been for others, while its writers have been held back.
	Neighbours float64
}

// Loading counts the threads that may be waiting for the store.
func (l Look) Loading() int {
	return l.Threads[ForFile] + l.Threads[ForMemory] + l.Threads[ForPage] + l.Threads[ForDaemon]
}

// Writing counts the threads that may be waiting for the disk.
func (l Look) Writing() int { return l.Threads[ForDisk] + l.Threads[ForWriteBack] + l.Threads[ForPage] }

// Waiting counts the threads that may be waiting for the host.
func (l Look) Waiting() (count int) {
	for wait, threads := range l.Threads {
		if Wait(wait).OnHost() {
			count += threads
		}
	}
	return count
}

// Hindered estimates for how long the sandbox had work to do, and did not run.
func (l Look) Hindered() time.Duration {
	still := max(l.Elapsed-l.Used, 0)
	if l.Restoring || l.Threads[Runnable]+l.Waiting() > 0 {
		return still
	}
	return min(still, l.Delayed)
}

// Demand estimates how many cores the sandbox wants. A thread that waits for its host counts as half, as the host's own
// processes work for it meanwhile. One that waits for the store, or for a part that does not answer, counts as nothing.
func (l Look) Demand(c Conditions) float64 {
	wanted := max(float64(l.Threads[Runnable]), float64(l.Used+l.Delayed)/float64(max(l.Elapsed, 1)))
	if c.Outage.Reason != "" || c.Store.Busy && l.Loading() > 0 {
		return wanted
	}
	return wanted + float64(l.Waiting())/2
}

// An Outage is a part of the host, or the store, that does not answer. No sandbox can bring one about. The zero value is none.
type Outage struct {
	Since  time.Time
	Cause  Cause
	Reason string
	// Partial says that other requests are answered as ever, so that only a long wait can be for this.
	Partial bool
}

// A Part is the store or the disk, between two looks.
type Part struct {
	Busy, Slow bool
	// Work is how long what it has done for the whole host would take at the least speed.
	Work time.Duration
	// Bytes is how many the store has sent to the host.
	Bytes int64
	// Waiting counts the threads of all sandboxes that may be waiting for it.
	Waiting int
}

// beyondOwn returns how much of a wait its work for that many threads does not explain.
func (p Part) beyondOwn(elapsed time.Duration, threads int) time.Duration {
	return elapsed - p.Work*time.Duration(threads)/time.Duration(max(p.Waiting, threads, 1))
}

// Conditions are those of the host between two looks.
type Conditions struct {
	Outage      Outage
	Store, Disk Part
	// FileHeld says that the daemon is keeping a thread waiting that has the lock of an inherited file.
	FileHeld bool
}

// A Verdict says what a sandbox has lost between two looks.
type Verdict struct {
	// Fault says that it waits for the outage. The rest is then empty.
	Fault bool
	// Waited is for its data or its disk, and is reported under Cause. Cores is for those. Both stop its deadlines.
	Waited, Cores time.Duration
	Cause         Cause
	// Brief is the rest of its waits for the host's own servers. It is lost too, but stops no deadline.
	Brief time.Duration
	// Fetched is its share of the store's bytes.
	Fetched int64
	// Late is what a slow part has cost it, for Reason. It is negative if that part has done more than its least.
	Late   time.Duration
	Reason string
}

// The reasons for being late.
const (
	SlowStore  = "the store was slow"
	SlowDisk   = "its host's disk was slow"
	SharedFile = "another sandbox kept it from a file"
)

// Judge is rule 9 for waits that nobody has announced. A thread that waits at a look is taken to have waited since the one before.
// That is right on average, as looks come at random times.
func Judge(l Look, c Conditions) (v Verdict) {
	answer := LocalAnswer
	if c.Store.Busy || l.Threads[ForMemory] > 0 {
		answer = QuickAnswer
	}
	unanswered := func(answer time.Duration) time.Duration { return max(l.Elapsed-time.Duration(l.Answers)*answer, 0) }
	stuck := l.Waiting() > 0 && unanswered(QuickAnswer) > l.Elapsed*9/10
	if c.Outage.Reason != "" && (l.Restoring || stuck && (!c.Outage.Partial || l.Unbroken >= Tolerated)) {
		return Verdict{Fault: true}
	}

	switch {
	case c.Store.Slow && l.Loading() > 0 && stuck:
		v.Waited, v.Cause = unanswered(answer), Store
		v.Late, v.Reason = c.Store.beyondOwn(l.Elapsed, l.Loading()), SlowStore
	case l.Threads[ForSharedFile] > 0 && l.Threads[ForFile] == 0:
		v.Waited, v.Cause = unanswered(answer), Host
		// Otherwise the lock goes from sibling to sibling as fast as they get cores, and a want of those is no fault.
		if c.FileHeld || c.Store.Slow || l.Unbroken >= BusyFilesSilence {
			v.Late, v.Reason = min(l.Unbroken, l.Elapsed), SharedFile
		}
	case c.Disk.Slow && l.Writing() > 0 && (!c.Store.Busy || l.Loading() == 0):
		v.Waited, v.Cause = max(c.Disk.beyondOwn(l.Elapsed, l.Writing()), 0), Host
		v.Late, v.Reason = l.Elapsed-c.Disk.Work, SlowDisk // sharing a disk that is fast enough is like sharing cores
	case c.Store.Busy && l.Loading() > 0:
		v.Waited, v.Cause = unanswered(answer), Store
	case l.Threads[ForFile]+l.Threads[ForMemory] > 0:
		v.Waited, v.Cause = unanswered(answer), Host
	}
	v.Fetched = c.Store.Bytes * int64(l.Loading()) / int64(max(c.Store.Waiting, l.Loading(), 1))
	// One that keeps all its cores busy meanwhile has lost nothing.
	owed := l.Elapsed * time.Duration(l.CPUs)
	v.Waited = min(v.Waited, max(owed-l.Used, 0))

	// It loses the part of what it wanted, up to what it is owed, that it did not get.
	if wanted := min(l.Used+l.Delayed, owed); wanted > l.Used {
		if share := float64(wanted-l.Used) / float64(max(wanted, l.Elapsed)); share >= LeastCoreShare {
			v.Cores = min(time.Duration(share*float64(l.Elapsed)), l.Elapsed-v.Waited)
		}
	}
	v.Brief = max(l.served()-v.Waited-v.Cores, 0)
	return v
}

// served estimates for how long the sandbox has waited for lazyfs, the pager, the daemon and its neighbours' writes. It forgives no answer,
// because a program's own timer runs on however the wait is divided. Threads that have the sandbox's cores meanwhile lose nothing.
func (l Look) served() time.Duration {
	span, waiting := l.Elapsed, l.Threads[ForFile]+l.Threads[ForMemory]+l.Threads[ForPage]+l.Threads[ForSharedFile]
	if waiting == 0 && l.Threads[ForWriteBack] > 0 && l.Threads[ForDaemon] == 0 {
		span, waiting = time.Duration(l.Neighbours*float64(span)), l.Threads[ForWriteBack]
	} else if waiting == 0 {
		span, waiting = l.Elapsed-l.Ordinary, l.Threads[ForDaemon]
	}
	wanted := max(min(waiting+l.Threads[Runnable], l.CPUs), 1)
	return span * time.Duration(min(waiting, max(wanted-l.Threads[Runnable], 0))) / time.Duration(wanted)
}

// A CallTime is the time that a sandbox's recent calls to the daemon would take on an idle host. Every sandbox pays that
// for each program that it starts, so it is not lost. The zero value has MostCallTime in hand.
type CallTime struct {
	calls int64
	spent time.Duration
}

// Ordinary returns Look.Ordinary for a sandbox that has made that many calls in all.
func (c *CallTime) Ordinary(l Look, calls int64) (ordinary time.Duration) {
	c.spent, c.calls = max(c.spent-time.Duration(max(calls-c.calls, 0))*DaemonCall, 0), calls
	if l.Threads[ForDaemon] > 0 {
		ordinary = min(MostCallTime-c.spent, l.Elapsed)
	}
	c.spent += ordinary
	return ordinary
}
