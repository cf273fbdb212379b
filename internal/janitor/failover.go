package janitor

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
)

// These only decide how soon a member is given up. Safety rests on revoke.go alone.
const (
	// blindGap is the longest time between two looks at etcd that counts as
	// silence. Beyond it the janitor was away or etcd was, and perhaps for everybody.
	blindGap = 2 * failoverInterval
	// maxGrace bounds the wait for members to come back, which is otherwise as
	// long as the outage was.
	maxGrace = 30 * time.Second
	// rejoinTime ends that wait for the last few, once the others are back. It covers a connection that has to be found dead
	// and made again, and leaves time for the fence within the 20 s of a short lease's failover.
	rejoinTime = 9 * time.Second
	// A host that is silent is one of the last few if no more than one in fewOf is. More may be a rack that is still on its way.
	fewOf = 100
	// maxHush is how long hosts are spared when all go silent at once. That is
	// more likely their way to etcd, and there is no host to fail over to.
	maxHush = 5 * time.Minute
	// When this many members have lately renewed after lateAfter of silence, etcd
	// is overloaded, and the silent ones are likely just later still. That time
	// does not count as their silence.
	lateMembers = 3
	lateAfter   = 5 * ledger.RenewInterval / 2
	lately      = 10 * time.Second
)

// failover suspects silent members, and fences them later. All its times are
// from this process's monotonic clock.
type failover struct {
	ledger  *ledger.Ledger
	members *ledger.Members
	revoke  revoker
	watched map[ledger.IncarnationID]*watched
	// renews says that its janitor is a member too, so that somebody always renews.
	renews bool
	// looked is when etcd last answered, heard when a host last renewed, and written when anybody did.
	looked, heard time.Time
	written       atomic.Pointer[time.Time]
	// patience is how long a host may be left behind, whatever outage there has been.
	patience time.Duration
	// lateFrom and lateUntil span the latest run of late renewals.
	lateFrom, lateUntil time.Time
}

type watched struct {
	beat   int64
	seen   firstRead
	silent time.Duration
	// excused is how much of that silence fell in an overload.
	excused time.Duration
	// behind is for how much of that silence at least half of the hosts have been renewing.
	behind time.Duration
	// late is when it last renewed late.
	late time.Time
	// last is nil unless it is dead, and lastBeat the beat at which it was seen so. That is zero once it is marked.
	last     *lastTerm
	lastBeat int64
	// It has until spared to come back from an outage. Once it has, its silence is its own again.
	spared time.Time
}

func newFailover(l *ledger.Ledger, members *ledger.Members, revoke revoker) *failover {
	f := &failover{ledger: l, members: members, revoke: revoke}
	f.written.Store(new(time.Time))
	return f
}

// sinceWritten returns how long ago a look last found a renewal. Unlike the other methods, it may be called beside step.
func (f *failover) sinceWritten() time.Duration { return time.Since(*f.written.Load()) }

// step acts on what is due. Every moment counts against a failover, so
// it does not leave to the next step a wait that it can begin or end itself.
func (f *failover) step(ctx context.Context) error {
	again, err := f.look(ctx)
	if err != nil || again >= failoverInterval {
		return err
	}
	select {
	case <-time.After(again):
	case <-ctx.Done():
	}
	_, err = f.look(ctx)
	return err
}

// look looks at the members once, acts, and returns how soon it has more to do.
func (f *failover) look(ctx context.Context) (again time.Duration, err error) {
	if err := f.members.Refresh(ctx); err != nil {
		return 0, err
	}
	// The time is taken after the list, so that a dead member was marked before it.
	list := f.members.List()
	now := time.Now()
	if f.standsStill(list, now) {
		return failoverInterval, nil
	}
	hushed := f.observe(list, now)

	heard := map[string]bool{}
	for _, s := range list {
		heard[s.Name] = heard[s.Name] || s.State == ledger.Live && f.watched[s.ID].silent < min(s.Term, ledger.ShortTerm)/2
	}
	again = failoverInterval
	var silent, waitedOut []ledger.Status
	for _, s := range list {
		w := f.watched[s.ID]
		// A member that is back under a new incarnation has no use for the old one.
		spared := (now.Before(w.spared) && w.behind < f.patience || hushed && s.Role == ledger.Host || w.silent-w.excused < s.SuspectAfter()) &&
			!heard[s.Name] && w.silent < maxHush
		switch {
		case s.State == ledger.Dead:
			if left := w.last.left(s, w.seen, now); left > 0 {
				again = min(again, left)
				continue
			}
			waitedOut = append(waitedOut, s)
			slog.Info("janitor: fencing", "role", s.Role, "name", s.Name, "incarnation", s.ID)
		case s.State == ledger.Live && w.silent >= s.SuspectAfter() && !spared:
			silent, again = append(silent, s), 0
		}
	}
	f.revokeAll(ctx, list)
	return again, errors.Join(f.ledger.Suspect(ctx, silent...), f.ledger.Fence(ctx, waitedOut...))
}

