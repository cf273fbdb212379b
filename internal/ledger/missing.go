package ledger

import (
	"context"
	"slices"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// A fenced incarnation has no record, so a host that died would vanish from an operator's view.
// Its name is therefore kept as missing, until a host registers under it or an operator forgets it.
// Nothing but reports depends on these keys.

// noteMissing adds to ch, which fences s, that its host is missing, unless one of members has taken its place.
func noteMissing(ch *change, s Status, members []Status) {
	replaced := slices.ContainsFunc(members, func(other Status) bool {
		return other.Role == Host && other.Name == s.Name && other.State == Live
	})
	if s.Role == Host && !replaced {
		ch.put(missingPrefix+s.Name, nil)
	}
}

// ForgetHost stops reporting a host as missing. It succeeds for one that is not. once is as in Commit.
func (l *Ledger) ForgetHost(ctx context.Context, name, once string) error {
	ch := &change{hints: []string{rosterKey}}
	ch.spend(once, nil)
	ch.delete(missingPrefix + name)
	ch.delete(departedPrefix + name)
	_, err := l.conn.apply(ctx, ch)
	return err
}

// Missing returns, in order, the names of the hosts that have died and not come back.
func (m *Members) Missing() []string { return m.view.Load().missing }

// setMissing needs the view's roster.
func (v *view) setMissing(keys []kv.Pair) {
	v.missing = nil
	for _, key := range keys {
		name := suffix(key.Key, missingPrefix, 0)
		if !slices.ContainsFunc(v.list, func(s Status) bool { return s.Role == Host && s.Name == name }) {
			v.missing = append(v.missing, name)
		}
	}
}
