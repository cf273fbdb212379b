package process

import (
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"golang.org/x/sys/unix"
)

// A setting is one number that a thread or process reads and sets for itself. It is stored unless it is zero or
// the kernel does not know it.
type setting struct {
	name string
	// get is the call that reads it, with its number first. It returns the value, unless an argument is viaPointer.
	get []any
	set func(b *tracee.Batch, value uint64)
}

type viaPointer struct{}

func prctlGet(args ...any) []any { return append([]any{unix.SYS_PRCTL}, args...) }

func prctlSet(option ...any) func(*tracee.Batch, uint64) {
	return func(b *tracee.Batch, value uint64) {
		b.Call(unix.SYS_PRCTL, append(option[:len(option):len(option)], value)...)
	}
}

// Thread and process settings are set after credentials, whose change clears some of them.
var threadSettings = []setting{
	{parentDeathSignal, prctlGet(unix.PR_GET_PDEATHSIG, viaPointer{}), prctlSet(unix.PR_SET_PDEATHSIG)},
	{"no new privileges", prctlGet(unix.PR_GET_NO_NEW_PRIVS), prctlSet(unix.PR_SET_NO_NEW_PRIVS)},
	{"timer slack", prctlGet(unix.PR_GET_TIMERSLACK), prctlSet(unix.PR_SET_TIMERSLACK)},
	{"time stamp counter", prctlGet(unix.PR_GET_TSC, viaPointer{}), prctlSet(unix.PR_SET_TSC)},
	{"machine checks", prctlGet(unix.PR_MCE_KILL_GET), prctlSet(unix.PR_MCE_KILL, unix.PR_MCE_KILL_SET)},
	{"personality", []any{unix.SYS_PERSONALITY, uint32(0xffffffff)}, func(b *tracee.Batch, v uint64) { b.Call(unix.SYS_PERSONALITY, v) }},
	{"I/O priority", []any{unix.SYS_IOPRIO_GET, 1, 0}, func(b *tracee.Batch, v uint64) { b.Call(unix.SYS_IOPRIO_SET, 1, 0, v) }},
}

var processSettings = []setting{
	{"subreaper", prctlGet(unix.PR_GET_CHILD_SUBREAPER, viaPointer{}), prctlSet(unix.PR_SET_CHILD_SUBREAPER)},
	{"no huge pages", prctlGet(unix.PR_GET_THP_DISABLE), func(b *tracee.Batch, v uint64) {
		b.Call(unix.SYS_PRCTL, unix.PR_SET_THP_DISABLE, 1, v&^1)
	}},
	{"dumpable", prctlGet(unix.PR_GET_DUMPABLE), func(b *tracee.Batch, v uint64) {
		b.Call(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, v&1) // 2, for root alone, cannot be asked for
	}},
}

// These are set before a process has threads, when it is much quicker.
var memorySettings = []setting{
	{"membarrier", []any{unix.SYS_MEMBARRIER, 1 << 9}, func(b *tracee.Batch, registrations uint64) {
		for command := uint64(1); command < 1<<9; command <<= 1 {
			if registrations&command != 0 {
				b.Call(unix.SYS_MEMBARRIER, command)
			}
		}
	}},
}

func askSettings(q *question, settings []setting) map[string]uint64 {
	values := map[string]uint64{}
	for _, s := range settings {
		args := append([]any(nil), s.get[1:]...)
		var pointee *tracee.Buffer
		if last := len(args) - 1; args[last] == (viaPointer{}) {
			pointee = new(q.Out(8))
			args[last] = *pointee
		}
		get := q.Call(s.get[0].(int), args...).MayFail()
		q.then(func() error {
			value := get.Result()
			if pointee != nil {
				value = pointee.Word(0)
			}
			if get.Err() == nil && value != 0 {
				values[s.name] = value
			}
			return nil
		})
	}
	return values
}

func setSettings(b *tracee.Batch, settings []setting, values map[string]uint64) {
	for _, s := range settings {
		if value, ok := values[s.name]; ok {
			s.set(b, value)
		}
	}
}

const (
	resources = 16 // RLIM_NLIMITS
	// lockFuture is 1, with MCL_ONFAULT if that was asked for too.
	lockFuture = "lock future memory"
	// coreFilter is one more than coredump_filter, unless that is init's.
	coreFilter = "core filter"
)