// standsStill reports whether nobody has renewed lately, not even this janitor. Then etcd answers reads and takes no writes,
// as when it is full. Such a look counts for no more than one that failed.
func (f *failover) standsStill(list []ledger.Status, now time.Time) bool {
	if slices.ContainsFunc(list, func(s ledger.Status) bool {
		w := f.watched[s.ID]
		return w == nil || s.State == ledger.Live && s.Beat != w.beat
	}) {
		f.written.Store(&now)
	}
	return f.renews && now.Sub(*f.written.Load()) >= lateAfter
}

// observe brings the watched members up to date, and reports whether all hosts
// have lately gone silent together.
func (f *failover) observe(list []ledger.Status, now time.Time) (hushed bool) {
	if f.looked.IsZero() {
		f.looked, f.heard = now, now
	}
	gap := now.Sub(f.looked)
	f.looked = now
	var outage time.Duration
	if gap >= lateAfter { // less is only a slow answer
		outage = gap - blindGap
	}

	watching := make(map[ledger.IncarnationID]*watched, len(list))
	hosts, silentHosts, late, lateAgain, renewed := 0, 0, 0, 0, false
	for _, s := range list {
		w := f.watched[s.ID]
		if w == nil {
			w = new(watched)
		}
		watching[s.ID] = w
		if hidesRestore(gap) {
			w.last = w.last.afterGap(s, w.seen)
		}
		w.seen.note(s.Beat, now, gap)
		if s.State == ledger.Live || s.Beat != w.lastBeat { // it may have renewed, and its wait begins again
			w.last = nil
		}
		switch {
		case s.State == ledger.Dead && w.last == nil:
			w.last, w.lastBeat = new(lastTerm), s.Beat
			slog.Warn("janitor: a member is dead", "role", s.Role, "name", s.Name, "incarnation", s.ID)
		case s.Beat == w.beat:
			w.silent += min(gap, blindGap)
		case s.State == ledger.Live:
			// Only a host that was known before says that an outage is over.
			if s.Role == ledger.Host && w.beat != 0 && !renewed {
				outage = max(outage, now.Sub(f.heard)-2*ledger.RenewInterval)
			}
			if w.silent >= lateAfter {
				if now.Sub(f.lateUntil) >= lately {
					f.lateFrom = now.Add(-w.silent)
				}
				w.late, f.lateUntil = now, now
			}
			w.beat, w.silent, w.excused, w.behind, w.spared = s.Beat, 0, 0, 0, time.Time{}
			renewed = renewed || s.Role == ledger.Host
		}
		if s.State == ledger.Live && s.Role == ledger.Host {
			if hosts++; w.silent >= 2*ledger.RenewInterval {
				silentHosts++
			}
		}
		if !w.late.IsZero() && now.Sub(w.late) < lately {
			if late++; w.silent >= 2*ledger.RenewInterval {
				lateAgain++
			}
		}
	}
	if lateAgain >= lateMembers { // the overload is not over
		outage = max(outage, blindGap)
	}
	f.patience = maxGrace
	if silentHosts <= max(1, hosts/fewOf) {
		f.patience = rejoinTime
	}
	working := 2*silentHosts <= hosts && lateAgain < lateMembers && gap <= ledger.ShortTerm+ledger.RenewInterval
	// A renewal that is first seen now may be from before the outage, so these are spared too.
	for _, w := range watching {
		if until := now.Add(min(outage, maxGrace)); until.After(w.spared) {
			w.spared = until
		}
		if !working {
			w.behind = 0
		} else if w.silent > 0 {
			w.behind += min(gap, lateAfter)
		}
	}
	if late >= lateMembers {
		for _, w := range watching {
			w.excused = max(w.excused, min(w.silent-now.Sub(f.lateUntil), f.lateUntil.Sub(f.lateFrom)))
		}
	}
	f.watched = watching
	if renewed {
		f.heard = now
	}
	quiet := now.Sub(f.heard)
	return hosts > 1 && quiet > 2*ledger.RenewInterval && quiet < maxHush
}
