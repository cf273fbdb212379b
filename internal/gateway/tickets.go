package gateway

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/ledger"
)

// An idempotency key stops a delayed retry only while the key is remembered, and a proxy can hold a request for longer.
// So every reply carries a ticket, and a client sends its latest ticket with each attempt. A gateway refuses an attempt
// unless it can show that the ticket is recent. A client that is still waiting sends the attempt again with a new
// ticket, and nobody does that for one that a proxy has held (rule 14, test/model/calls.pml).
//
// Gateways share no clock. A ticket therefore names a revision of etcd, which all gateways see pass, and the time
// since its issuer first saw that revision. The second part keeps tickets dated while etcd is away.

// ticketLife is the longest that an attempt may take to reach a gateway. It is also the longest that it may then stand still
// there. Both together take 5 minutes, and a key is remembered for 10 in a sandbox and for 15 in etcd.
const ticketLife = ledger.KeyMemory / 6

// keptSightings is enough for a ticket's life.
const keptSightings = int(ticketLife/clusterInterval) + 2

// A ticket was issued at least `since` after etcd had reached rev.
type ticket struct {
	// history names the cluster and its last restore, as a restored etcd gives its revisions anew.
	history string
	rev     int64
	since   time.Duration
	issuer  string
}

// String has fields of a fixed width, so that later tickets sort last.
func (t ticket) String() string {
	return fmt.Sprintf("%s-%012x-%08x-%s", t.history, t.rev, int64(t.since/time.Second), t.issuer)
}

// parseTicket returns a ticket of no history for text that it cannot read.
func parseTicket(text string) ticket {
	fields := strings.SplitN(text, "-", 4)
	if len(fields) != 4 {
		return ticket{}
	}
	rev, badRev := strconv.ParseUint(fields[1], 16, 63)
	seconds, badSeconds := strconv.ParseUint(fields[2], 16, 32)
	if badRev != nil || badSeconds != nil {
		return ticket{}
	}
	return ticket{history: fields[0], rev: int64(rev), since: time.Duration(seconds) * time.Second, issuer: fields[3]}
}

// A sighting is what a gateway knows of when etcd was at one revision, by its own CLOCK_BOOTTIME.
type sighting struct {
	rev int64
	// etcd had reached rev by `reached`, and had not passed it at `stillAt`.
	reached, stillAt time.Duration
}

// tickets issues tickets and checks them. As an interceptor it needs its middleware, stamp.
type tickets struct {
	issuer string

	mu      sync.Mutex
	history string
	// sightings are the latest ones in that history, oldest first.
	sightings []sighting
}

func newTickets() *tickets { return &tickets{issuer: newKey()[:8]} }

// note takes in the answer to a read of etcd that was sent at `asked`.
func (ts *tickets) note(history string, rev int64, asked time.Duration) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	last := len(ts.sightings) - 1
	switch {
	case history != ts.history || rev < ts.sightings[last].rev: // etcd has been restored
		ts.history, ts.sightings = history, nil
	case rev == ts.sightings[last].rev:
		ts.sightings[last].stillAt = asked
		return
	case last == keptSightings:
		ts.sightings = ts.sightings[1:]
	}
	ts.sightings = append(ts.sightings, sighting{rev: rev, reached: bootTime(), stillAt: asked})
}

// issue returns the present ticket, or one of the revision leastRev if the gateway has yet to see that. The caller must know that etcd has reached it.
func (ts *tickets) issue(leastRev int64) ticket {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	last := len(ts.sightings) - 1
	if last < 0 || leastRev > ts.sightings[last].rev {
		return ticket{history: ts.history, rev: leastRev}
	}
	return ticket{history: ts.history, rev: ts.sightings[last].rev, since: bootTime() - ts.sightings[last].reached, issuer: ts.issuer}
}

