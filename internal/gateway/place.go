package gateway

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/cpuclass"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

const (
	// groupSize is the most siblings that are placed as one. Larger forks spread.
	groupSize = 32
	// silence is how long a host may miss renewals and still get new sandboxes.
	silence = 5 * ledger.RenewInterval / 2
	// While the hosts that it asks are behind with their starts, a group asks another about every askAgain, for up to mostAsking.
	askAgain, mostAsking = slowAnswer / 2, api.ReservationLife / 3
)

// wish describes one group of siblings that needs a host.
type wish struct {
	count int
	// orFilesOnly is passed on to the host that starts them. Any host will do then, if none meets their needs.
	orFilesOnly bool
	// resume is the call that asks for them, if it is one. Hosts are told what else it says.
	resume *api.BatchRequest
	// parent is their snapshot, if any; needs is what its CPU and kernel must offer.
	parent, needs string
	// limits are those of each.
	limits *api.Limits
	// home is where parent was taken, if that is known, or the failover target of lost sandboxes.
	home ledger.IncarnationID
	// packs is how many of parent's are not an image's.
	packs int
	// fresh says that their data has only just come there.
	fresh bool
	// source is the sandbox that parent was taken of, if parent is not the first snapshot in its line.
	source string
	// returning says that they are several, and paused.
	returning bool
	// host, if set, is the only one that will do, or with orElsewhere the first to ask.
	host        string
	orElsewhere bool
	// avoid names hosts that will not do.
	avoid []string
	// since is when it began to wait, if that was before this search.
	since time.Time
	// askUntil, unless it is zero, is until when it looks for a host that is not behind with its starts.
	askUntil time.Time
	// refused has the hosts that have turned this group away.
	refused map[ledger.IncarnationID]bool
}

func ownPacks(root snapshot.Root) (n int) {
	for _, id := range root.Packs {
		if !id.IsShared() {
			n++
		}
	}
	return n
}

// place returns hosts for w, or nil if every host that could take it has refused.
func (g *Gateway) place(ctx context.Context, w wish) (*contest, error) {
	hosts, err := g.candidates(w)
	if err != nil && g.members.Refresh(ctx) == nil {
		hosts, err = g.candidates(w) // a host may have just started
	}
	elsewhere := len(hosts) > 1 && !isStranded(hosts[0]) || w.host != "" && w.orElsewhere && g.othersHaveTheStore(w.needs, w.host)
	if hosts = without(hosts, func(s ledger.Status) bool { return w.refused[s.ID] }); len(hosts) == 0 {
		return nil, err
	}
	c := g.placer.choose(g.preferLarge(hosts, w.limits), w)
	c.elsewhere = elsewhere
	return c, nil
}

func (g *Gateway) preferLarge(hosts []ledger.Status, limits *api.Limits) []ledger.Status {
	return preferCores(g.preferMemory(hosts, limits.GetMemoryMb()<<20), limits.GetCpus())
}

// preferMemory leaves out the hosts that could not give a sandbox all of its limit, as long as another has room.
// Few sandboxes reach their limit, so a small host is better than none. One that outgrows it there is lost.
func (g *Gateway) preferMemory(hosts []ledger.Status, limit uint64) []ledger.Status {
	tooSmall := func(s ledger.Status) bool { return s.Load.GetMostSandboxMemory() < limit }
	if !slices.ContainsFunc(hosts, func(s ledger.Status) bool { return !tooSmall(s) && !g.placer.isCrowded(s) }) {
		return hosts
	}
	return without(hosts, tooSmall)
}

// preferCores leaves out the hosts that have fewer cores than a sandbox has asked for, unless that would be all of them.
// The default asks for nothing: a fleet's small hosts would otherwise stay empty.
func preferCores(hosts []ledger.Status, cpus uint32) []ledger.Status {
	enough := func(s ledger.Status) bool { return s.Cores >= cpus }
	if cpus <= api.DefaultCPUs || !slices.ContainsFunc(hosts, enough) {
		return hosts
	}
	return without(hosts, func(s ledger.Status) bool { return !enough(s) })
}

