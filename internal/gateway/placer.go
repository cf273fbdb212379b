package gateway

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// journal/placement.md has the reasons for these.
const (
	// choices is how many hosts are compared by their reports. Sampling keeps gateways
	// that share one view of the load from all choosing the same host.
	choices = 8
	// finalists is how many of them may be asked how busy they are by now.
	finalists = 3
	// tolerance is how much worse than the next finalist one may turn out, and still be taken.
	tolerance = 1.15
	// fewSandboxes is the number below which it hardly matters how many a host has.
	fewSandboxes = 128
	// The emptiest host gets new tasks until it is mostEvening times as busy as a usual one.
	mostEvening = 2.5
	// A snapshot's home is preferred while it has at most homeSlack more sandboxes than the best other host, and an eighth.
	homeSlack = 64
	// Fetching a snapshot again is taken to cost this much, and more for each of its own packs.
	coldCost, packCost = 1.15, 0.1
	// A snapshot's first children stay with it, or quick hosts would fill up with them and have no room for later ones.
	freshFor, freshWorth = 10 * time.Second, 4
	// usualSlowness stands in for a host that has reported none.
	usualSlowness = 1000
	// crowded is the fullness above which a host is nobody's home, and soon nobody's choice.
	crowded = 0.70
)

// placer chooses hosts. It only guesses: the host may refuse.
type placer struct {
	// homes has the host to which this gateway last sent each snapshot's children.
	homes *otter.Cache[string, ledger.IncarnationID]
	// candidates are by needs.
	candidates *otter.Cache[string, candidates]

	mu sync.Mutex
	// recent has what this gateway placed too lately to show in a host's load.
	recent map[ledger.IncarnationID]*placed
}

// placed is what has happened since a host's last two reports.
type placed struct {
	beat        int64
	now, before int // sandboxes
	// busy is the last that was heard of the host, and the rush sent there since.
	busy float64
}

func newPlacer() *placer {
	return &placer{
		homes:      otter.Must(&otter.Options[string, ledger.IncarnationID]{MaximumSize: 200_000}),
		candidates: otter.Must(&otter.Options[string, candidates]{MaximumSize: 64}),
		recent:     map[ledger.IncarnationID]*placed{},
	}
}

// A finalist's cost is its weight times how busy it is.
type finalist struct {
	ledger.Status
	weight, busy float64
	// asked says that busy is its own answer.
	asked bool
}

func (f finalist) cost() float64 { return f.weight * f.busy }

func byCost(a, b finalist) int { return cmp.Compare(a.cost(), b.cost()) }

// A contest settles which of a few hosts gets a group. The best is offered it, on
// condition that it is no busier than would make the next one better.
type contest struct {
	placer    *placer
	wish      wish
	hosts     []ledger.Status
	finalists []finalist // the best first
	elsewhere bool       // as in terms
}

// choose returns a contest among hosts, of which there is at least one.
func (p *placer) choose(hosts []ledger.Status, w wish) *contest {
	last, _ := p.homes.GetIfPresent(w.parent)
	p.mu.Lock()
	defer p.mu.Unlock()

	sample := p.drawLocked(hosts, w)
	if w.parent == "" && !w.returning {
		boundEvening(sample)
	}
	best := slices.MinFunc(sample, byCost).Status
	for _, id := range slices.Compact([]ledger.IncarnationID{w.home, last}) {
		at := slices.IndexFunc(hosts, func(s ledger.Status) bool { return s.ID == id })
		if at < 0 || p.fullnessLocked(hosts[at]) >= crowded || p.densityLocked(hosts[at], 0) > p.densityLocked(best, homeSlack)*9/8 {
			continue
		}
		home := p.weighLocked(hosts[at], w)
		if home.weight /= coldCost + packCost*float64(w.packs); w.fresh && id == w.home {
			home.weight /= freshWorth
		}
		sample = append(slices.DeleteFunc(sample, func(f finalist) bool { return f.ID == id }), home)
	}
	slices.SortStableFunc(sample, byCost)
	c := &contest{placer: p, wish: w, hosts: hosts, finalists: sample[:min(finalists, len(sample))]}
	c.countLocked(1)
	return c
}

// boundEvening keeps a host with few sandboxes from getting all the new tasks. Preparing those would keep it so busy
// that their children went elsewhere, and so it would stay the emptiest (journal/runs/eight-hosts.md).
func boundEvening(sample []finalist) {
	slices.SortFunc(sample, func(a, b finalist) int { return cmp.Compare(a.weight, b.weight) })
	least := sample[len(sample)/2].weight / mostEvening
	for i := range sample {
		sample[i].weight = max(sample[i].weight, least)
	}
}

func (p *placer) drawLocked(hosts []ledger.Status, w wish) (sample []finalist) {
	for len(sample) < min(choices, len(hosts)) {
		if host := hosts[rand.N(len(hosts))]; !slices.ContainsFunc(sample, func(f finalist) bool { return f.ID == host.ID }) {
			sample = append(sample, p.weighLocked(host, w))
		}
	}
	return sample
}

