package governor

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/host/policy"
	"github.com/forkyard/forkyard/internal/sandbox"
	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/tick"
	"github.com/forkyard/forkyard/internal/store/pack"
)

// Reading a sandbox's cgroup takes tens of microseconds, and a host has thousands. So each is read only as often as
// it can have changed, and only while the policy has a use for that.
const (
	// A sandbox is measured after each call, every inCallEvery during one, and otherwise every idleEvery unless it rests.
	inCallEvery = 200 * time.Millisecond
	idleEvery   = 3 * time.Second
	// slowEvery is for what takes a pass over all sandboxes: the memory of families, and CPU time.
	slowEvery = 500 * time.Millisecond
	// descriptorsEach is the daemon's descriptors for a sandbox and its commands.
	descriptorsEach = 16
	// A host keeps one part in leastLimitShare of its memory, whatever others take, so that its sandboxes get somewhere.
	leastLimitShare = 4
)

// A member is a sandbox that is governed.
type member struct {
	*sandbox.Sandbox
	id           policy.ID
	name, family string
	// waitingSince is as displaced has it, for its first command.
	waitingSince time.Time
	// waited is how long the fork or resume that brought it here had waited, in nanoseconds. That counts for its commands too.
	waited atomic.Int64

	// queued counts the calls that wait to begin. commanded says that it has had a command.
	queued    atomic.Int32
	commanded atomic.Bool
	// wakesQueued counts its wakes that wait for memory.
	wakesQueued atomic.Int32
	// acting is its slow action, as a policy.Verb. changed says that one has ended since it was measured.
	acting  atomic.Int32
	changed atomic.Bool
	// uncapturable is as policy.Sandbox has it. blamed says that its own growth had spent the memory when that became so.
	uncapturable, blamed atomic.Bool
	// callOffPark ends its last ParkBusy.
	callOffPark atomic.Pointer[context.CancelFunc]
	// kept is the written memory that its last offload left.
	kept atomic.Uint64
	// These are as policy.Sandbox has them, as of the last measurement of the disk.
	files, local, taken, dirty atomic.Uint64

	// wantsHold is the hold that the policy has asked for, and held the one in force. Either may be nil.
	wantsHold, held atomic.Pointer[hold]
	holding         sync.Mutex

	// footprint, and unsaved with its offloaded memory, were measured in footprintIn. diskAccount.measuring guards them.
	footprint   disk.Footprint
	unsaved     uint64
	footprintIn sandbox.Rest

	// The others belong to the loop.
	sampled    policy.Sandbox
	measuredAt time.Time
	// measuredInCall says that its memory may have been a command's.
	measuredInCall bool
	// sampledIn is when its activity was last sampled, and measuredIn its memory.
	sampledIn, measuredIn sandbox.Rest
	// lastRan is as its Activity has it, and cpuRan what that was when its CPU time was last read.
	lastRan, cpuRan time.Time
}

func readLimits(config Config) policy.Sample {
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files) // cannot fail for this resource
	return policy.Sample{
		Memory:       policy.Memory{Limit: config.Whole.Ceiling(), Ceiling: config.Sandboxes.Ceiling()},
		Cores:        runtime.NumCPU(),
		MaxThreads:   config.Sandboxes.MaxProcesses(),
		MaxSandboxes: int(files.Cur / descriptorsEach),
	}
}

