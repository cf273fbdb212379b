package throttle

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestABurstIsFreeAndRefills(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk := New(80, 2048)
		expect := func(mib int64, want time.Duration) {
			t.Helper()
			began := time.Now()
			disk.Book(mib << 20).Wait()
			if took := time.Since(began).Round(time.Millisecond); took != want {
				t.Errorf("%d MiB took %v, not %v", mib, took, want)
			}
		}
		expect(2048, 0)
		expect(4000, 50*time.Second)
		time.Sleep(10 * time.Second)
		expect(880, time.Second)
		disk.Book(80 << 20) // nobody waits for it
		expect(80, 2*time.Second)
		time.AfterFunc(time.Second, disk.Lift)
		expect(8000, time.Second)
	})
}
