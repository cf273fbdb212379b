package host

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	"github.com/forkyard/forkyard/internal/host/governor"
	"github.com/forkyard/forkyard/internal/host/policy"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/sandbox/tick"
)

const (
	// storageStep is the grain of reservations, which makes most reports free.
	storageStep = 64 << 20
	// reserveEvery is the time between reservations that have not changed.
	reserveEvery = 3 * time.Second
	// What is unsaved is measured every checkStorage, and every checkShortStorage once the host is living on the last that it was granted.
	checkStorage, checkShortStorage = 500 * time.Millisecond, 100 * time.Millisecond
)

// guardStorage keeps room in the store for all that a pause would write (rule 7).
func (h *Host) guardStorage() {
	var asked, granted uint64 // both include what has been written
	var askedAt, askedAsOf time.Time
	var state policy.Store
	var answer chan bool // nil unless a reservation is under way
	for tick.Sleep(h.life, h.storageCheck()) {
		now := time.Now()
		load, written := h.governor.Load(), h.written.Load()
		// Parked memory and captured files are in scratch. Nothing is taken off for compression.
		unsaved := load.MemoryUsed + h.scratch.Bytes()
		exact := h.livesOnItsGrant()
		for _, in := range h.instances() {
			unsaved += in.OffloadedBytes()
			if exact || in.Sandbox == nil { // a paper one has no disks
				unsaved += in.DiskBytes()
			} else {
				unsaved += in.Disks.RecentBytes()
			}
		}
		want := (unsaved/storageStep + 2) * storageStep
		mayFitNow := want+written < asked && h.storageShort.Load()
		if answer == nil && (want+written > asked || mayFitNow || time.Since(askedAt) > reserveEvery) {
			asked, askedAsOf, answer = want+written, now, make(chan bool, 1)
			go func(answer chan<- bool) { answer <- h.reserveStorage(want, written) }(answer)
		}
		if answer != nil {
			select {
			case ok := <-answer:
				if answer, askedAt = nil, time.Now(); ok {
					granted = asked
					h.reservedAsOf.Store(new(askedAsOf))
				}
			case <-time.After(checkShortStorage): // writers do not wait for a slow etcd, so neither may their hold
			}
		}
		if want+written <= granted {
			h.reservedAsOf.Store(&now)
		}
		// The measure of memory wavers by a few MiB, and falls as soon as a writer is held. That must not let it go again.
		if state == policy.StoreSpent {
			unsaved += storageStep / 2
		}
		switch {
		case !h.livesOnItsGrant():
			state = policy.StoreHasRoom
		case unsaved+written > granted:
			state = policy.StoreSpent
		default:
			state = policy.StoreShort
		}
		h.governor.SetStore(state)
	}
}

// livesOnItsGrant reports whether the host can reserve no more of the store: it has been refused, or cannot ask.
func (h *Host) livesOnItsGrant() bool {
	return h.storageShort.Load() || h.self.NeedsReservations() && h.withoutEtcd()
}

func (h *Host) storageCheck() time.Duration {
	if h.livesOnItsGrant() {
		return checkShortStorage
	}
	return checkStorage
}

// storageRefusal returns nil while the store has room for more.
func (h *Host) storageRefusal() error {
	if h.storageShort.Load() {
		return governor.ErrStorageShort
	}
	return h.fullStoreRefusal()
}

// fullStoreRefusal goes by the store's own word, and not by the capacity.
func (h *Host) fullStoreRefusal() error {
	if h.store.FailedWrite().Full {
		return governor.ErrStorageShort
	}
	return nil
}

// awaitReserved returns nil once the store has room for all that is in scratch by now, beside the room for pauses.
func (h *Host) awaitReserved(ctx context.Context) error {
	for began := time.Now(); ; {
		if asOf := h.reservedAsOf.Load(); asOf != nil && asOf.After(began) {
			return nil
		}
		if err := cmp.Or(h.storageRefusal(), h.mayUseRecords(ctx)); err != nil {
			return err
		}
		if !sleep(ctx, checkShortStorage) {
			return ctx.Err()
		}
	}
}

func (h *Host) reserveStorage(unsaved, written uint64) bool {
	ctx, cancel := context.WithTimeout(h.life, ledger.ShortTerm)
	defer cancel()
	err := h.ledger.Accounts.Reserve(ctx, h.self, unsaved, written)
	if errors.Is(err, ledger.ErrFull) {
		used := uint64(math.MaxUint64) // in doubt no sandbox is to blame
		if storage, err := h.ledger.Accounts.GetStorage(ctx); err == nil {
			used = storage.Stored + storage.Reserved
		}
		h.governor.SetStoreUsed(used)
	} else if err == nil {
		h.governor.SetStoreUsed(math.MaxUint64) // nor is any if etcd should go away
	}
	if err == nil || errors.Is(err, ledger.ErrFull) {
		h.storageShort.Store(err != nil)
	}
	return err == nil
}