// sample measures the host. It returns the members too, in the same order.
func (l *loop) sample() (policy.Sample, []*member) {
	sample := l.limits
	sample.Now = l.now()
	sample.Store = policy.Store(l.store.Load())
	sample.Threads = l.config.Sandboxes.Threads()

	// These fail only once the warden has ended us.
	sandboxes, _ := l.config.Sandboxes.Memory()
	services, _ := l.config.Services.Memory()
	// Hosts that share a machine may have been given more, between them, than it has.
	sample.Memory.Limit = min(max(l.measureOthers(), sample.Memory.Limit/leastLimitShare), sample.Memory.Limit)
	sample.Memory.Used = l.config.Whole.MemoryTotal()
	// A large read that waits counts as made, so that others are parked for it.
	toRead, toWrite := l.runtime.AwaitedRoom()
	sample.Memory.Private = sandboxes.Private + l.runtime.PagingBytes() + toRead
	if toWrite > 0 {
		sample.DiskAwaited = l.diskForWrite(toWrite)
	}
	sample.Memory.Names = l.config.Sandboxes.Names()
	sample.Memory.SharedInUse = l.measureShared()
	sample.Memory.Unwritten = l.runtime.UnwrittenBytes()
	l.disk.unwritten.Store(sample.Memory.Unwritten)
	sample.Memory.Services = services.Anonymous + l.config.Scratch.MemoryBytes() + sample.Memory.Unwritten
	// A pause on a full disk may have the memory that nobody holds, but for an eighth of all, and what it needs to reach the store.
	l.config.Scratch.AllowMemory(pack.SpillMemory + less(sample.Memory.Limit/8*7, sandboxes.Private+services.Anonymous+sample.Memory.Unwritten+sample.Memory.SharedInUse))
	sample.Memory.SharedEvicted = l.runtime.SharedEvicted()
	sample.Memory.Stalled = l.runtime.Frozen() + l.config.Sandboxes.MemoryStall()

	// Growth is counted from the first sample in which room is short, so nothing in that one may be stale.
	diskIsDue := !time.Now().Before(l.nextDisk) || sample.Store != policy.StoreHasRoom && !l.watch.Growth
	if diskIsDue {
		l.measureDisk(sample)
	}
	sample.DiskFree = l.disk.unclaimed()
	sample.DiskUsed, sample.StoreUsed = l.disk.used.Load(), l.storeUsed.Load()

	watchGrowth := l.watch.Growth || sample.Store != policy.StoreHasRoom || sample.DiskFree < l.settings.DiskLow

	members := l.list()
	sample.Sandboxes = slices.Grow(l.spare[:0], len(members))[:len(members)]
	l.current, l.spare = sample.Sandboxes, l.current
	cpuIsDue := l.cpuIsDue()
	for i, m := range members {
		hadCommand := m.sampled.Commands > 0
		l.sampleActivity(m)
		// Its siblings' commands queue for what a command has needed, even if that was on a calm host.
		follow := hadCommand && m.sampled.Commands > 0 && m.lastRan.After(m.measuredAt) || m.measuredInCall && !m.sampled.InCall
		measure := diskIsDue && watchGrowth || (l.watch.Memory || follow) && l.mayHaveChanged(m)
		if measure {
			m.measureMemory()
		}
		if cpuIsDue && m.lastRan.After(m.cpuRan) || (cpuIsDue || measure) && m.sampled.InCall {
			m.measureCPU()
		}
		sample.Sandboxes[i] = m.sampled
	}
	return sample, members
}

// measureOthers returns the memory that others leave the host. The kernel visits every disk of the machine for that, so
// it is read again only after long enough to keep its cost to a small part of the cores.
func (l *loop) measureOthers() uint64 {
	const parts = 200
	if began := time.Now(); !began.Before(l.nextOthers) {
		l.leftByOthers = l.config.Whole.LeftByOthers()
		l.nextOthers = began.Add(min(parts*time.Since(began)/time.Duration(l.limits.Cores), slowEvery*l.crowding()))
	}
	return l.leftByOthers
}

// measureShared returns the last measurement, and starts another if that is due.
func (l *loop) measureShared() uint64 {
	if !l.watch.Memory {
		l.sharedInUse.Store(0)
	} else if time.Since(l.measuredShared) >= slowEvery && !l.measuringShared.Swap(true) {
		l.measuredShared = time.Now()
		within := l.watch.ActiveWithin
		go func() {
			defer l.measuringShared.Store(false)
			l.sharedInUse.Store(l.runtime.SharedInUse(within))
		}()
	}
	return l.sharedInUse.Load()
}

// measureDisk also chooses when to do so again: the sooner, the sooner the disk could be full.
func (l *loop) measureDisk(sample policy.Sample) {
	began := time.Now()
	l.disk.measure(sample.Memory.Private)
	room := less(l.disk.unclaimed(), l.settings.DiskCritical)
	wait := time.Duration(float64(room) / coreWriteRate / float64(sample.Cores) / 2 * float64(time.Second))
	if sample.Store != policy.StoreHasRoom {
		wait = min(wait, tick.Interval)
	}
	l.nextDisk = time.Now().Add(min(max(wait, 2*time.Since(began)), max(slowEvery, l.interval())))
}

// cpuIsDue is true once the sandboxes have used enough between them for one to have become a long job.
func (l *loop) cpuIsDue() bool {
	if time.Since(l.measuredCPU) < slowEvery {
		return false
	}
	l.measuredCPU = time.Now()
	total := time.Duration(l.config.Sandboxes.CPUMicros()) * time.Microsecond
	if total-l.cpuTotal < l.settings.CPUBurst/4 {
		return false
	}
	l.cpuTotal = total
	return true
}

func (l *loop) mayHaveChanged(m *member) bool {
	// One that rests can only lose memory, which the kernel takes when there is little.
	age := l.stepped.Sub(m.measuredAt)
	if m.sampledIn != 0 && m.sampledIn == m.measuredIn && !m.changed.Load() && (!l.watch.Closely || age < l.crowding()*idleEvery) {
		return false
	}
	if m.sampled.InCall {
		return age >= inCallEvery-tick.Interval
	}
	calledSince := m.sampled.LastCall > m.measuredAt.Sub(l.began)
	return !m.sampled.Parked && (calledSince || m.changed.Load() || age >= idleEvery)
}

