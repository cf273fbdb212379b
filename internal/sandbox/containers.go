package sandbox

import (
	"cmp"
	"errors"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
)

// containers are those of a sandbox, in the order of its spec. Most sandboxes have none.
// Their roots and volumes are directories of the one disk. See journal/several-containers.md.
type containers []*ContainerState

// containersOf returns those that a state has, or else those that a spec asks for. A trial goes by the state alone.
func containersOf(state *State, opts Options) (all containers, err error) {
	asked := opts.Spec.GetContainers()
	if len(state.Containers) > 0 || len(state.Processes) > 0 {
		sameName := func(has *ContainerState, c *api.Container) bool { return has.Name == c.Name }
		if !opts.trial && !slices.EqualFunc(state.Containers, asked, sameName) {
			return nil, api.Errorf(api.Invalid, "the snapshot has other containers than the sandbox, and those never change")
		}
		return state.Containers, containers(state.Containers).check()
	}
	for _, c := range asked {
		made := &ContainerState{Name: c.Name, Hostname: cmp.Or(c.Hostname, c.Name), NetworkOf: c.NetworkOf, NoNetwork: c.NoNetwork}
		for _, m := range c.Mounts {
			made.Mounts = append(made.Mounts, &ContainerState_Mount{Volume: m.Volume, Path: []byte(m.Path), ReadOnly: m.ReadOnly})
		}
		// One that lies beneath another comes after it.
		slices.SortStableFunc(made.Mounts, func(a, b *ContainerState_Mount) int { return slices.Compare(a.Path, b.Path) })
		all = append(all, made)
	}
	return all, all.check()
}

// check refuses what no gateway lets through, as a state may come from anywhere.
func (all containers) check() error {
	isName := func(name string) bool {
		return name != "" && name != "." && name != ".." && !strings.Contains(name, "/")
	}
	for i, c := range all {
		owner := all.networkOwner(i)
		hasBadVolume := slices.ContainsFunc(c.Mounts, func(m *ContainerState_Mount) bool { return !isName(m.Volume) })
		if i >= api.MaxContainers || !isName(c.Name) || hasBadVolume || owner < 0 || all[owner].NetworkOf != "" {
			return api.Errorf(api.Invalid, "the container %.80q has a bad name, volume or network, or is one too many", c.Name)
		}
	}
	return nil
}

// networkOwner returns the index of the container whose network the one at index uses.
func (all containers) networkOwner(index int) int {
	if other := all[index].NetworkOf; other != "" {
		return slices.IndexFunc(all, func(c *ContainerState) bool { return c.Name == other })
	}
	return index
}

func (all containers) site(index int) fds.Site {
	site := fds.Site{Network: all.networkOwner(index)}
	if !all[site.Network].NoNetwork {
		site.Address = api.ContainerAddress(site.Network)
	}
	return site
}

// circles returns each process.Container.Circle. A volume joins two containers, and so does a network namespace, by its abstract Unix sockets.
func (all containers) circles() []int {
	circles := make([]int, len(all))
	for i, c := range all {
		circles[i] = i
		for k, other := range all[:i] {
			hasToo := func(m *ContainerState_Mount) bool {
				return slices.ContainsFunc(other.Mounts, func(theirs *ContainerState_Mount) bool { return theirs.Volume == m.Volume })
			}
			if all.networkOwner(k) != all.networkOwner(i) && !slices.ContainsFunc(c.Mounts, hasToo) {
				continue
			}
			joined := circles[k]
			for n := range i {
				if circles[n] == joined {
					circles[n] = i
				}
			}
		}
	}
	return circles
}

func (all containers) describe(index int) jail.Container {
	c, site := all[index], all.site(index)
	described := jail.Container{Hostname: c.Hostname, Root: api.ContainerRoot(c.Name), Network: site.Network, Address: site.Address}
	for _, m := range c.Mounts {
		described.Mounts = append(described.Mounts, jail.Mount{Source: api.VolumeRoot(m.Volume), Target: string(m.Path), ReadOnly: m.ReadOnly})
	}
	return described
}

