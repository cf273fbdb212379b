package disk

import (
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// The bounds on a disk's size.
const (
	MinSize int64 = 1 << 20
	MaxSize int64 = 4 << 40
)

const (
	defaultWarm = 32
	// maxStocks is how many shapes are kept ready. A cluster seldom uses more than two.
	maxStocks = 5
	// surplusLife is how long reused layers are kept beyond what a stock wants, once no more arrive.
	surplusLife = 5 * time.Second
)

// Config says where a Pool keeps and finds things.
type Config struct {
	// Dir holds the upper layers, as sparse files without names.
	Dir    string
	Files  *lazyfs.Client
	Chunks snapshot.Reader
	// Scratch lets each disk hold the packs of its last capture, which the next one builds on.
	// If it is nil, the caller must.
	Scratch *pack.Scratch
	// Warm is the most upper layers of one size to keep ready. Zero means 32.
	Warm int
	// PlaceImageServer, if set, moves that process to where no limit on the sandboxes' memory applies to it.
	PlaceImageServer func(pid int) error
	// AvoidWriteBack, if set, is called when some disk's write-back may come to wait for lazyfs. Until undo has
	// succeeded, neither lazyfs nor its client may be made to wait for write-back, nor anybody be killed for pages that are dirty already.
	AvoidWriteBack func() (undo func() error)
}

// Pool makes disks. It keeps empty upper layers ready, since each takes milliseconds.
type Pool struct {
	mounts      mountPoints
	filler      int // an empty tmpfs, which is a layer of every disk
	config      Config
	workers     chan struct{} // goroutines that captures may add to their own
	deep        sync.Mutex    // held while scanning below shallowDepth, to bound open descriptors
	discarding  chan struct{} // unmounts under way, each of which takes a thread
	background  sync.WaitGroup
	reads       *readLog
	temporaries *temporaries
	images      imageServer
	dirty       dirtyLimits

	mu      sync.Mutex
	stocks  []*stock // least recently used first
	reserve reserve
	closed  bool
}

// A stock is the ready upper layers of one shape.
type stock struct {
	shape    shape
	template func() (*template, error)
	ready    []*upper
	filling  int // goroutines
	want     int // grows with use, so that an odd size costs little
	// trimming discards what is ready beyond want. It is nil until a layer has been reused.
	trimming *time.Timer
}

// NewPool returns an empty pool. It fills as sizes are asked for.
func NewPool(config Config) (*Pool, error) {
	if config.Warm == 0 {
		config.Warm = defaultWarm
	}
	if _, err := mkfsPath(); err != nil {
		return nil, fmt.Errorf("disk: %w", err)
	}
	if err := os.MkdirAll(config.Dir, 0o700); err != nil {
		return nil, fmt.Errorf("disk: %w", err)
	}
	raiseRedirectLimit()
	failures()
	mounts, err := newMountPoints(config.Dir)
	if err != nil {
		return nil, fmt.Errorf("disk: %w", err)
	}
	filler, err := mountDetached("tmpfs", "mode=755")
	if err == nil {
		if err = mounts.attach(filler); err != nil {
			mounts.release(filler)
		}
	}
	if err != nil {
		mounts.close()
		return nil, fmt.Errorf("disk: %w", err)
	}
	return &Pool{
		filler:      filler,
		mounts:      mounts,
		config:      config,
		reads:       newReadLog(),
		temporaries: newTemporaries(),
		workers:     make(chan struct{}, runtime.GOMAXPROCS(0)),
		discarding:  make(chan struct{}, 8),
	}, nil
}

// Prepare fills the pool, in the background, for disks of a size.
func (p *Pool) Prepare(size int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.closed {
		s := p.stockLocked(shapeFor(size, 0))
		s.want = p.config.Warm
		p.refillLocked(s)
	}
}

// Close empties the pool, and waits for closed disks to be unmounted.
func (p *Pool) Close() error {
	p.mu.Lock()
	again := p.closed
	p.closed = true
	for _, s := range p.stocks {
		p.emptyLocked(s)
	}
	p.stocks = nil
	p.mu.Unlock()
	p.background.Wait()
	p.reads.close()
	_ = p.temporaries.events.Close() // it may have been already
	p.images.close()
	if !again {
		p.mounts.release(p.filler)
	}
	p.mounts.close()
	return nil
}

func (p *Pool) take(sh shape) (*upper, error) {
	p.mu.Lock()
	if p.closed {
		p.mu.Unlock()
		return nil, ErrClosed
	}
	s := p.stockLocked(sh)
	if slices.ContainsFunc(s.ready, (*upper).isOrphaned) {
		p.trimLocked(s, 0)
	}
	var u *upper
	if n := len(s.ready); n > 0 {
		u, s.ready = s.ready[n-1], s.ready[:n-1]
	}
	s.want = min(s.want+2, p.config.Warm)
	p.refillLocked(s)
	p.mu.Unlock()
	if u != nil {
		return u, nil
	}
	return p.make(s)
}

func (p *Pool) make(s *stock) (*upper, error) {
	t, err := s.template()
	if err != nil {
		// The next try gets a new stock, and runs mkfs again.
		p.mu.Lock()
		defer p.mu.Unlock()
		p.stocks = slices.DeleteFunc(p.stocks, func(other *stock) bool { return other == s })
		return nil, err
	}
	u, err := p.newUpper(t)
	if err == nil {
		p.reads.watch(u)
	}
	return u, err
}

func (p *Pool) stockLocked(sh shape) *stock {
	var s *stock
	if i := slices.IndexFunc(p.stocks, func(s *stock) bool { return s.shape == sh }); i >= 0 {
		s = p.stocks[i]
		p.stocks = slices.Delete(p.stocks, i, i+1)
	} else {
		s = &stock{shape: sh, template: sync.OnceValues(func() (*template, error) { return format(p.config.Dir, sh) })}
	}
	if len(p.stocks) == maxStocks {
		p.emptyLocked(p.stocks[0])
		p.stocks = slices.Delete(p.stocks, 0, 1)
	}
	p.stocks = append(p.stocks, s)
	return s
}

func (p *Pool) emptyLocked(s *stock) {
	s.want = 0
	p.trimLocked(s, 0)
}

// trimLocked leaves at most keep layers ready.
func (p *Pool) trimLocked(s *stock, keep int) {
	keep = min(keep, len(s.ready))
	for _, u := range s.ready[keep:] {
		p.discard(u, -1)
	}
	s.ready = s.ready[:keep]
}

func (p *Pool) refillLocked(s *stock) {
	for len(s.ready)+s.filling < s.want && s.filling < min(4, runtime.GOMAXPROCS(0)) {
		s.filling++
		p.background.Go(func() {
			u, err := p.make(s)
			p.mu.Lock()
			defer p.mu.Unlock()
			s.filling--
			switch {
			case err != nil:
				slog.Warn("disk: cannot fill the pool", "err", err)
			case s.want == 0:
				p.discard(u, -1)
			default:
				s.ready = append(s.ready, u)
				p.refillLocked(s)
			}
		})
	}
}

// discard disposes of u in the background. If it has an overlay, which is otherwise -1, that is unmounted and u may be used again.
func (p *Pool) discard(u *upper, overlay int) {
	p.background.Go(func() {
		p.discarding <- struct{}{}
		defer func() { <-p.discarding }()
		if overlay >= 0 {
			p.mounts.release(overlay)
			if p.reuse(u) {
				return
			}
		}
		if err := u.close(); err != nil {
			slog.Warn("disk: cannot discard an upper layer", "err", err)
		}
	})
}

// reuse reports whether it has put u back in its stock. A stock takes twice as many as it would make, so that
// sandboxes which come and go in groups need no new ones.
func (p *Pool) reuse(u *upper) bool {
	stockWithRoomLocked := func() *stock {
		for _, s := range p.stocks {
			if s.shape == u.template.shape && len(s.ready) < p.keptLocked(s)+s.want {
				return s
			}
		}
		return nil
	}
	p.mu.Lock()
	wanted := stockWithRoomLocked() != nil
	p.mu.Unlock()
	if !wanted || u.empty() != nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	s := stockWithRoomLocked()
	if s == nil {
		return false
	}
	s.ready = append(s.ready, u)
	if s.trimming != nil {
		s.trimming.Stop()
	}
	s.trimming = time.AfterFunc(surplusLife, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.trimLocked(s, p.keptLocked(s))
	})
	return true
}
