package health

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/store/cache"
)

func TestWhatIsAnOutage(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		reading reading
		reason  string
		lasting bool
	}{
		"nothing":                    {reading{}, "", false},
		"a fence":                    {reading{fenced: true}, "", true},
		"a moment of lazyfs":         {reading{files: filesReading{silent: 99 * ms}}, "", false},
		"a short silence of lazyfs":  {reading{files: filesReading{silent: 100 * ms}}, FilesSilent, false},
		"a lazyfs that wants a core": {reading{files: filesReading{silent: 4 * time.Second, busy: true}}, "", false},
		"a lazyfs that spins":        {reading{files: filesReading{silent: 5 * time.Second, busy: true}}, FilesSilent, true},
		"a silent store":             {reading{store: cache.StoreWaits{Silent: 2 * time.Second}}, StoreSilent, true},
		"a store with a queue":       {reading{store: cache.StoreWaits{Silent: 2 * time.Second, Answered: 2 * time.Second}}, "", false},
		"bad replies":                {reading{store: cache.StoreWaits{Doubted: 300 * ms}}, StoreDoubted, false},
		"a disk that fails":          {reading{disk: diskReading{failing: ms}}, DiskFailed, false},
		"a disk that is slow":        {reading{disk: diskReading{slow: true}}, "", false},
	} {
		test.reading.at = time.Now()
		if got := new(Status).next(test.reading); got.Outage.Reason != test.reason || got.LastOutage.IsZero() == test.lasting {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

// A starvedAsker never gets as far as the kernel, like a thread that is given no core.
type starvedAsker struct {
	FileServer
	began chan struct{}
	ctx   context.Context
}

func (starvedAsker) ServerPID(context.Context) (int, error) { return os.Getppid(), nil }

func (a starvedAsker) Knock() {
	offer(a.began)
	<-a.ctx.Done()
}

func TestOurOwnWaitIsNoSilenceOfTheFileServer(t *testing.T) {
	asker := starvedAsker{began: make(chan struct{}, 1), ctx: t.Context()}
	w := watchFiles(t.Context(), asker)
	offer(w.next)
	<-asker.began
	w.asked.Store(new(time.Now().Add(-time.Minute)))
	if got := w.read(); got.silent > 0 {
		t.Errorf("got %+v", got)
	}
}