// sampleActivity reads what costs no system call.
func (l *loop) sampleActivity(m *member) {
	s := &m.sampled
	// First, so that an action which ends meanwhile is not taken to have done nothing.
	acted := s.Acting != policy.NoVerb
	s.Acting = policy.Verb(m.acting.Load())
	s.ID = m.id
	s.Queued = m.queued.Load() > 0
	s.Files = m.files.Load()
	s.Local, s.Taken, s.Dirty = m.local.Load(), m.taken.Load(), m.dirty.Load()
	wasStopped := s.Stopped
	s.Stopped = m.Resources.Stopped()
	s.Held = policy.NoReason
	if h := m.wantsHold.Load(); h != nil {
		s.Held = h.why
	}
	if !m.sampledIn.Renew(m.Sandbox) && !acted && s.Stopped == wasStopped {
		return
	}
	activity := m.Activity()
	since := activity.ResidentSince.Sub(l.began)
	if activity.Parked || since != s.ResidentSince {
		s.Private, s.Offloadable, s.Cached = 0, 0, 0
		m.kept.Store(0)
		m.changed.Store(true)
	}
	m.lastRan = activity.LastRan
	s.Parked = activity.Parked
	s.ResidentSince = since
	s.Waking = activity.Waking
	s.Blocked = activity.Blocked || s.Stopped || m.wakesQueued.Load() > 0
	s.InCall, s.Connected = activity.InCall, activity.Connected
	s.Hindered = activity.Hindered
	s.Commands = m.Stalls().Commands()
	s.Demand = activity.Demand
	s.DemandAt = activity.DemandAt.Sub(l.began)
	s.LastCall = activity.LastCall.Sub(l.began)
	s.Offloaded = m.OffloadedBytes()
	s.WantsCompaction = m.Scratch.WantsCompaction()
	s.Uncapturable = m.uncapturable.Load() && !activity.Parked
	s.Weight = m.Resources.CPUWeight()
	s.Priority = policy.Priority(slices.Index(priorities[:], activity.Priority))
}

var priorities = [...]jail.Priority{policy.Normal: jail.Normal, policy.Lowered: jail.Lowered, policy.Background: jail.Background, policy.Throttled: jail.Throttled}

func (m *member) measureMemory() {
	m.changed.Store(false)
	m.measuredAt, m.measuredIn, m.measuredInCall = time.Now(), m.Rest(), m.sampled.InCall
	memory := m.Resources.Memory()
	m.sampled.Private = memory.Private
	m.sampled.Cached = memory.Total - memory.Private
	m.sampled.Offloadable = less(memory.Private, memory.Kernel+m.kept.Load())
}

func (m *member) measureCPU() {
	m.cpuRan = m.lastRan
	// It reads as less for a moment while a sandbox is being parked.
	if now := m.Resources.CPUTime(); now > m.sampled.CPU {
		m.sampled.CPU = now
		m.sampled.RefusedForks, m.sampled.ManyThreads = m.Resources.RefusedForks()
	}
}

// runQueue reads the machine's count of runnable threads, whichever of its cores this host may use.
type runQueue struct {
	loadavg *os.File
	cores   int
}

func openRunQueue() *runQueue {
	// Without these the machine counts as idle.
	loadavg, _ := os.Open("/proc/loadavg")
	stat, _ := os.ReadFile("/proc/stat")
	return &runQueue{loadavg, max(strings.Count(string(stat), "\ncpu"), runtime.NumCPU())}
}

func (q *runQueue) perCore() float64 {
	var text [128]byte
	n, _ := unix.Pread(int(q.loadavg.Fd()), text[:], 0)
	before, _, _ := bytes.Cut(text[:max(n, 0)], []byte("/"))
	runnable, _ := strconv.Atoi(string(before[bytes.LastIndexByte(before, ' ')+1:]))
	return float64(max(runnable-1, 0)) / float64(q.cores) // less this thread
}

func (q *runQueue) close() { _ = q.loadavg.Close() }

// A recorder keeps samples for the policy's tests to replay. A nil one keeps nothing.
type recorder struct {
	file *os.File
	next time.Duration
}

func openRecorder(path string) *recorder {
	if path == "" {
		return nil
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		slog.Warn("cannot record samples", "error", err)
		return nil
	}
	return &recorder{file: file}
}

func (r *recorder) record(sample policy.Sample) {
	if r != nil && sample.Now >= r.next {
		r.next = sample.Now + time.Second
		_ = json.NewEncoder(r.file).Encode(sample) // a recording is no reason to stop
	}
}

func (r *recorder) close() {
	if r != nil {
		_ = r.file.Close()
	}
}
