package sandbox

import "golang.org/x/sync/errgroup"

// A sandbox is worth the loss of its page cache if it may have manyNames bytes of records of files. A file takes about nameBytes.
const manyNames, nameBytes = 4 << 20, 2 << 10

// ReclaimNames frees the kernel's records of files where they count as private memory (see cgroup.Group.Names). It begins with
// parked and destroyed sandboxes, and those that have many. If more than most may be left, all sandboxes lose their page cache.
func (rt *Runtime) ReclaimNames(most uint64) {
	const atOnce = 4
	var work errgroup.Group
	work.SetLimit(atOnce)
	for _, s := range rt.list() {
		work.Go(func() error {
			if d := s.Disks.current(); d != nil && !s.Resources.held.Load() { // writing back takes blocks
				d.WriteBackNames(min(manyNames, most) / nameBytes)
			}
			if r := s.current(); r != nil && r.jail.Cgroup().Names() > manyNames {
				r.jail.Cgroup().ReclaimNames()
			}
			return nil
		})
	}
	_ = work.Wait() // none fails
	rt.jails.ReclaimNames()
	// Only this reaches what removed groups have left.
	if rt.cfg.Ceiling.Names() > most {
		rt.cfg.Ceiling.ReclaimNames()
	}
}
