package jail

import (
	"context"
	"net/netip"
	"slices"

	"golang.org/x/sync/errgroup"
)

// Each container of a sandbox is a jail with namespaces of its own, none beneath another's. So it can no more see into its
// neighbours than into another sandbox. All have the ids, the cgroup and the freezer of one more jail, their holder.
// That one has the device that joins their networks, and the mounts from which they get their files (volumes.go).
// See journal/several-containers.md.

// A Container describes one.
type Container struct {
	Hostname string
	// Root is a directory of Options.Root.
	Root string
	// Mounts are made in this order.
	Mounts []Mount
	// Network is the index of the container whose network namespace it is in. That one's is its own index.
	Network int
	// Address is that namespace's. With none, it has only loopback.
	Address netip.Addr
	// These are as in Options.
	Live   map[string]string
	OnExit OnExit
}

// Containers returns the jails in which programs run, in the order of Options.Containers. One that holds none returns itself.
func (j *Jail) Containers() []*Jail {
	if j.members == nil {
		return []*Jail{j}
	}
	return j.members
}

// IsInit reports whether a pid of the host is that of the jail's init, or of a container's that it holds.
func (j *Jail) IsInit(pid int) bool {
	return pid == j.pid || slices.ContainsFunc(j.members, func(c *Jail) bool { return c.pid == pid })
}

// Inits counts those. They are the threads of its cgroup that are no program's.
func (j *Jail) Inits() uint64 { return uint64(1 + len(j.members)) }

// OwnsNetwork reports whether programs run in the jail, and its network namespace is not another container's.
func (j *Jail) OwnsNetwork() bool { return j.members == nil && j.networkOwner() == j }

func (j *Jail) networkOwner() *Jail {
	if j.holder == nil {
		return j
	}
	return j.holder.members[j.container.Network]
}

// addresses returns those of its containers, each once.
func (j *Jail) addresses() (all []netip.Addr) {
	for _, c := range j.members {
		if c.OwnsNetwork() && c.container.Address.IsValid() {
			all = append(all, c.container.Address)
		}
	}
	return all
}

// withInits returns the jail and its containers, but for those whose start has failed before they had a socket.
func (j *Jail) withInits() []*Jail {
	return slices.DeleteFunc(append([]*Jail{j}, j.members...), func(c *Jail) bool { return c.control == nil })
}

// hold starts the containers, side by side. After a failure the caller closes the holder.
func (j *Jail) hold(ctx context.Context, opts Options) error {
	for _, container := range opts.Containers {
		c := &Jail{factory: j.factory, firstID: j.firstID, group: j.group, freezer: j.freezer, holder: j, container: container}
		c.network = j.network.NewContainer(j.life, container.Address, c.inNetwork)
		j.members = append(j.members, c)
	}
	if err := j.attachDisk(ctx, opts.Root); err != nil {
		return err
	}
	var roots []int
	defer func() { closeAll(roots...) }()
	for _, c := range j.members { // in turn, as two may make the same directory in a volume
		root, err := c.mountVolumes(ctx, opts.Owner != nil)
		if err != nil {
			return err
		}
		roots = append(roots, root)
	}
	for _, ownsNetwork := range []bool{true, false} {
		var starts errgroup.Group
		for i, c := range j.members {
			if c.OwnsNetwork() == ownsNetwork {
				starts.Go(func() error { return c.startContainer(ctx, roots[i], opts) })
			}
		}
		if err := starts.Wait(); err != nil {
			return err
		}
	}
	for _, c := range j.members {
		go func() {
			<-c.Gone()
			j.control.close()
		}()
	}
	return nil
}

// startContainer is given its holder's options.
func (j *Jail) startContainer(ctx context.Context, root int, opts Options) error {
	if owner := j.networkOwner(); owner != j {
		j.network = owner.network
	}
	if err := j.factory.makeInit(ctx, j); err != nil {
		return err
	}
	opts.Root, opts.Live, opts.OnExit = root, j.container.Live, j.container.OnExit
	return j.moveIn(ctx, opts)
}