// offer returns the best host, and how busy it may be. That is zero for no limit.
func (c *contest) offer() (host ledger.Status, mostBusy float64) {
	best := c.finalists[0]
	if best.asked || len(c.finalists) == 1 {
		return best.Status, 0
	}
	return best.Status, c.finalists[1].cost() * tolerance / best.weight
}

// declined notes that the host on offer was too busy. Each is, at most once.
func (c *contest) declined(busy float64) {
	c.placer.mu.Lock()
	defer c.placer.mu.Unlock()
	c.countLocked(-1)
	best := &c.finalists[0]
	best.asked, best.busy, c.placer.recentLocked(best.Status).busy = true, busy, busy
	slices.SortStableFunc(c.finalists, byCost)
	c.countLocked(1)
}

// drawAgain notes that the host on offer is behind, and puts any that has room in its place. All gateways would ask the best.
func (c *contest) drawAgain(busy float64) {
	c.placer.mu.Lock()
	defer c.placer.mu.Unlock()
	c.countLocked(-1)
	c.placer.recentLocked(c.finalists[0].Status).busy = busy
	sample := c.placer.drawLocked(c.hosts, c.wish)
	c.finalists = []finalist{sample[max(slices.IndexFunc(sample, func(f finalist) bool { return c.placer.fullnessLocked(f.Status) < crowded }), 0)]}
	c.countLocked(1)
}

// finished returns one of hosts that has room and next to nothing to pause or resume, and counts w as placed on it.
func (p *placer) finished(hosts []ledger.Status, w wish) (host ledger.Status, ok bool) {
	p.mu.Lock()
	hosts = without(hosts, func(s ledger.Status) bool {
		recent := p.recentLocked(s)
		return int(s.Load.GetMoving())+recent.now+recent.before > groupSize || p.fullnessLocked(s) >= crowded
	})
	p.mu.Unlock()
	if len(hosts) == 0 {
		return host, false
	}
	host, _ = p.choose(hosts, w).offer()
	return host, true
}

// countLocked counts the group as placed on the host on offer, or with a sign of -1 as not.
func (c *contest) countLocked(sign int) {
	host := c.finalists[0].Status
	recent := c.placer.recentLocked(host)
	recent.now = max(recent.now+sign*c.wish.count, 0)
	recent.busy += float64(sign) * api.Rush(c.wish.count, int(host.Cores))
	if c.wish.parent != "" {
		c.placer.homes.Set(c.wish.parent, host.ID)
	}
}

// weighLocked has sandboxes made from an image even out the hosts, since their descendants
// will live there too, and likewise families that come back from a preemption. Others go where they will be quick.
func (p *placer) weighLocked(s ledger.Status, w wish) finalist {
	density := p.densityLocked(s, fewSandboxes)
	weight := math.Pow(density, 4)
	if w.parent != "" && !w.returning {
		weight = math.Sqrt(density) * float64(cmp.Or(s.Load.GetSlowness(), usualSlowness))
	}
	weight *= 1 + 10*max(p.fullnessLocked(s)-crowded, 0)
	return finalist{Status: s, weight: weight, busy: p.recentLocked(s).busy}
}

func (p *placer) sandboxesLocked(s ledger.Status) int {
	recent := p.recentLocked(s)
	return int(s.Load.GetResident()+s.Load.GetParked()) + recent.now + recent.before
}

// densityLocked is a host's sandboxes, with extra more, for each byte of its memory.
func (p *placer) densityLocked(s ledger.Status, extra int) float64 {
	return float64(p.sandboxesLocked(s)+extra) / float64(max(s.Load.GetMemoryLimit(), 1))
}

// fullnessLocked is the share of its memory that a host uses. Having all the sandboxes that it can counts as 0.9.
func (p *placer) fullnessLocked(s ledger.Status) float64 {
	full := float64(s.Load.GetMemoryUsed()) / float64(max(s.Load.GetMemoryLimit(), 1))
	if most := s.Load.GetMostSandboxes(); most > 0 {
		full = max(full, 0.9*float64(p.sandboxesLocked(s))/float64(most))
	}
	return full
}

func (p *placer) recentLocked(s ledger.Status) *placed {
	recent := p.recent[s.ID]
	if recent == nil {
		recent = &placed{beat: -1}
		p.recent[s.ID] = recent
	}
	if s.Beat > recent.beat {
		*recent = placed{beat: s.Beat, before: recent.now, busy: max(s.Load.GetBusy(), 1)}
	}
	return recent
}

func (p *placer) forget(id ledger.IncarnationID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.recent, id)
}

func (p *placer) isCrowded(s ledger.Status) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.fullnessLocked(s) >= crowded
}