func isStranded(s ledger.Status) bool { return s.Load.GetStranded() }

// othersHaveTheStore reports whether a host other than the named one meets those needs, and can reach the store.
func (g *Gateway) othersHaveTheStore(needs, host string) bool {
	others, _ := g.candidates(wish{needs: needs, avoid: []string{host}})
	return len(others) > 0 && !isStranded(others[0])
}

// candidates lists the hosts that could take w. Those that cannot reach the store are listed only if none can.
// Callers share the list, and must not change it.
func (g *Gateway) candidates(w wish) ([]ledger.Status, error) {
	if w.host != "" || len(w.avoid) > 0 || w.orFilesOnly {
		return g.findCandidates(w)
	}
	asOf := g.members.Refreshed()
	if known, ok := g.placer.candidates.GetIfPresent(w.needs); ok && known.asOf.Equal(asOf) {
		return known.hosts, nil
	}
	hosts, err := g.findCandidates(w)
	if err == nil {
		g.placer.candidates.Set(w.needs, candidates{hosts, asOf})
	}
	return hosts, err
}

// candidates are hosts that meet some needs, by the view of the members that was refreshed at asOf or a later one.
type candidates struct {
	hosts []ledger.Status
	asOf  time.Time
}

// without is slices.DeleteFunc for a list that is shared.
func without(hosts []ledger.Status, unwanted func(ledger.Status) bool) []ledger.Status {
	if !slices.ContainsFunc(hosts, unwanted) {
		return hosts
	}
	return slices.DeleteFunc(slices.Clone(hosts), unwanted)
}

func (g *Gateway) findCandidates(w wish) (hosts []ledger.Status, err error) {
	named, able := 0, 0
	var mismatch error
	verdicts := map[string]error{} // by class, of which there are few
	all := g.members.List()
	for i, s := range all {
		if s.Role != ledger.Host || w.host != "" && s.Name != w.host || w.host == "" && slices.Contains(w.avoid, s.Name) {
			continue
		}
		// A daemon that has just crashed still looks live, and its successor answers at its address.
		if i+1 < len(all) && all[i+1].Address == s.Address {
			continue
		}
		named++
		verdict, ok := verdicts[s.Class]
		if !ok {
			verdict = cpuclass.Compatible(w.needs, s.Class)
			verdicts[s.Class] = verdict
		}
		if verdict != nil {
			mismatch = verdict
			continue
		}
		able++
		if g.state(s) == "live" && !s.Load.GetDiskFails() {
			hosts = append(hosts, s)
		}
	}
	if slices.ContainsFunc(hosts, func(s ledger.Status) bool { return !isStranded(s) }) {
		hosts = without(hosts, isStranded)
	}
	switch {
	case len(hosts) > 0:
		return hosts, nil
	case named == 0 && w.host != "":
		// NotFound would say that the sandbox or snapshot is gone. A fenced host leaves no trace, so it is as unknown as any.
		return nil, invalid("there is no host %.80q, or no longer; name one that `forkyard status` lists, or none", w.host)
	case named > 0 && able == 0 && w.orFilesOnly:
		w.needs = ""
		return g.candidates(w)
	case named > 0 && able == 0:
		return nil, api.Errorf(api.Incompatible, "%v", mismatch)
	}
	return nil, api.Errorf(api.Unavailable, "no host is taking sandboxes now")
}

// state is a host's state as HostStatus has it.
func (g *Gateway) state(s ledger.Status) string {
	switch {
	case s.State != ledger.Live:
		return "dead"
	case g.members.Refreshed().Sub(s.Heard) > silence:
		return "silent"
	case s.Load.GetDraining():
		return "draining"
	}
	return "live"
}

