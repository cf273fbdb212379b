package ledger

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/kv"
)

// A host's lease may be longer than ShortTerm, so that it rides out a short outage. It takes a long one only at level 4, and only once
// both etcd and the store say how long it is: whoever takes over may have lost either. test/model/leases.pml checks this,
// and journal/long-lease.md says why it is so.
const (
	// DefaultLease covers an outage of 25 s, and the time that it takes to connect again.
	DefaultLease = 30 * time.Second
	// LongestLease keeps a failover within the time for which clients retry.
	LongestLease = 10 * DefaultLease

	leaseName = "lease-" // + nanoseconds
)

// lease returns the longest that the folder's host may have taken.
func (f folder) lease() time.Duration {
	longest := ShortTerm
	for _, name := range f.all(leaseName) {
		_, number, _ := strings.Cut(name, "/"+leaseName)
		lease, _ := strconv.ParseInt(number, 10, 64) // only we write there
		longest = max(longest, time.Duration(lease))
	}
	return longest
}

// Term is how long the host may act after it sent an extension that has succeeded. A renewal may give less (returns.go).
func (e *Enrolment) Term() time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	if !e.valid {
		return ShortTerm
	}
	return e.term
}

// Lengthen has Term return lease from the next Keep on. The host's record must have that term, and any restore of etcd to a time
// when it had a shorter one must be sure to be noticed. It must not overlap with Keep.
func (e *Enrolment) Lengthen(lease time.Duration) { e.wanted = max(e.wanted, lease) }

// RecordLease gives a longer term to the record of a host that registered below level 4. It returns the revision of that.
func (e *Enrolment) RecordLease(ctx context.Context, inc *Incarnation, lease time.Duration) (rev int64, err error) {
	member := inc.Member
	member.Term = lease
	value, err := member.encode(false)
	if err != nil {
		return 0, err
	}
	ch := &change{hints: []string{rosterKey}}
	ch.require(kv.Exists(beatPrefix+string(inc.ID)), &DeadError{inc.ID})
	ch.put(memberPrefix+string(inc.ID), value)
	return e.ledger.conn.apply(ctx, ch)
}

func (e *Enrolment) storeLease(ctx context.Context) error {
	if e.wanted == ShortTerm {
		return nil
	}
	return e.store.Put(ctx, fmt.Sprint(e.folder, leaseName, int64(e.wanted)), nil)
}

// SuspectAfter is how long s may be silent before gateways stop using it. That does not depend on a long lease.
func (s Status) SuspectAfter() time.Duration { return min(s.Term, ShortTerm) + RenewInterval }
