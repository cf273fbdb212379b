package host

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestABatchWaitsOnlyForEarlierOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var b batches
		began := time.Now()
		time.AfterFunc(2*time.Second, b.begin())
		time.AfterFunc(time.Second, func() { b.begin() })
		b.await(t.Context())
		if waited := time.Since(began); waited != 2*time.Second {
			t.Errorf("waited %v for a batch that took 2s", waited)
		}

		// The later one never ends, as if it were waiting for room.
		began = time.Now()
		b.await(t.Context())
		if waited := time.Since(began); waited != othersTimeout {
			t.Errorf("waited %v for a batch that never ends, want %v", waited, othersTimeout)
		}
	})
}
