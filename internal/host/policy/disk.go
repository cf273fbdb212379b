package policy

import (
	"cmp"
	"slices"
	"time"
)

// A write to a sandbox's sparse disk succeeds long before it takes room on the host's, and a pause must always fit,
// there and in the store. So when either is spent, whoever still grows is held until there is room again.

// maxDisplacements run at once. Each needs its whole size in scratch until the store has it.
const maxDisplacements = 4

type diskState struct {
	// displacing is when a sandbox was last seen on its way to storage. The room that it leaves shows a little later.
	displacing time.Duration
	yielded    time.Duration
}

// size is how much a sandbox counts against each kind of room.
type size struct{ store, disk uint64 }

// Memory takes the disk only in a pause, a few sandboxes at a time, so some of it is covered by the margin.
func (p *Policy) sizeOf(s *Sandbox) size {
	return size{store: s.Files + s.Private, disk: s.Files + less(s.Private, p.settings.DiskMargin)}
}

// roomIsShort is true before room is spent, so that growers are known as soon as it is.
func (p *Policy) roomIsShort() bool {
	return p.sample.DiskFree < p.settings.DiskLow || p.sample.Store != StoreHasRoom
}

// diskFits reports whether the disk has room to park or offload that much.
func (st *step) diskFits(bytes uint64) bool {
	return st.diskFree >= bytes+st.settings.DiskCritical+st.settings.DiskMargin
}

// diskFitsResume leaves a gap to both marks around it: parks cannot keep a resume out, and a resume holds nobody.
func (p *Policy) diskFitsResume() bool {
	return p.sample.DiskFree >= p.settings.DiskCritical+p.settings.DiskMargin/2
}

func (st *step) mayDisplace(s *Sandbox) bool {
	return st.count[Displace] < maxDisplacements && !st.triedLately(s, Displace)
}

func (st *step) holdGrowers() {
	diskSpent := st.sample.DiskFree < st.settings.DiskCritical
	storeSpent := st.sample.Store == StoreSpent
	var total size
	for i := range st.sample.Sandboxes {
		own := st.sizeOf(&st.sample.Sandboxes[i])
		total.store += own.store
		total.disk += own.disk
	}
	for i := range st.sample.Sandboxes {
		s := &st.sample.Sandboxes[i]
		h, now := st.history[s.ID], st.sizeOf(s)
		if !diskSpent && !storeSpent {
			h.smallest = nil
			if st.roomIsShort() {
				h.smallest = &now
			}
			if s.Held != NoReason {
				st.plan.Actions = append(st.plan.Actions, Action{Verb: Release, Sandbox: s.ID, Why: RoomAgain})
			}
			continue
		}
		smallest := *cmp.Or(h.smallest, &now)
		h.smallest = &size{store: min(now.store, smallest.store), disk: min(now.disk, smallest.disk)}
		switch {
		case s.Held != NoReason:
		case diskSpent && now.disk > smallest.disk+st.settings.MinGrowth:
			st.hold(s, DiskShort, now.disk, total.disk)
		case storeSpent && now.store > smallest.store+st.settings.MinGrowth:
			st.hold(s, StorageShort, now.store, total.store)
		}
	}
}

// hold blames a sandbox that is large, and has more of the room than all the others together.
func (st *step) hold(s *Sandbox, why Reason, own, total uint64) {
	st.history[s.ID].heldAt = st.sample.Now
	blamed := own >= st.settings.MinDisplace && own > total/2
	st.plan.Actions = append(st.plan.Actions, Action{Verb: Hold, Sandbox: s.ID, Why: why, SelfInflicted: blamed})
}

// relieveDisk has the chunk cache give way, early enough that it alone never causes a refusal. If sandboxes wait for
// the disk all the same, those that have most of it are moved to storage.
func (st *step) relieveDisk() {
	now, free := st.sample.Now, st.sample.DiskFree
	if yieldBelow := st.settings.DiskLow + 2*st.settings.DiskMargin; free < yieldBelow && now-st.disk.yielded >= st.settings.Interval {
		st.disk.yielded = now
		st.plan.Actions = append(st.plan.Actions, Action{Verb: YieldCache, Why: DiskShort, Bytes: yieldBelow + st.settings.DiskMargin/2 - free})
	}
	if st.count[Displace] > 0 {
		st.disk.displacing = now
	}
	if now-st.disk.displacing < 2*st.settings.Interval || !st.waitingForDisk() {
		return
	}
	need := less(st.settings.DiskCritical+st.settings.DiskMargin, free)
	largest := st.candidates(func(s *Sandbox) bool { return s.Local > 0 })
	slices.SortStableFunc(largest, func(a, b *Sandbox) int { return cmp.Compare(b.Local, a.Local) })
	var all uint64
	for _, s := range largest {
		all += s.Local
	}
	// Otherwise something else has filled the disk, and emptying the host would not help.
	curable := all >= less(st.settings.DiskCritical+st.settings.DiskMargin/2, free)
	for _, s := range largest {
		if need > 0 && (curable || s.Local >= st.settings.MinDisplace) && st.mayDisplace(s) {
			need = less(need, s.Local)
			st.start(s, Displace, DiskShort)
		}
	}
}

// waitingForDisk reports whether a held sandbox, or one that wants to resume, has waited for DisplaceAfter.
func (p *Policy) waitingForDisk() bool {
	before := p.sample.Now - p.settings.DisplaceAfter
	for _, r := range p.queue.waiting {
		if r.Kind == Resume && r.since <= before && !p.diskFitsResume() {
			return true
		}
	}
	return p.sample.DiskFree < p.settings.DiskCritical && slices.ContainsFunc(p.sample.Sandboxes, func(s Sandbox) bool {
		return s.Held != NoReason && p.history[s.ID].heldAt <= before
	})
}