// isRecent reports whether t was certainly issued within ticketLife.
func (ts *tickets) isRecent(t ticket) bool {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	i, found := slices.BinarySearchFunc(ts.sightings, t.rev, func(s sighting, rev int64) int { return cmp.Compare(s.rev, rev) })
	var earliest time.Duration
	switch {
	case t.history != ts.history:
		return false
	case found && t.issuer == ts.issuer:
		earliest = ts.sightings[i].reached + t.since
	case i > 0:
		earliest = ts.sightings[i-1].stillAt + t.since
	default:
		return false
	}
	return bootTime()-earliest < ticketLife
}

// An attempt is a request that has come with a ticket.
type attempt struct {
	ticket ticket
	reply  http.Header
	// renewal is set once the attempt has been refused.
	renewal atomic.Pointer[ticket]
}

type attemptKey struct{}

func attemptOf(ctx context.Context) *attempt {
	a, _ := ctx.Value(attemptKey{}).(*attempt)
	return a
}

func (a *attempt) refuse(renewal ticket) error {
	a.renewal.Store(&renewal)
	return api.StaleTicket()
}

// answer is given the handler's error once nothing else writes to the reply. If the reply's head has gone by then, the
// client sees only the error, and retries as usual.
func (a *attempt) answer(err error) error {
	renewal := a.renewal.Load()
	if renewal == nil {
		return err
	}
	a.reply.Set(api.StaleTicketHeader, renewal.String())
	return api.StaleTicket()
}

// stamp gives each reply a ticket, and puts the request's ticket in its context.
func (ts *tickets) stamp(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set(api.TicketHeader, ts.issue(0).String())
		if text := r.Header.Get(api.TicketHeader); text != "" {
			r = r.WithContext(context.WithValue(r.Context(), attemptKey{}, &attempt{ticket: parseTicket(text), reply: w.Header()}))
		}
		next.ServeHTTP(w, r)
	})
}

// check is given a request's first message once all of it has arrived, since a proxy can hold a body too.
// A message with neither a key nor a target changes nothing, or has no key that could be forgotten.
func (ts *tickets) check(a *attempt, message any) error {
	keyed, _ := message.(interface{ GetKey() string })
	_, hasTarget := message.(interface{ GetTarget() *api.Target })
	if !hasTarget && (keyed == nil || keyed.GetKey() == "") || ts.isRecent(a.ticket) {
		return nil
	}
	return a.refuse(ts.issue(0))
}

// checkAfter refuses an attempt that may have been sent before a sandbox's record was last written. It is for a sandbox whose
// keys cannot say whether the call has been answered: they are in the saved state of one that is paused, and a rollback undoes them.
func (ts *tickets) checkAfter(ctx context.Context, record *ledger.Sandbox) error {
	if a := attemptOf(ctx); a != nil && a.ticket.rev < record.Rev {
		return a.refuse(ts.issue(record.Rev))
	}
	return nil
}

// WrapUnary implements connect.Interceptor.
func (ts *tickets) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, req connect.AnyRequest) (connect.AnyResponse, error) {
		a := attemptOf(ctx)
		if a == nil {
			return next(ctx, req)
		}
		if err := ts.check(a, req.Any()); err != nil {
			return nil, a.answer(err)
		}
		res, err := next(ctx, req)
		return res, a.answer(err)
	}
}

// WrapStreamingClient implements connect.Interceptor.
func (*tickets) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

// WrapStreamingHandler implements connect.Interceptor.
func (ts *tickets) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, conn connect.StreamingHandlerConn) error {
		a := attemptOf(ctx)
		if a == nil {
			return next(ctx, conn)
		}
		return a.answer(next(ctx, &datedStream{conn, func(first any) error { return ts.check(a, first) }}))
	}
}

type datedStream struct {
	connect.StreamingHandlerConn
	// check is nil after the first message.
	check func(first any) error
}

func (s *datedStream) Receive(message any) error {
	if err := s.StreamingHandlerConn.Receive(message); err != nil || s.check == nil {
		return err
	}
	check := s.check
	s.check = nil
	return check(message)
}
