package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Operators and callers choose hosts by name, so two live hosts must not share one. Nothing in the protocol depends on that.

// ErrNameTaken says that another live member has the name.
var ErrNameTaken = errors.New("the name is taken")

// nameWatch is how long a member of the same name must stay silent to count as a predecessor that has crashed.
// It is then marked dead, so this is as long as a janitor would wait. One with a long lease may still come back until it is fenced.
func nameWatch(rival Status) time.Duration {
	if rival.Term > ShortTerm {
		return FenceDelay(rival.Term) + 2*ShortTerm
	}
	return rival.SuspectAfter()
}

// rivals lists the live incarnations with m's name. One at m's own address is gone, as m holds the port.
func rivals(view *Members, m Member, ended ...IncarnationID) (found []Status) {
	for _, s := range view.List() {
		if (s.State == Live || s.Suspected) && s.Role == m.Role && s.Name == m.Name && s.Address != m.Address && !slices.Contains(ended, s.ID) {
			found = append(found, s)
		}
	}
	return found
}

func nameTaken(rival Status) error {
	return fmt.Errorf("%w: the %s at %s is called %q too; give this one another --name", ErrNameTaken, rival.Role, rival.Address, rival.Name)
}

// CheckName fails if another member with m's name is still renewing, other than those known to have ended. Give ConfirmName the revision that it returns.
func (l *Ledger) CheckName(ctx context.Context, m Member, ended ...IncarnationID) (checked int64, err error) {
	view := l.NewPeers()
	if err := view.Refresh(ctx); err != nil {
		return 0, err
	}
	checked, _ = view.Revision()
	if len(rivals(view, m, ended...)) == 0 {
		return checked, nil
	}
	view = l.NewMembers()
	beats := map[IncarnationID]int64{}
	// Looks are counted, and not time, so that an outage of etcd is nobody's silence.
	const lookEvery = RenewInterval / 4
	for watched := time.Duration(0); ; watched += lookEvery {
		if err := view.Refresh(ctx); err != nil {
			return 0, err
		}
		silent := rivals(view, m, ended...)
		if len(silent) == 0 {
			return checked, nil
		}
		var longest time.Duration
		for _, rival := range silent {
			longest = max(longest, nameWatch(rival))
			if beat, seen := beats[rival.ID]; seen && rival.Beat > beat {
				return 0, nameTaken(rival)
			}
			beats[rival.ID] = rival.Beat
		}
		if watched >= longest {
			err = l.MarkDead(ctx, silent...)
		} else {
			err = sleep(ctx, lookEvery)
		}
		if err != nil {
			return 0, err
		}
	}
}

// ConfirmName retires inc, which has only just registered, if another took its name first but after CheckName.
func (l *Ledger) ConfirmName(ctx context.Context, inc *Incarnation, checked int64) error {
	view := l.NewPeers()
	if err := view.Refresh(ctx); err != nil {
		return err
	}
	own, _ := view.Get(inc.ID)
	for _, rival := range rivals(view, inc.Member) {
		if checked < rival.rev && rival.rev < own.rev {
			return errors.Join(nameTaken(rival), l.Retire(ctx, inc.ID))
		}
	}
	return nil
}