// forJail is for jail.Options. live returns a container's Live, and onExit hears of pids as process.Session numbers them.
func (all containers) forJail(live func(container int) map[string]string, onExit jail.OnExit) (described []jail.Container) {
	for i := range all {
		c := all.describe(i)
		c.Live = live(i)
		c.OnExit = func(pid int, status unix.WaitStatus, used jail.Usage) {
			onExit(int(process.Session(i, uint32(pid))), status, used)
		}
		described = append(described, c)
	}
	return described
}

// openProcesses gives r its processes, and tells them of the disk.
func (l *launcher) openProcesses(r *run) (err error) {
	s, jails := l.sandbox, r.jail.Containers()
	inits := []process.Container{{InitPID: r.jail.PID(), Site: fds.Alone}}
	if len(s.containers) > 0 {
		inits = nil
		circles := s.containers.circles()
		for i, c := range s.containers {
			inits = append(inits, process.Container{Name: c.Name, InitPID: jails[i].PID(), Site: s.containers.site(i), Circle: circles[i]})
		}
	}
	if r.processes, err = process.OpenContainers(inits, r.memory); err != nil {
		return err
	}
	main := s.Disks.main
	for i, c := range r.processes.Containers() {
		d := process.Disk{
			Tree: s.Disks.tree, Reader: s.rt.cfg.Chunks, OpenWritten: main.OpenWritten, Filler: main, Copying: s.watchdog.watchCopy,
			AnnounceFirstTries: s.rt.cfg.Files.AnnounceFirstTries,
		}
		if len(s.containers) > 0 {
			d.PathOf, d.Filler = jails[i].PathOnDisk, disk.Part{Disk: main, PathOf: jails[i].PathOnDisk}
		}
		c.SetDisk(d)
	}
	return nil
}

// noteMounts finds where its containers' mounts are now, while r's programs do not run. The caller holds the whole gate.
func (s *Sandbox) noteMounts(r *run) error {
	for i, c := range s.containers {
		mounts, err := r.jail.Containers()[i].Mounts()
		if errors.Is(err, jail.ErrUnmounted) {
			return &process.UncapturableError{What: "the container " + c.Name + " has lost its " + err.Error()}
		} else if err != nil {
			return err
		}
		for k, m := range mounts {
			c.Mounts[k].Path = []byte(m.Target)
		}
	}
	return nil
}

// openedOnDisk returns the paths of the disk that a restore opens or mounts on, given those that it opens in each container.
func (all containers) openedOnDisk(opened []map[string]fds.Use) map[string]fds.Use {
	onDisk := map[string]fds.Use{}
	add := func(path string, use fds.Use) { onDisk[path] = use.And(onDisk[path]) }
	for i := range max(len(all), 1) {
		var c jail.Container // without containers, a path is the disk's own
		if len(all) > 0 {
			c = all.describe(i)
		}
		for k, m := range c.Mounts {
			add(m.Source, fds.Use{})
			add(jail.Container{Root: c.Root, Mounts: c.Mounts[:k]}.PathOnDisk(m.Target), fds.Use{})
		}
		for _, path := range mountPoints {
			add(c.PathOnDisk(path), fds.Use{})
		}
		if i < len(opened) { // or else it has no processes
			for path, use := range opened[i] {
				use.Writes = use.Writes && !slices.Contains(mountPoints, path)
				add(c.PathOnDisk(path), use)
			}
		}
	}
	return onDisk
}

// containerRoot returns a container's root with its volumes, or the disk's if the sandbox has no containers. It is nil for a parked container.
func (s *Sandbox) containerRoot(index int) *os.File {
	if len(s.spec.Containers) == 0 {
		return s.Disks.root
	}
	if r := s.current(); r != nil {
		return r.jail.Containers()[index].Files()
	}
	return nil
}