// terms are those on which a host is offered a group.
type terms struct {
	// queue is how long it may wait for room.
	queue time.Duration
	// waited is how long it has waited already, which gives its place in a host's queue.
	waited time.Duration
	// within, unless it is zero, is how long its caller will still wait for it to have started.
	within time.Duration
	// branch puts it ahead of new groups there.
	branch bool
	// elsewhere says that another host would do, and can reach the store.
	elsewhere bool
	// If it is busier than mostBusy, and that is not zero, the offer may fail with tooBusy.
	mostBusy float64
	// With unlessBehind it also may if the host has enough to start.
	unlessBehind bool
}

// tooBusy is how busy a host says that it is.
type tooBusy float64

func (tooBusy) Error() string { return "the host is busy" }

// settle offers a group to the hosts of a contest until one does not decline.
//
// In a storm every answer is out of date when it arrives, and nobody knows which machines will be quick. So a group that
// would only wait at a host waits here, and goes to the first that it finds to be ready for more (journal/storm-placement.md).
func (c *contest) settle(ctx context.Context, on terms, try func(ledger.Status, terms) error) error {
	for {
		host, mostBusy := c.offer()
		on.mostBusy, on.elsewhere = mostBusy, c.elsewhere
		on.unlessBehind = len(c.hosts) > 1 && time.Now().Before(c.wish.askUntil)
		err := try(host, on)
		switch busy, declined := errors.AsType[tooBusy](err); {
		case !declined || mostBusy == 0 && !on.unlessBehind:
			return err
		case mostBusy > 0:
			c.declined(float64(busy))
		default:
			c.drawAgain(float64(busy))
			if err := sleep(ctx, askAgain/2+rand.N(askAgain)); err != nil {
				return err
			}
		}
	}
}

// maxRefusals is how many hosts are asked for room before waiting at one.
const maxRefusals = 4

// longestQueue is how long w waits at one host before it asks again. That is short, so that room which appears on
// another host is found. But a later fork can pass while it is asking, so with only one host it does that seldom.
func (g *Gateway) longestQueue(w wish) time.Duration {
	if hosts, _ := g.candidates(w); len(hosts) == 1 && !w.orElsewhere {
		return 30 * time.Second
	}
	return 2 * time.Second
}

// findRoom offers w to one host after another until try succeeds. When they
// refuse, it offers it again with leave to wait in a host's queue until deadline.
func (g *Gateway) findRoom(ctx context.Context, w wish, deadline time.Time, try func(context.Context, *peer, terms) error) error {
	w.refused = map[ledger.IncarnationID]bool{}
	began := time.Now()
	deadline = began.Add(api.WaitBefore(ctx, deadline.Sub(began)))
	if !w.since.IsZero() {
		began = w.since
	}
	var last error
	var queue time.Duration
	for {
		hosts, err := g.place(ctx, w)
		if hosts == nil && w.host != "" && w.orElsewhere {
			w.host = ""
			clear(w.refused) // it may have room by the time that others have refused
			continue
		}
		if err != nil {
			return err
		}
		if hosts != nil {
			var p *peer
			last = hosts.settle(ctx, terms{queue: queue}, func(host ledger.Status, on terms) error {
				p, on.waited = g.peer(host), time.Since(began)
				return p.do(ctx, func(ctx context.Context, p *peer) error { return try(ctx, p, on) })
			})
			if kind := api.KindOf(last); kind != api.Refused && kind != api.Unavailable || ctx.Err() != nil {
				return last
			}
			w.refused[p.id] = true
		}
		if hosts == nil || len(w.refused) >= maxRefusals || queue > 0 {
			if queue = min(time.Until(deadline), g.longestQueue(w)); queue <= 0 || api.KindOf(last) != api.Refused {
				return last
			}
			clear(w.refused)
			if err := sleep(ctx, 10*time.Millisecond); err != nil {
				return last
			}
		}
	}
}
