package jail

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

const (
	// OwnIDs is how many user and group ids, from zero, a jail shares with no other.
	OwnIDs = 1 << 16
	// AllIDs is how many it has. The host has too few to give each jail that many, so the rest are the same for all jails,
	// from sharedFirstID up. They are there for the owners of files from elsewhere; see docs/security.md.
	// The number passes 2^31, which test suites try.
	AllIDs = 1<<31 + 1<<15

	sharedFirstID = 1 << 31
)

// idMapText returns the uid_map, which is also the gid_map, of a jail whose own range begins at first.
func idMapText(first int) string {
	return fmt.Sprintf("0 %d %d\n%d %d %d\n", first, OwnIDs, OwnIDs, sharedFirstID, AllIDs-OwnIDs)
}

const (
	// The ranges lie above those that useradd hands out, and below 2^31.
	firstID  = 1 << 30
	idRanges = 1 << 14
	// idLocks has one byte for each range. Locking it claims the range against
	// every host of this machine, until the claimant exits.
	idLocks = "/run/lock/forkyard-ids"
)

// idAllocator gives each jail ids of its own, because some kernel limits, and
// every permission, go by uid.
type idAllocator struct {
	locks *os.File

	mu   sync.Mutex
	next int
	used map[int]int // by range: its users
}

func newIDAllocator() (*idAllocator, error) {
	if err := os.MkdirAll(filepath.Dir(idLocks), 0o755); err != nil {
		return nil, err
	}
	locks, err := os.OpenFile(idLocks, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	return &idAllocator{locks: locks, next: rand.IntN(idRanges), used: map[int]int{}}, nil
}

// claim returns the first id of a free range.
func (a *idAllocator) claim() (int, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for range idRanges {
		a.next = (a.next + 1) % idRanges
		if a.used[a.next] > 0 {
			continue
		}
		if err := a.lock(a.next, unix.F_WRLCK); err == nil {
			a.used[a.next] = 1
			return firstID + a.next*OwnIDs, nil
		} else if !errors.Is(err, unix.EAGAIN) {
			return 0, fmt.Errorf("claim ids: %w", err)
		}
	}
	return 0, fmt.Errorf("all %d id ranges of this machine are taken: %w", idRanges, unix.ENOSPC)
}

// share adds a user to a claimed range. Each must release it.
func (a *idAllocator) share(first int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.used[(first-firstID)/OwnIDs]++
}

func (a *idAllocator) release(first int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	i := (first - firstID) / OwnIDs
	if a.used[i]--; a.used[i] > 0 {
		return
	}
	delete(a.used, i)
	_ = a.lock(i, unix.F_UNLCK) // if it stays locked, it is still ours to reuse
}

// close gives up every range.
func (a *idAllocator) close() {
	a.mu.Lock()
	defer a.mu.Unlock()
	_ = a.locks.Close() // never written
}

func (a *idAllocator) lock(i int, kind int16) error {
	return unix.FcntlFlock(a.locks.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: kind, Start: int64(i), Len: 1})
}

// FirstIDOf returns the FirstID of the jail that a thread of the host runs in, or zero.
func FirstIDOf(tid int) int { return int(tracee.ReadIDMap(tid).Outer(0)) }
