package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// A silent member is only suspected while its term is waited out. That stops gateways from using it, and nothing else: if it
// renews meanwhile it is live again, with all its sandboxes. Nobody hears of a loss before the fence, which is what commits it.

const suspectPrefix = "fy/suspect/" // + incarnation: the revision of the beat at which it was last suspected

// FenceDelay is how long a term that can no longer be prolonged must be waited out. The margin allows for
// clocks whose rates differ by a thirtieth, and for the 1.5 s that a warden may take to freeze.
func FenceDelay(term time.Duration) time.Duration {
	return term + (term+9*min(term, ShortTerm))/30
}

// Suspect shows members as Dead and Suspected, until they next renew. They must have been read with their loads.
func (l *Ledger) Suspect(ctx context.Context, members ...Status) error {
	changes := make([]*change, len(members))
	for i, s := range members {
		changes[i] = &change{hints: []string{rosterKey}}
		changes[i].require(kv.Unchanged(beatPrefix+string(s.ID), s.Beat), ErrConflict)
		changes[i].put(suspectPrefix+string(s.ID), binary.AppendVarint(nil, s.Beat))
	}
	return unlessConflict(l.conn.applyEach(ctx, changes))
}

// decodeSuspicions returns the beat at which each member was last suspected.
func decodeSuspicions(pairs []kv.Pair) map[IncarnationID]int64 {
	beats := make(map[IncarnationID]int64, len(pairs))
	for _, p := range pairs {
		beats[IncarnationID(suffix(p.Key, suspectPrefix, 0))], _ = binary.Varint(p.Value)
	}
	return beats
}

// noteBeat is for a member that has one, and so has not been marked dead.
func (s *Status) noteBeat(beat int64, suspicions map[IncarnationID]int64) {
	s.Beat, s.State, s.Suspected = beat, Live, suspicions[s.ID] == beat
	if s.Suspected {
		s.State = Dead
	}
}

// convict marks the suspects among members dead, and returns members without those that have renewed or changed since they were read.
func (l *Ledger) convict(ctx context.Context, members []Status) (dead []Status, err error) {
	var suspects []Status
	for _, s := range members {
		if s.Suspected {
			suspects = append(suspects, s)
		} else {
			dead = append(dead, s)
		}
	}
	outcomes, err := l.markEachDead(ctx, suspects)
	for i, err := range outcomes {
		if err == nil {
			dead = append(dead, suspects[i])
		}
	}
	return dead, errors.Join(err, unlessConflict(outcomes))
}
