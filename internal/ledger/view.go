package ledger

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// Members is a recent view of every incarnation that is not fenced. It polls,
// since a watch on a frozen etcd member looks just like a quiet cluster.
type Members struct {
	ledger *Ledger
	loads  bool
	view   atomic.Pointer[view]
}

// A view never changes.
type view struct {
	rev, roster int64
	at          time.Time
	// renewed is when a member that was known before was last seen to have renewed.
	renewed time.Time
	list    []Status
	index   map[IncarnationID]int
	missing []string
	// suspicions has the beat at which each member was last suspected.
	suspicions map[IncarnationID]int64
}

// WatchMembers returns a view with loads, which is refreshed twice a second
// until ctx ends. It is for gateways.
func (l *Ledger) WatchMembers(ctx context.Context) (*Members, error) {
	return l.NewMembers().watch(ctx, RenewInterval/2)
}

// NewPeers is NewMembers without Load, Beat or Heard, so that a refresh usually
// costs etcd one comparison. It is for hosts.
func (l *Ledger) NewPeers() *Members {
	m := l.NewMembers()
	m.loads = false
	return m
}

// NewMembers returns an empty view with loads, which only Refresh changes.
func (l *Ledger) NewMembers() *Members {
	m := &Members{ledger: l, loads: true}
	m.view.Store(&view{roster: -1})
	return m
}

func (m *Members) watch(ctx context.Context, interval time.Duration) (*Members, error) {
	if err := m.Refresh(ctx); err != nil {
		return nil, err
	}
	go func() {
		for sleep(ctx, interval) == nil && m.ledger.conn.closed.Err() == nil {
			if err := m.Refresh(ctx); err != nil && ctx.Err() == nil && m.ledger.conn.closed.Err() == nil {
				slog.Warn("reading members", "err", err)
			}
		}
	}()
	return m, nil
}

// Refresh makes the view at least as new as the call.
func (m *Members) Refresh(ctx context.Context) error {
	old := m.view.Load()
	var beats []kv.Op
	if m.loads {
		beats = []kv.Op{kv.Prefix(beatPrefix)}
	}
	retried := false
	timeout := func(try int) time.Duration {
		retried = try > 0
		return m.ledger.conn.timeout(try)
	}
	res, err := m.ledger.conn.retryWithin(ctx, kv.Txn{
		If:   []kv.Cmp{kv.Unchanged(rosterKey, old.roster)},
		Then: beats,
		Else: append(slices.Clone(beats), kv.Get(rosterKey), readMembers(), kv.Prefix(missingPrefix).Keys(), kv.Get(levelKey), kv.Prefix(suspectPrefix)),
	}, timeout)
	if err != nil {
		return err
	}
	next := &view{rev: res.Rev, roster: old.roster, at: time.Now(), renewed: old.renewed, list: old.list, index: old.index, missing: old.missing}
	next.suspicions = old.suspicions
	if !res.Succeeded {
		if err := next.setRoster(res.Replies[len(beats)].One(), res.Replies[len(beats)+1].Pairs); err != nil {
			return err
		}
		next.setMissing(res.Replies[len(beats)+2].Pairs)
		m.ledger.conn.noteLevel(res.Replies[len(beats)+3].One())
		next.suspicions = decodeSuspicions(res.Replies[len(beats)+4].Pairs)
	}
	m.ledger.conn.lanes.members.Store(int64(len(next.list)))
	if m.loads {
		if err := next.setBeats(old, res.Replies[0].Pairs); err != nil {
			return err
		}
		next.noteRenewals(old, retried)
	}
	// A concurrent refresh wins only if it is newer. If there was none, an
	// older revision means that etcd was restored.
	for !m.view.CompareAndSwap(old, next) {
		if old = m.view.Load(); old.rev >= next.rev {
			break
		}
	}
	return nil
}

func (v *view) setRoster(roster kv.Pair, members []kv.Pair) (err error) {
	was := v.list
	if v.list, err = decodeAll(members, decodeStatus); err != nil {
		return err
	}
	for i, s := range v.list {
		v.list[i].seen = v.at
		if j, known := v.index[s.ID]; known {
			v.list[i].seen = was[j].seen
		}
	}
	// Only of a live member is rev when it registered.
	slices.SortFunc(v.list, func(a, b Status) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.State, b.State), cmp.Compare(a.rev, b.rev))
	})
	v.roster, v.index = roster.Rev, make(map[IncarnationID]int, len(v.list))
	for i, s := range v.list {
		v.index[s.ID] = i
	}
	return nil
}

func (v *view) setBeats(old *view, beats []kv.Pair) error {
	v.list = slices.Clone(v.list)
	for _, p := range beats {
		i, ok := v.index[IncarnationID(suffix(p.Key, beatPrefix, 0))]
		if !ok {
			continue
		}
		s := &v.list[i]
		s.noteBeat(p.Rev, v.suspicions)
		j, known := old.index[s.ID]
		if known && old.list[j].Beat == p.Rev {
			s.Load, s.Heard = old.list[j].Load, old.list[j].Heard
			continue
		}
		s.Load, s.Heard = new(api.Load), v.at
		if err := unmarshal(p, s.Load); err != nil {
			return err
		}
		if known && old.list[j].Beat < p.Rev && !s.Load.StoreUnchecked {
			v.renewed = v.at
		}
	}
	return nil
}

// List returns the members in order of name, and of each name the newest live one last. Callers must not change the slice.
func (m *Members) List() []Status { return m.view.Load().list }

// Janitors returns the live janitors that have no problem, in order of name. If all have one it returns all, those that reach the store first.
// It leaves out those that are too old for the cluster's level.
func (m *Members) Janitors() []Status {
	var able, troubled, stranded []Status
	for _, s := range m.List() {
		switch {
		case s.Role != Janitor || s.State != Live || s.Level < m.ledger.Level():
		case s.Load.GetStranded():
			stranded = append(stranded, s)
		case len(s.Load.GetProblems()) > 0:
			troubled = append(troubled, s)
		default:
			able = append(able, s)
		}
	}
	if len(able) == 0 {
		return append(troubled, stranded...)
	}
	return able
}

// Refreshed returns when etcd last answered. Measure a member's silence from
// its Heard to this, so that an etcd outage does not count.
func (m *Members) Refreshed() time.Time { return m.view.Load().at }

// Vouched reports whether some member has been seen to renew within a term. None does while a restore of etcd is
// undeclared, as each counts only once it has looked for one in the store, and finds out of a later one from its renewals.
func (m *Members) Vouched() bool { return time.Since(m.view.Load().renewed) < ShortTerm }

// Revision returns etcd's revision as of the last refresh, and when that was.
func (m *Members) Revision() (int64, time.Time) {
	v := m.view.Load()
	return v.rev, v.at
}

// Get returns an incarnation's status as of the last refresh. If the view does
// not have it, it is either new or fenced.
func (m *Members) Get(id IncarnationID) (Status, bool) {
	v := m.view.Load()
	i, ok := v.index[id]
	if !ok {
		return Status{ID: id}, false
	}
	return v.list[i], true
}

// Owner returns the status of the incarnation that s names, and asks etcd only
// if the view is too old to tell. Live and Dead may be out of date; Fenced is final.
func (m *Members) Owner(ctx context.Context, s *Sandbox) (Status, error) {
	rev := m.view.Load().rev
	status, ok := m.Get(s.Incarnation)
	if ok || s.Paused() || s.Rev != 0 && s.Rev <= rev {
		return status, nil
	}
	err := m.Refresh(ctx)
	status, _ = m.Get(s.Incarnation)
	return status, err
}
