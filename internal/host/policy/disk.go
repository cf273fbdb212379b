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
// A sandbox that overwrites a clone, or blocks that it has only allocated, takes the disk without growing. That shows in taken.
type size struct{ store, disk, taken uint64 }

// Memory takes the disk only in a pause, a few sandboxes at a time, so some of it is covered by the margin.
func (p *Policy) sizeOf(s *Sandbox) size {
	return size{store: s.Files + s.Private, disk: s.Files + less(s.Private, p.settings.DiskMargin), taken: s.Taken + s.Dirty}
}

// roomIsShort is true before room is spent, so that growers are known as soon as it is.
func (p *Policy) roomIsShort() bool {
	return p.sample.DiskFree < p.settings.DiskLow || p.sample.Store != StoreHasRoom
}

// diskFits reports whether the disk has room to park or offload that much.
func (st *step) diskFits(bytes uint64) bool {
	return st.diskFree >= bytes+st.settings.DiskCritical+st.settings.DiskMargin
}

// diskShortfall is how much more free disk it would take to let in the sandboxes of a request.
//
// A restore copies the files that the sandbox has open for writing, and no hold can stop that. Where their size is
// known, a resume needs room only for them and for pausing it again. Parks stop short of that, so they cannot keep it out.
func (p *Policy) diskShortfall(r *request) uint64 {
	wanted := p.settings.DiskLow
	if r.Displaced {
		wanted = min(wanted, p.settings.DiskCritical+p.settings.DiskMargin/2+2*r.Files)
	}
	return less(max(wanted, p.diskForOpenFiles(r))+p.queue.pledged.disk, p.sample.DiskFree)
}

// diskForOpenFiles is the free disk below which a Resume's sandboxes would be held as they start, and moved again.
func (p *Policy) diskForOpenFiles(r *request) uint64 {
	return p.settings.DiskCritical + r.OpenFiles + r.OpenFiles/uint64(max(r.Count, 1))
}

// openFilesCouldFit is false if moving every other sandbox away would not make room for a request's open files.
func (p *Policy) openFilesCouldFit(r *request) bool {
	wanted, most := p.diskForOpenFiles(r), p.sample.DiskFree
	if wanted <= p.settings.DiskLow {
		return true
	}
	for i := range p.sample.Sandboxes {
		most += p.sample.Sandboxes[i].Local
	}
	return wanted <= most
}

// mayDisplace lets several go at once only if they are small: the disk has room kept for pausing one.
func (st *step) mayDisplace(s *Sandbox) bool {
	fits := st.count[Displace] == 0 || st.displacing+s.Private+s.Offloaded+s.Files <= st.settings.DiskCritical/2
	return fits && st.count[Displace] < maxDisplacements && !st.triedLately(s, Displace)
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
		h.smallest = &size{store: min(now.store, smallest.store), disk: min(now.disk, smallest.disk), taken: smallest.taken}
		switch {
		case s.Held != NoReason:
		case diskSpent && (now.disk > smallest.disk+st.settings.MinGrowth || s.Taken > smallest.taken+st.settings.MinGrowth):
			st.hold(s, DiskShort, now.disk, max(total.disk, st.sample.DiskUsed))
		case storeSpent && now.store > smallest.store+st.settings.MinGrowth:
			st.hold(s, StorageShort, now.store, max(total.store, st.sample.StoreUsed))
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
	wanted := max(st.settings.DiskLow, st.sample.DiskAwaited)
	for _, r := range st.queue.waiting {
		wanted = max(wanted, st.diskForOpenFiles(r))
	}
	if yieldBelow := wanted + 2*st.settings.DiskMargin; free < yieldBelow && now-st.disk.yielded >= st.settings.Interval {
		st.disk.yielded = now
		st.plan.Actions = append(st.plan.Actions, Action{Verb: YieldCache, Why: DiskShort, Bytes: yieldBelow + st.settings.DiskMargin/2 - free})
	}
	if st.count[Displace] > 0 {
		st.disk.displacing = now
	}
	if now-st.disk.displacing < 2*st.settings.Interval {
		return
	}
	shortfall := st.awaitedDisk()
	if shortfall == 0 {
		return
	}
	need := shortfall + st.settings.DiskMargin/2
	largest := st.candidates(func(s *Sandbox) bool { return s.Local > 0 })
	// One that could not be moved goes last, as it may be waiting for another that can.
	triedAt := func(s *Sandbox) time.Duration { return st.history[s.ID].run.tried[Displace].began }
	slices.SortStableFunc(largest, func(a, b *Sandbox) int {
		return cmp.Or(cmp.Compare(triedAt(a), triedAt(b)), cmp.Compare(b.Local, a.Local))
	})
	var all uint64
	for _, s := range largest {
		all += s.Local
	}
	// Otherwise something else has filled the disk, and emptying the host would not help.
	curable := all >= shortfall
	for _, s := range largest {
		// One that has just come back has its turn first, or sandboxes would only chase each other out.
		inItsTurn := !s.Parked && s.Held == NoReason && now-s.ResidentSince < st.turnLength(s.Local)
		// That would not cure the disk, but its call can go on elsewhere.
		overdue := s.Held == DiskShort && (s.InCall || s.Queued) && now-st.history[s.ID].heldAt >= st.settings.LongestHold
		if (overdue || need > 0 && !inItsTurn && (curable || s.Local >= st.settings.MinDisplace)) && st.mayDisplace(s) {
			need = less(need, s.Local)
			st.start(s, Displace, DiskShort)
		}
	}
}

// awaitedDisk is how much disk is missing for a held sandbox, or the first that wants to resume, once it has waited for DisplaceAfter.
func (p *Policy) awaitedDisk() (shortfall uint64) {
	before := p.sample.Now - p.settings.DisplaceAfter
	resume := slices.IndexFunc(p.queue.waiting, func(r *request) bool { return r.Kind == Resume && p.openFilesCouldFit(r) })
	if resume >= 0 && p.queue.waiting[resume].since <= before {
		shortfall = p.diskShortfall(p.queue.waiting[resume])
	}
	if slices.ContainsFunc(p.sample.Sandboxes, func(s Sandbox) bool { return s.Held != NoReason && p.history[s.ID].heldAt <= before }) {
		shortfall = max(shortfall, less(p.settings.DiskCritical, p.sample.DiskFree))
	}
	return max(shortfall, less(p.sample.DiskAwaited, p.sample.DiskFree))
}
