package health

import (
	"context"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/cache"
)

// A thread of ours keeps asking lazyfs a question through the kernel, and is looked at as a sandbox's would be. So the time
// that we ourselves wait for a core, to put the question or to hear the answer, is never taken for lazyfs's.

// A FileServer is a lazyfs.Client.
type FileServer interface {
	Knock()
	ServerPID(context.Context) (int, error)
	StoreWaits(context.Context) (cache.StoreWaits, error)
}

type filesReading struct {
	// silent is how long the question has been open. busy says that a thread of the server has a core, or wants one.
	silent time.Duration
	busy   bool
}

type filesWatch struct {
	server, asker atomic.Int64 // a process and a thread
	asked         atomic.Pointer[time.Time]
	next          chan struct{}
}

func watchFiles(ctx context.Context, files FileServer) *filesWatch {
	w := &filesWatch{next: make(chan struct{}, 1)}
	go func() {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		w.asker.Store(int64(unix.Gettid()))
		pid, _ := files.ServerPID(ctx) // if lazyfs is gone, so is the host
		w.server.Store(int64(pid))
		for {
			select {
			case <-ctx.Done():
				return
			case <-w.next:
			}
			w.asked.Store(new(time.Now()))
			files.Knock()
			w.asked.Store(nil)
		}
	}()
	return w
}

func (w *filesWatch) read() filesReading {
	defer offer(w.next)
	return w.look("R")
}

// look takes the states, as /proc names them, in which a thread makes the server busy.
func (w *filesWatch) look(busyStates string) filesReading {
	asked := w.asked.Load()
	if asked == nil {
		return filesReading{}
	}
	// The server comes first: if it then answers and goes to sleep, the asker no longer waits.
	threads, _ := tracee.ListNumbers(int(w.server.Load()), "task") // one that is gone has none
	busy := slices.ContainsFunc(threads, func(thread int) bool {
		status, _ := tracee.ReadFields(thread, "status")
		return strings.IndexAny(status.Get("State"), busyStates) == 0
	})
	function, _ := tracee.ReadFile(int(w.asker.Load()), "wchan")
	if !strings.Contains(function, "fuse") && !strings.Contains(function, "request_wait_answer") || w.asked.Load() != asked {
		return filesReading{}
	}
	return filesReading{silent: time.Since(*asked), busy: busy}
}
