package process

import (
	"fmt"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/wire/phase"
)

// A sandbox's clocks run from the start of its restore, and a time namespace cannot be set once it has a process. But a process
// with one thread can move to a new one. So a restore does all that is slow, moves its processes, and only then makes their
// threads and timers. See journal/bugs/slow-restore.md.

// leastRewind spares a quick restore the millisecond that a move takes.
const leastRewind = 2 * ClockTick

func (r *restorer) hasBearers() bool {
	return slices.ContainsFunc(r.state.Processes, func(p *state.Process) bool { return p.ParentThread != 0 })
}

// elapsed is how far the sandbox's clocks are past the capture. It is zero if they are not to stand still.
func (r *restorer) elapsed() time.Duration {
	if r.options.CapturedAt == 0 {
		return 0
	}
	return -r.clocks.until(unix.CLOCK_MONOTONIC, int64(r.options.CapturedAt))
}

// rewindClocks waits for the working set, and takes back the time that the restore has taken so far.
// Every process must still have one thread, and init's descriptors and capabilities.
func (all restorers) rewindClocks(warmed <-chan struct{}) error {
	r := all[0] // their clocks are the same
	waited := phase.Enter(r.ctx, phase.Fetch)
	<-warmed
	waited()
	lost := r.elapsed().Truncate(ClockTick) // start times are counted in ticks
	if lost < leastRewind {
		return nil
	}
	lostUptime := lost
	if r.sandbox.level >= level.Four { // the boot clock keeps pace with the wall clock
		lostUptime = 0
	}
	clocks := offsets{r.clocks.monotonic - int64(lost), r.clocks.boottime - int64(lostUptime)}
	for _, r := range all {
		if err := r.moveClocks(clocks); err != nil {
			return onHost(fmt.Errorf("putting the clocks back: %w", err))
		}
		r.clocks = clocks
		r.files.RestartTimers()
	}
	if shown := r.sandbox.machine.Load(); shown != nil {
		rewound := *shown
		rewound.UptimeOffset -= lostUptime
		r.sandbox.ShowMachine(rewound)
	}
	if r.options.Rewound != nil {
		r.options.Rewound(lost)
	}
	return nil
}

// moveClocks puts every process, and init's children to come, in a new time namespace.
func (r *restorer) moveClocks(to offsets) error {
	init := r.tasks[initPID]
	init.batch.Call(unix.SYS_UNSHARE, unix.CLONE_NEWTIME)
	opened := init.batch.Call(unix.SYS_OPEN, "/proc/self/ns/time_for_children", unix.O_RDONLY|unix.O_CLOEXEC)
	if err := init.flush(); err != nil {
		return err
	}
	mono, boot := unix.NsecToTimespec(to.monotonic), unix.NsecToTimespec(to.boottime)
	text := fmt.Appendf(nil, "monotonic %d %d\nboottime %d %d\n", mono.Sec, mono.Nsec, boot.Sec, boot.Nsec)
	if err := os.WriteFile(tracee.Path(r.sandbox.init, "timens_offsets"), text, 0); err != nil {
		return err
	}
	namespace := int(opened.Result())
	if err := r.eachCrew(func(c crew) error {
		for _, m := range c {
			m.batch.Call(unix.SYS_SETNS, namespace, unix.CLONE_NEWTIME)
		}
		return c.flush()
	}); err != nil {
		return err
	}
	init.batch.Call(unix.SYS_CLOSE, namespace)
	return init.flush()
}
