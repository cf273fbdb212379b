package bugs

import (
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/test/clustertest"
)

// The program notes the wall clock all the time. A restore waits for a witness that is a little late, and is given up for a later one.
func TestNoProgramRunsBeforeItsWitnessIsStored(t *testing.T) {
	t.Parallel()
	store := newBucket().listen(t)
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "512MiB", "--store", store.url).AcceptInterrupted()
	ctx := t.Context()
	box := must(c.Create(ctx, "base"))(t)
	sh(t, box, `python3 -uc 'import time
while True: print(time.time_ns()); time.sleep(0.005)' &>/times & until [ -s /times ]; do sleep 0.05; done`)
	for _, late := range []time.Duration{0, 150 * time.Millisecond, 800 * time.Millisecond} {
		check(t, box.Pause(ctx))
		paused := time.Now().UnixNano()
		var stored atomic.Int64
		store.fault.Store(new(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "/"+ledger.StoreMarkPrefix) {
				time.Sleep(late)
				stored.CompareAndSwap(0, time.Now().UnixNano())
			}
			next.ServeHTTP(w, r)
		}))
		check(t, box.Resume(ctx))
		store.fault.Store(nil)
		if stored.Load() == 0 {
			t.Fatal("it was resumed with no witness")
		}
		for line := range strings.FieldsSeq(sh(t, box, "cat /times")) {
			if ran := must(strconv.ParseInt(line, 10, 64))(t); paused < ran && ran < stored.Load() {
				t.Fatalf("it ran %v before a witness that was %v late", time.Duration(stored.Load()-ran), late)
			}
		}
	}
}
