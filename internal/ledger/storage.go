package ledger

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/forkyard/forkyard/internal/ledger/internal/recordpb"
	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// Storage is the cluster's account of its store, in bytes before replication.
type Storage struct {
	// Capacity is zero if there is no limit.
	Capacity uint64
	// Stored is what a janitor last measured.
	Stored uint64
	// Reserved is what hosts have written since, and may still have to write.
	Reserved uint64
}

// Full reports whether more is spoken for than there is.
func (s Storage) Full() bool { return s.Capacity > 0 && s.Stored+s.Reserved > s.Capacity }

// Accounts keeps the object store's capacity, its use, and what hosts have reserved of it.
type Accounts struct{ conn *connection }

// SetCapacity limits the cluster's storage. Zero lifts the limit.
func (acc *Accounts) SetCapacity(ctx context.Context, bytes uint64) error {
	return acc.SetCapacityAs(ctx, bytes, "")
}

// GetCapacity returns the limit, and the name of the janitor that has set it, if that is known.
func (acc *Accounts) GetCapacity(ctx context.Context) (bytes uint64, by string, err error) {
	reply, err := acc.conn.readOne(ctx, kv.Get(capacityKey))
	bytes, n := binary.Uvarint(reply.One().Value)
	return bytes, string(reply.One().Value[max(n, 0):]), err
}

// SetCapacityAs is SetCapacity by a janitor, whose name is kept.
func (acc *Accounts) SetCapacityAs(ctx context.Context, bytes uint64, by string) error {
	ch := new(change)
	if bytes == 0 {
		ch.delete(capacityKey)
	} else {
		ch.put(capacityKey, append(binary.AppendUvarint(nil, bytes), by...))
	}
	_, err := acc.conn.apply(ctx, ch)
	return err
}

// account is every record that bears on Storage, at one revision.
type account struct {
	capacity     uint64
	usage        recordpb.Usage
	usageRev     int64
	reservations []kv.Pair
	rev          int64
}

func (acc *Accounts) readAccount(ctx context.Context) (*account, error) {
	res, err := acc.conn.read(ctx, kv.Get(capacityKey), kv.Get(usageKey), kv.Prefix(reservationPrefix))
	if err != nil {
		return nil, err
	}
	a := &account{usageRev: res.Replies[1].One().Rev, reservations: res.Replies[2].Pairs, rev: res.Rev}
	a.capacity, _ = binary.Uvarint(res.Replies[0].One().Value)
	return a, unmarshal(res.Replies[1].One(), &a.usage)
}

// GetStorage reads the account.
func (acc *Accounts) GetStorage(ctx context.Context) (Storage, error) {
	a, err := acc.readAccount(ctx)
	if err != nil {
		return Storage{}, err
	}
	s := Storage{Capacity: a.capacity, Stored: a.usage.Stored}
	for _, p := range a.reservations {
		var m recordpb.Reservation
		if err := unmarshal(p, &m); err != nil {
			return Storage{}, err
		}
		s.Reserved += m.Unsaved + m.Written - min(m.Written, a.usage.Counted[suffix(p.Key, reservationPrefix, 0)])
	}
	return s, nil
}

// Reserve sets the storage that a host holds: unsaved is what it may still have
// to write, and written is all that inc has put in the store so far. A save
// only turns one into the other, so it needs no call and a pause always fits.
//
// Raising unsaved+written fails with ErrFull if that overdraws the capacity,
// and leaves the sum as it was. Anything else succeeds. Without a capacity the
// call costs one small read. With one, raising reads every host's reservation,
// so reserve in large steps, and call every few seconds to give back what is
// spare. Calls for one incarnation must not overlap.
func (acc *Accounts) Reserve(ctx context.Context, inc *Incarnation, unsaved, written uint64) error {
	key := reservationPrefix + string(inc.ID)
	res, err := acc.conn.read(ctx, kv.Get(capacityKey), kv.Get(key))
	if err != nil {
		return err
	}
	if inc.capped.Store(res.Replies[0].One().Rev != 0); !inc.capped.Load() {
		return nil
	}
	var old recordpb.Reservation
	if err := unmarshal(res.Replies[1].One(), &old); err != nil {
		return err
	}
	if old.Unsaved == unsaved && old.Written == written && old.Granted == unsaved+written {
		return nil
	}
	rev := res.Replies[1].One().Rev
	set := func(m *recordpb.Reservation) (err error) {
		ch := new(change)
		ch.requireLive(inc.ID)
		ch.require(kv.Unchanged(key, rev), fmt.Errorf("%w: an earlier reservation landed late", ErrUnavailable))
		ch.put(key, mustMarshal(m))
		rev, err = acc.conn.apply(ctx, ch)
		return err
	}
	// Claim first and look afterwards. Hosts then share no key to contend for,
	// and of two that claim the last bytes at least one sees the other. A claim
	// counts as granted only once the look has been recorded.
	granted := old.Granted
	if unsaved+written <= granted {
		return set(&recordpb.Reservation{Unsaved: unsaved, Written: written, Granted: unsaved + written})
	}
	if err := set(&recordpb.Reservation{Unsaved: unsaved, Written: written, Granted: granted}); err != nil {
		return err
	}
	s, err := acc.GetStorage(ctx)
	if err != nil {
		return err
	}
	if !s.Full() {
		return set(&recordpb.Reservation{Unsaved: unsaved, Written: written, Granted: unsaved + written})
	}
	full := fmt.Errorf("%w: %d bytes stored and %d wanted, of %d", ErrFull, s.Stored, s.Reserved, s.Capacity)
	return errors.Join(full, set(&recordpb.Reservation{Unsaved: granted - min(granted, written), Written: written, Granted: granted}))
}

// Measure records what list says that the store holds. What hosts had written
// before list began stops counting as reserved, and so does all that
// incarnations fenced by then had reserved.
func (acc *Accounts) Measure(ctx context.Context, list func() (uint64, error)) error {
	before, err := acc.readAccount(ctx)
	if err != nil {
		return err
	}
	members, err := acc.conn.readOne(ctx, kv.Prefix(memberPrefix).Keys().At(before.rev))
	if err != nil {
		return err
	}
	unfenced := incarnations(members, memberPrefix)
	usage := &recordpb.Usage{Counted: map[string]uint64{}}
	var stale []kv.Pair
	for _, p := range before.reservations {
		var m recordpb.Reservation
		if err := unmarshal(p, &m); err != nil {
			return err
		}
		id := suffix(p.Key, reservationPrefix, 0)
		if usage.Counted[id] = m.Written; !unfenced[id] {
			stale = append(stale, p)
		}
	}
	if usage.Stored, err = list(); err != nil {
		return err
	}
	// If another janitor has measured meanwhile, its figure may be the newer.
	ch := new(change)
	ch.require(kv.Unchanged(usageKey, before.usageRev), ErrConflict)
	ch.put(usageKey, mustMarshal(usage))
	if _, err := acc.conn.apply(ctx, ch); err != nil {
		return unlessConflict([]error{err})
	}
	return acc.conn.deleteUnchanged(ctx, stale)
}
