package health

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestABusyDiskIsNotSilent(t *testing.T) {
	d := &Disk{stats: filepath.Join(t.TempDir(), "stat")}
	look := func(writes int, probed, unchanged time.Duration) bool {
		if writes > 0 {
			if err := os.WriteFile(d.stats, fmt.Appendf(nil, "9 9 9 9 %d 9 9", writes), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		d.probing.Store(new(time.Now().Add(-probed)))
		d.seen = time.Now().Add(-unchanged)
		return d.read().silent > 0
	}
	got := fmt.Sprint(look(0, 2*time.Second, 0), look(0, time.Minute, 0),
		look(1, time.Minute, time.Minute), look(2, time.Minute, time.Minute), look(2, 0, time.Minute), look(2, time.Minute, time.Minute))
	if got != "false true false false false true" {
		t.Error(got)
	}
}
