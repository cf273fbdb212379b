package health

import (
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/store/cache"
)

// DIS-7
func TestADiskHangsOnlyAfterALongSilenceThatTheStoreDoesNotExplain(t *testing.T) {
	for name, c := range map[string]struct {
		silent time.Duration
		store  cache.StoreWaits
		hangs  bool
	}{
		"a long silence":           {silent: unfitAfter + time.Second, hangs: true},
		"a short one":              {silent: unfitAfter - time.Second},
		"beside a slow store":      {silent: time.Hour, store: cache.StoreWaits{Oldest: time.Minute}},
		"beside a store that errs": {silent: time.Hour, store: cache.StoreWaits{Silent: time.Minute}},
	} {
		if got := new(Status).next(reading{at: time.Now(), disk: diskReading{silent: c.silent}, store: c.store}).DiskHangs; got != c.hangs {
			t.Errorf("%s: DiskHangs is %v", name, got)
		}
	}
}
