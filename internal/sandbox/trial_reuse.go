package sandbox

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/store/chunk"
)

// A trial in a reused jail restores only the processes. The jail, its init and its disk are those of a sibling's earlier trial.
//
// This is the least that such a trial can cost. It is not sound: the files are the first sibling's, so a real one would also
// have to attach and mount the capture's own tree, and to see that the last trial has left nothing. See journal/shapes.md.

// mostTrialJails bounds those that wait for a sibling.
const mostTrialJails = 8

type trialJail struct {
	family  chunk.Hash
	sandbox *Sandbox
}

type trialJails struct {
	mu      sync.Mutex
	waiting []trialJail
	// turn has one trial run at a time, so that siblings find the jail.
	turn sync.Mutex
}

func (all *trialJails) take(family chunk.Hash) *Sandbox {
	all.mu.Lock()
	defer all.mu.Unlock()
	for i, j := range all.waiting {
		if j.family == family {
			all.waiting = append(all.waiting[:i], all.waiting[i+1:]...)
			return j.sandbox
		}
	}
	return nil
}

func (all *trialJails) put(family chunk.Hash, s *Sandbox) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.waiting = append(all.waiting, trialJail{family, s}); len(all.waiting) > mostTrialJails {
		all.waiting[0].sandbox.Destroy()
		all.waiting = all.waiting[1:]
	}
}

// restoreInReusedJail returns errRebuilt if all went well.
func (t *trials) restoreInReusedJail(ctx context.Context, c *Capture) (err error) {
	rt, family := t.sandbox.rt, t.sandbox.Disks.tree.Hash()
	rt.trialJails.turn.Lock()
	defer rt.trialJails.turn.Unlock()
	s := rt.trialJails.take(family)
	if s == nil {
		if s, err = rt.Start(ctx, c.Root, Options{Spec: &api.Spec{Limits: t.sandbox.limits}, FilesOnly: true}); err != nil {
			return err
		}
	}
	if err = s.restoreAgain(ctx, c); errors.Is(err, errRebuilt) {
		rt.trialJails.put(family, s)
	} else {
		s.Destroy()
	}
	return err
}

func (s *Sandbox) restoreAgain(ctx context.Context, c *Capture) error {
	manifest, done, err := s.rt.open(ctx, c.Root)
	defer done()
	if err != nil {
		return err
	}
	state, err := decodeState(manifest.State)
	if err != nil {
		return err
	}
	r := s.current()
	for r.jail.Cgroup().Threads() > 1 && ctx.Err() == nil { // init has yet to reap the last trial's processes
		time.Sleep(200 * time.Microsecond)
	}
	memory := s.rt.pager.NewGroup(func(error) {})
	defer memory.Close()
	processes, err := process.Open(r.jail.PID(), memory)
	if err != nil {
		return err
	}
	defer processes.Close()
	processes.SetLevel(s.level)
	processes.SetFreezer(r.jail)
	processes.SetDisk(process.Disk{Tree: s.Disks.tree, Reader: s.rt.cfg.Chunks, OpenWritten: s.Disks.main.OpenWritten, Filler: s.Disks.main, Copying: s.watchdog.watchCopy})
	image := &process.Image{State: state.Processes, Memory: manifest.Memory, Needs: state.Needs}
	_, err = processes.Restore(ctx, image, process.RestoreOptions{
		Reader: s.rt.cfg.Chunks, Occasion: process.Resuming, OpenMark: lazyfs.Unreported, StatDir: s.rt.cfg.Files.StatDir(), Run: r.gauge.id,
		Rebuilt: func() error { return errRebuilt }, SparesInit: errRebuilt,
	})
	return err
}
