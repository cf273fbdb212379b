package warden

import (
	"context"
	"errors"
	"github.com/forkyard/forkyard/internal/lab"
	"log/slog"
	"runtime"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
)

// groups are a host's cgroups. The host's own processes stand outside the
// sandboxes' ceiling, so that they can still act when it is reached (rule 7).
type groups struct {
	whole, services, sandboxes *cgroup.Group
	// heap is where the daemon should collect garbage rather than grow. At the
	// host's limit its system calls fail. Only small hosts come near this.
	heap uint64
}

const killTimeout = 30 * time.Second

// leastServices is what the host's own processes need. With less they stall in
// the middle of a save, and every sandbox is lost with them.
const leastServices = 512 << 20

// ceilingFor leaves the host's own processes an eighth of memory, within bounds.
// A large host keeps 2 GiB beyond the sixteenth by which the ceiling can give way.
func ceilingFor(memory uint64) uint64 {
	return memory - min(max(memory/8, leastServices), memory/16+2<<30, memory/2)
}

func makeGroups(own *cgroup.Group, name string, config Config) (g *groups, err error) {
	g = &groups{}
	open := func() (err error) {
		if g.whole, err = own.Child(name); err == nil {
			g.services, err = g.whole.Child("services")
		}
		return err
	}
	if err := open(); err != nil {
		return nil, err
	}
	if err := g.remove(); err != nil { // what a killed warden left
		return nil, err
	}
	if err := open(); err != nil {
		return nil, err
	}
	g.sandboxes, err = g.whole.Child("sandboxes")
	whole := max(config.Memory, ceilingFor(config.Memory)+leastServices)
	g.heap = (whole - ceilingFor(config.Memory)/2) * 2 / 5
	if whole > config.Memory {
		slog.Warn("the host's own processes do not fit in so little memory, and may pass it", "most_mib", whole>>20)
	}
	if err == nil {
		err = errors.Join(
			g.whole.SetCeiling(whole-whole/imagesShare),
			g.sandboxes.SetCeiling(ceilingFor(config.Memory)),
			g.sandboxes.SetProcesses(config.Processes),
			// Every sandbox waits for the daemon and lazyfs, and so does the fence.
			g.services.SetCPUWeight(400),
		)
	}
	if lab.On("w") {
		_ = g.whole.SetCPUWeight(100 * uint64(runtime.NumCPU()))
	}
	if lab.On("W") {
		_ = g.services.SetCPUWeight(3000)
	}
	if lab.On("S") {
		_ = g.sandboxes.SetCPUIdle(true, 1)
	}
	if err != nil {
		return nil, errors.Join(err, g.remove())
	}
	return g, nil
}

func (g *groups) remove() error {
	if kill(g.whole, time.Second) != nil {
		for _, pid := range g.services.PIDs() {
			if err := lazyfs.Abort(pid); err != nil {
				slog.Warn("cannot free a process from its mount", "error", err)
			}
		}
	}
	return errors.Join(kill(g.whole, killTimeout), g.whole.Remove())
}

func kill(group *cgroup.Group, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	return group.Kill(ctx)
}
