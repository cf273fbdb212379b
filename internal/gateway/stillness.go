package gateway

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
)

// A gateway that has stood still wakes with tries in its handlers and in its sockets, whose calls others have answered. Their keys
// may have been forgotten by then. So it ends all that it has, and writes nothing while it empties its sockets (rule 14).

const emptyingTime = 5 * time.Second

// bootTime reads CLOCK_BOOTTIME, which counts a machine's suspension too.
func bootTime() time.Duration {
	var clock unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &clock) // cannot fail for this clock
	return time.Duration(clock.Nano())
}

var errStoodStill = errors.New("the gateway was suspended for minutes, and drops the calls that waited for it")

// stillness needs check to be called all the time, as watchContact does.
type stillness struct {
	mu sync.Mutex
	// These are by bootTime.
	checked, emptied time.Duration
	// The last gap between two checks of over api.LongestSilence lasted for gap, and ended at woke.
	gap, woke time.Duration
	// awake ends at each waking.
	awake context.Context
	end   context.CancelFunc
}

// check fails from the very moment at which the gateway wakes, whoever asks first.
func (s *stillness) check() error {
	_, err := s.since()
	return err
}

func (s *stillness) since() (awake context.Context, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := bootTime()
	if s.awake != nil && now-s.checked > api.LongestSilence {
		s.gap, s.woke = now-s.checked, now
	}
	if s.awake != nil && now-s.checked > ticketLife {
		s.end()
		s.awake, s.emptied = nil, now+emptyingTime
	}
	if s.checked = now; s.awake == nil {
		s.awake, s.end = context.WithCancel(context.Background())
	}
	if now < s.emptied {
		return nil, errStoodStill
	}
	return s.awake, nil
}

// justEnded returns for how long the gateway has stood still, if it has only just woken and may be emptying its sockets.
func (s *stillness) justEnded() time.Duration {
	_ = s.check() // which notices the waking, if nobody has yet
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.checked-s.woke > api.LongestSilence {
		return 0
	}
	return s.gap
}

// bound lets no request outlast a stillness.
func (s *stillness) bound(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		awake, err := s.since()
		if err != nil {
			w.Header().Set("Retry-After", passOverFor)
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		ctx, cancel := context.WithCancel(r.Context())
		defer cancel()
		defer context.AfterFunc(awake, cancel)()
		next.ServeHTTP(w, r.WithContext(ctx))
	})
}
