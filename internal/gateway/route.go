package gateway

import (
	"context"
	"errors"
	"sort"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/api/apiconnect"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/wire/phase"
)

// A peer is one incarnation of a host.
type peer struct {
	id    ledger.IncarnationID
	name  string
	host  apiconnect.HostClient
	guest apiconnect.GuestClient
	// life ends when the incarnation is given up. If it comes back, it gets a new peer.
	life context.Context
	bury context.CancelFunc

	inherited *inherited
	stillness *stillness
}

func (g *Gateway) peer(status ledger.Status) *peer {
	g.mu.Lock()
	defer g.mu.Unlock()
	p := g.peers[status.ID]
	if p == nil {
		p = &peer{id: status.ID, name: status.Name, host: g.dialer.HostWith(status.Address, g.inherited.guard(status)), guest: g.dialer.Guest(status.Address), inherited: g.inherited, stillness: &g.stillness}
		p.life, p.bury = context.WithCancel(context.Background())
		g.peers[status.ID] = p
	}
	return p
}

// peerNamed returns the newest incarnation of a host, if it is live.
func (g *Gateway) peerNamed(name string) (*peer, bool) {
	all := g.members.List()
	end := sort.Search(len(all), func(i int) bool { return all[i].Name > name })
	if end == 0 {
		return nil, false
	}
	if s := all[end-1]; s.Name == name && s.Role == ledger.Host && g.state(s) == "live" {
		return g.peer(s), true
	}
	return nil, false
}

// buryDead ends the calls to incarnations that have died.
func (g *Gateway) buryDead(ctx context.Context) {
	for sleep(ctx, 100*time.Millisecond) == nil {
		g.mu.Lock()
		for id, p := range g.peers {
			if status, _ := g.members.Get(id); status.State != ledger.Live {
				g.buryLocked(p)
			}
		}
		g.mu.Unlock()
	}
}

func (g *Gateway) buryLocked(p *peer) {
	if p.bury(); g.peers[p.id] == p {
		g.placer.forget(p.id)
		delete(g.peers, p.id)
	}
}

func (p *peer) alive() error {
	if p.life.Err() != nil {
		return api.Errorf(api.Unavailable, "host %s has stopped", p.name)
	}
	return nil
}

// do makes a call to p, and drops the answer if p has died meanwhile (rule 5).
func (p *peer) do(ctx context.Context, call func(context.Context, *peer) error) error {
	if !p.inherited.mayCall(p.id) {
		return api.Errorf(api.Unavailable, "host %s has not renewed in this gateway's etcd since the gateway started", p.name)
	}
	if err := p.stillness.check(); err != nil {
		return api.Errorf(api.Unavailable, "%v", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(p.life, cancel)()
	err := call(ctx, p)
	if dead := p.alive(); dead != nil {
		return dead
	}
	return err
}

// callQueue is how long a call to a paused sandbox waits for room to resume it.
const callQueue = 30 * time.Second

// forward makes a call on the host of target, wherever that is by now, and
// resumes the sandbox if it is paused. But once *begun is true the call waits
// for somebody else to do that: a command in flight must not undo a preemption.
// After a drain there is nobody else. Under a hold, every call waits.
func (g *Gateway) forward(ctx context.Context, target *api.Target, begun *bool, call func(context.Context, *peer) error) error {
	if err := checkTarget(target); err != nil {
		return err
	}
	id, hint, wait := target.Sandbox, target.Host, waiter{g.watcher, target, time.Now()}
	for delay := time.Duration(0); ; delay = min(2*delay+time.Millisecond, time.Second) {
		if err := sleep(ctx, delay); err != nil {
			return err
		}
		p, ok := g.routes.GetIfPresent(id)
		if !ok && delay == 0 {
			if err := wait.awaitKnownHold(ctx); err != nil {
				return err
			}
			p, ok = g.routes.GetIfPresent(id)
		}
		if !ok && hint != "" {
			p, ok = g.peerNamed(hint)
			hint = ""
		}
		guessed := ok
		if !ok || p.alive() != nil {
			guessed = false
			g.routes.Invalidate(id)
			record, owner, err := g.locateUnlessRouted(ctx, id)
			if err == nil && record == nil {
				continue
			}
			if err == nil {
				err = record.Check(target.Generation)
			}
			if err != nil {
				return err
			}
			p = owner
			if p == nil && (record.OnHold || target.Passive || begun != nil && *begun && !record.Displaced) {
				if err := wait.await(ctx, record); err != nil {
					return err
				}
				delay = 0
				continue
			}
			if p == nil {
				if err := g.tickets.checkAfter(ctx, record); err != nil {
					return err
				}
				outcome := g.resumeOne(ctx, record)
				phase.Add(ctx, outcome.Timing)
				warnCaller(ctx, outcome)
				if outcome.Failure != nil && outcome.Failure.Kind != api.Moved {
					return outcome.Failure.Err()
				}
				if p, ok = g.routes.GetIfPresent(id); !ok {
					continue
				}
			}
			g.routes.Set(id, p)
		}
		err := p.do(ctx, call)
		kind := api.KindOf(err)
		wait.since = time.Now()
		if kind == api.Moved || kind == api.Unavailable {
			g.routes.Invalidate(id)
		}
		if kind == api.Unavailable && guessed && g.hasLeft(ctx, id, p) {
			hint = ""
		} else if kind != api.Moved {
			return err
		}
	}
}

// hasLeft reports whether a sandbox's record no longer names p, which may be in no state to say so.
func (g *Gateway) hasLeft(ctx context.Context, id string, p *peer) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second) // etcd may be why p has failed
	defer cancel()
	record, err := g.ledger.GetSandbox(ctx, id)
	return errors.Is(err, ledger.ErrNotFound) || err == nil && record.Incarnation != p.id
}