// procNumbers are the attributes that only /proc shows.
type procNumbers struct {
	oomScore, loginUID int
	coreFilter         uint64
}

func readProcNumbers(pid int) (n procNumbers, err error) {
	text, _ := tracee.ReadFile(pid, "loginuid") // only kernels with auditing have it
	n.loginUID, _ = strconv.Atoi(text)
	text, _ = tracee.ReadFile(pid, "coredump_filter") // nor has every kernel this
	n.coreFilter, _ = strconv.ParseUint(strings.TrimSpace(text), 16, 32)
	if text, err = tracee.ReadFile(pid, "oom_score_adj"); err == nil {
		n.oomScore, err = strconv.Atoi(strings.TrimSpace(text))
	}
	return n, err
}

// setLoginUID must come while the process has init's root and no threads.
func setLoginUID(b *tracee.Batch, in *state.Process) {
	if in.LoginUid != nil {
		text := strconv.Itoa(int(in.GetLoginUid()))
		b.Call(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 1) // or the file is not its own
		fd := b.Call(unix.SYS_OPEN, "/proc/self/loginuid", unix.O_WRONLY).Label("login uid")
		b.Call(unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 0)
		b.Call(unix.SYS_WRITE, fd, text, len(text)).Label("login uid")
		b.Call(unix.SYS_CLOSE, fd)
	}
}

func (c *capture) askAttributes(q *question, leader *thread, scratch *tracee.Scratch, out *state.Process) {
	out.Umask = uint32(leader.status.Uint("Umask", 8))
	askCPU(q, out)
	out.Settings = askSettings(q, slices.Concat(processSettings, memorySettings))
	// Only mlockall(MCL_FUTURE) would have locked our own new mapping, and locked memory refuses this advice.
	probe := q.Call(unix.SYS_MADVISE, scratch.Addr, pageSize, unix.MADV_COLD).MayFail()
	for resource := range resources {
		limit := q.Out(16)
		q.Call(unix.SYS_GETRLIMIT, resource, limit)
		q.then(func() error {
			out.Limits = append(out.Limits, limit.Word(0), limit.Word(1))
			return nil
		})
	}
	q.then(func() error {
		if probe.Err() != nil {
			out.Settings[lockFuture] = 1
			if m, err := tracee.ReadSmapsAt(leader.TID, scratch.Addr); err == nil && m.Has("lf") {
				out.Settings[lockFuture] |= unix.MCL_ONFAULT
			}
		}
		n, err := readProcNumbers(leader.TID)
		if n.coreFilter != c.initNumbers.coreFilter {
			out.Settings[coreFilter] = n.coreFilter + 1
		}
		if n.oomScore != c.initNumbers.oomScore {
			out.OomScoreAdj = new(int32(n.oomScore))
		}
		if n.loginUID != c.initNumbers.loginUID {
			out.LoginUid = new(tracee.ReadIDMap(c.sandbox.init).Inner(uint32(n.loginUID)))
		}
		return err
	})
}

// setLimits appends the calls that lower init's limits to a program's. Where this host's are lower, they stand.
func setLimits(b *tracee.Batch, in *state.Process, highest []uint64) {
	if how := in.Settings[lockFuture]; how != 0 {
		b.Call(unix.SYS_MLOCKALL, unix.MCL_FUTURE|how&unix.MCL_ONFAULT)
	}
	for resource := range resources {
		hard := min(in.Limits[2*resource+1], highest[resource])
		b.Call(unix.SYS_SETRLIMIT, resource, b.Words(min(in.Limits[2*resource], hard), hard)).Label("resource limit")
	}
}

// setProcNumbers never gives a process shelter from the OOM killer.
func setProcNumbers(pid int, in *state.Process) error {
	if filter := in.Settings[coreFilter]; filter != 0 {
		if err := os.WriteFile(tracee.Path(pid, "coredump_filter"), []byte(strconv.FormatUint(filter-1, 10)), 0); err != nil {
			return err
		}
	}
	if in.OomScoreAdj == nil {
		return nil
	}
	score := max(in.GetOomScoreAdj(), 0)
	return os.WriteFile(tracee.Path(pid, "oom_score_adj"), []byte(strconv.Itoa(int(score))), 0)
}
