package cache

import (
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/store/blob"
)

const (
	// failureLife is how long a failed read counts as silence. Those who need the chunk try again sooner.
	failureLife = 2 * time.Second
	// answerLife is how long an answer shows that the store's queue moves.
	answerLife = time.Second
	// A read whose bytes arrive over more than slowTransfer shows that the link is full. That drops packets, so for
	// fullLife some connection may be waiting to send again, while the store does nothing wrong.
	slowTransfer, fullLife = 500 * time.Millisecond, 3 * time.Second
)

// StoreWaits says how long reads wait for the store. Time in the cache's own queues does not count.
type StoreWaits struct {
	// Silent is the longest that any read now waiting has gone without a byte.
	Silent time.Duration
	// Unsought is the same for the packs that are fetched ahead, and that no reader has come to. Silent and Oldest leave those out:
	// they hold no program up, and a busy store always has some disk that is far behind the others.
	Unsought time.Duration
	// Answered is the longest wait that has ended with a byte in the last second.
	Answered time.Duration
	// Doubted is the longest that any read has been trying again after bad replies.
	Doubted time.Duration
	// LinkFull says that reads have lately been competing for the way from the store.
	LinkFull bool
	// Oldest is the age of the oldest read that is under way.
	Oldest time.Duration
	// Bytes is how many have ever arrived, and Reads how many have ever ended.
	Bytes, Reads int64
}

// Join returns the waits of two caches that read from one store.
func (w StoreWaits) Join(other StoreWaits) StoreWaits {
	return StoreWaits{
		Silent: max(w.Silent, other.Silent), Answered: max(w.Answered, other.Answered), LinkFull: w.LinkFull || other.LinkFull,
		Oldest: max(w.Oldest, other.Oldest), Bytes: w.Bytes + other.Bytes, Doubted: max(w.Doubted, other.Doubted),
		Reads: w.Reads + other.Reads, Unsought: max(w.Unsought, other.Unsought),
	}
}

// All counts the unsought packs as silent reads too.
func (w StoreWaits) All() StoreWaits {
	w.Silent = max(w.Silent, w.Unsought)
	return w
}

// Outage returns for how long some part of the store has not answered. That is zero if the link is full, or if the store is
// only busy: it then answers reads that have waited about as long as the silent one. Any reader can bring those about.
// See journal/earned-excuses.md.
func (w StoreWaits) Outage() time.Duration {
	if w.LinkFull || w.Answered > w.Silent/2 {
		return 0
	}
	return w.Silent
}

// storeReads tells a store that does not answer from one that is merely busy.
type storeReads struct {
	mu   sync.Mutex
	open map[*blob.Progress]openRead
	// doubts has when each read that is trying again after bad replies had its first.
	doubts []time.Time
	// ended counts the reads that have, and bytes are theirs.
	ended, bytes int64
	// Every read since failingSince has failed, the last one at lastFailure.
	failingSince, lastFailure time.Time
	// answers is in order of time. Each waited longer than all that follow it.
	answers []answer
	// fullAt is when a slow transfer last moved.
	fullAt time.Time
}

type openRead struct {
	began    time.Time
	unsought *atomic.Bool
}

type answer struct {
	at     time.Time
	waited time.Duration
}

func (r *storeReads) begin(unsought *atomic.Bool) *blob.Progress {
	progress := blob.NewProgress()
	progress.OnMove = r.noteAnswer
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.open == nil {
		r.open = map[*blob.Progress]openRead{}
	}
	r.open[progress] = openRead{time.Now(), unsought}
	return progress
}

// doubt counts a read as doubting until end is called.
func (r *storeReads) doubt() (end func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	began := time.Now()
	r.doubts = append(r.doubts, began)
	return func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		i := slices.Index(r.doubts, began)
		r.doubts = slices.Delete(r.doubts, i, i+1)
	}
}

func (r *storeReads) noteAnswer(waited, moving time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	now := time.Now()
	if moving > slowTransfer {
		r.fullAt = now
	}
	r.answers = slices.DeleteFunc(r.answers, func(a answer) bool { return a.waited <= waited || now.Sub(a.at) > answerLife })
	r.answers = append(r.answers, answer{now, waited})
}

// sinceAnswer returns the time since any read last had a byte or an answer.
func (r *storeReads) sinceAnswer() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.answers) == 0 {
		return math.MaxInt64
	}
	return time.Since(r.answers[len(r.answers)-1].at)
}

func (r *storeReads) end(progress *blob.Progress, err error) {
	answered := err == nil || errors.Is(err, blob.ErrNotFound)
	if answered {
		r.noteAnswer(progress.Silence(), 0)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	delete(r.open, progress)
	r.ended++
	r.bytes += progress.Bytes()
	if answered {
		r.lastFailure = time.Time{}
		return
	}
	if time.Since(r.lastFailure) > failureLife {
		r.failingSince = time.Now().Add(-progress.Silence())
	}
	r.lastFailure = time.Now()
}

// StoreWaits returns the waits of this cache's reads.
func (c *Cache) StoreWaits() (waits StoreWaits) {
	r := &c.storeReads
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.lastFailure) < failureLife {
		waits.Silent = time.Since(r.failingSince)
	}
	if len(r.doubts) > 0 {
		waits.Doubted = time.Since(r.doubts[0])
	}
	waits.Bytes, waits.Reads = r.bytes, r.ended
	for progress, read := range r.open {
		if read.unsought.Load() {
			waits.Unsought = max(waits.Unsought, progress.Silence())
		} else {
			waits.Silent, waits.Oldest = max(waits.Silent, progress.Silence()), max(waits.Oldest, time.Since(read.began))
		}
		waits.Bytes += progress.Bytes()
	}
	for _, a := range r.answers {
		if time.Since(a.at) <= answerLife {
			waits.Answered = max(waits.Answered, a.waited)
		}
	}
	waits.LinkFull = time.Since(r.fullAt) < fullLife
	return waits
}