// locate reads a sandbox's record and finds its host, which is nil if it is paused.
func (g *Gateway) locate(ctx context.Context, id string) (*ledger.Sandbox, *peer, error) {
	record, owner, err := g.read(ctx, id)
	if err != nil {
		return nil, nil, err
	}
	return g.follow(ctx, record, owner)
}

// follow is locate for a record that has just been read.
func (g *Gateway) follow(ctx context.Context, record *ledger.Sandbox, owner ledger.Status) (_ *ledger.Sandbox, _ *peer, err error) {
	if owner.State == ledger.Dead && record.Failed == nil {
		if g.sendAhead(record, owner); g.awaitFence(ctx, owner) {
			record, owner, err = g.read(ctx, record.ID)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	p, err := g.hostOf(record, owner)
	return record, p, err
}

// awaitFence reports whether a dead host was soon fenced, or came back. Its callers would
// otherwise hear of that only after their backoff, which would lengthen a failover.
func (g *Gateway) awaitFence(ctx context.Context, host ledger.Status) bool {
	ctx, cancel := context.WithTimeout(ctx, 2*ledger.ShortTerm)
	defer cancel()
	for sleep(ctx, 50*time.Millisecond) == nil {
		if now, _ := g.members.Get(host.ID); now.State != ledger.Dead {
			return true
		}
	}
	return false
}

// read returns a record with the status that its owner had at the same moment.
func (g *Gateway) read(ctx context.Context, id string) (*ledger.Sandbox, ledger.Status, error) {
	defer phase.Enter(ctx, phase.Etcd)()
	var fenced ledger.IncarnationID
	for {
		record, err := g.ledger.GetSandbox(ctx, id)
		if err != nil {
			return nil, ledger.Status{}, orNotFound(err, "sandbox", id)
		}
		owner, err := g.members.Owner(ctx, record)
		// A host that shuts down pauses its sandboxes and is then fenced. Only a
		// record that still names it after that is lost.
		if err != nil || owner.State != ledger.Fenced || record.Incarnation == fenced {
			return record, owner, err
		}
		fenced = record.Incarnation
	}
}

// hostOf says where calls to a sandbox go, or why they cannot be made.
func (g *Gateway) hostOf(record *ledger.Sandbox, owner ledger.Status) (*peer, error) {
	switch {
	case record.Paused():
		return nil, nil
	case owner.State == ledger.Live:
		return g.peer(owner), nil
	case record.Failed != nil && !record.Destroyed: // it ended before its host did, perhaps by its own fault
		return nil, record.Check(0)
	case owner.State == ledger.Dead:
		return nil, api.Errorf(api.Unavailable, "host %s has stopped answering, and its lease has not expired yet", owner.Name)
	case record.Destroyed:
		return nil, orNotFound(ledger.ErrNotFound, "sandbox", record.ID)
	}
	return nil, record.Lost("its host is gone")
}

func sleep(ctx context.Context, d time.Duration) error {
	if d > 0 {
		timer := time.NewTimer(d)
		defer timer.Stop()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}
