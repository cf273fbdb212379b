package ledger

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv"
	"github.com/forkyard/forkyard/internal/level"
)

// A host that stops in good order takes its logs of past sandboxes with it. From level 5 its name is kept for as long as a
// gateway's, so that a report can say what it lacks. Nothing else depends on these keys.
const departedPrefix = "fy/departed/" // + a host's name: when it stopped

// Depart is Retire for a host that is stopping.
func (inc *Incarnation) Depart(ctx context.Context, l *Ledger) error {
	ch := fence(inc.ID)
	if l.Level() >= level.Five {
		ch.put(departedPrefix+inc.Name, binary.AppendVarint(nil, encodeTime(time.Now())))
	}
	if _, err := l.conn.apply(ctx, ch); err != nil {
		return err
	}
	return l.Uploads.closeUploadsOf(ctx, inc.ID)
}

// Departed returns, in order, the names of the hosts that have lately stopped, and that are neither members nor Missing.
func (m *Members) Departed(ctx context.Context) ([]string, error) {
	names, err := m.ledger.readIndex(ctx, kv.Prefix(departedPrefix), departedPrefix)
	listed := map[string]bool{}
	for _, s := range m.List() {
		listed[s.Name] = listed[s.Name] || s.Role == Host
	}
	return slices.DeleteFunc(names, func(name string) bool { return listed[name] || slices.Contains(m.Missing(), name) }), err
}

func (conn *connection) forgetDepartures(ctx context.Context, clock Clock) error {
	return conn.sweep(ctx, kv.Prefix(departedPrefix), func(pairs []kv.Pair) error {
		return conn.deleteUnchanged(ctx, slices.DeleteFunc(pairs, func(p kv.Pair) bool {
			at, _ := binary.Varint(p.Value)
			return clock.Now().Sub(decodeTime(at)) < announcedFor
		}))
	})
}
