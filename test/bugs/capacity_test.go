package bugs

import (
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/test/clustertest"
)

func TestStatusSaysThatTheCapacityIsSpent(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB", "--host-cache", "256MiB", "--capacity", "200MiB")
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		problems := must(c.Status(t.Context(), true))(t).Problems
		if strings.Contains(strings.Join(problems, ""), "capacity") {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the problems are %q", problems)
		}
	}
}
