package sandbox

import (
	"encoding/json"
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/internal/sandbox/jail"
)

// cpuSetting returns the first word of whichever of those files the sandbox's group has.
func cpuSetting(b box, names ...string) string {
	var dirs map[string]string
	check(b.t, json.Unmarshal([]byte(b.current().jail.Cgroup().Name()), &dirs))
	for _, name := range names {
		if text, err := os.ReadFile(dirs["cpu"] + "/" + name); err == nil {
			return strings.Fields(string(text))[0]
		}
	}
	b.t.Fatalf("the group has none of %v", names)
	return ""
}

// givesWay reports whether the kernel has the sandbox in its idle class.
func givesWay(b box) bool { return cpuSetting(b, "cpu.idle") == "1" }

func hasQuota(b box) bool {
	quota, _ := strconv.Atoi(cpuSetting(b, "cpu.cfs_quota_us", "cpu.max")) // "max" is none
	return quota > 0
}

func testPriorities(t *testing.T, y *yard) {
	y = y.another(t, 300<<20, Config{})
	y.stop() // the test sets the limit on all
	y.work.Wait()
	b, other := y.create(t, nil), y.create(t, nil)
	b.Resources.SetPriority(jail.Background)
	eventually(t, "it gives way", func() bool { return givesWay(b) })
	equal(t, hasQuota(b), false)
	equal(t, givesWay(other), false)

	b.Resources.SetPriority(jail.Throttled)
	throttles := jail.QuotasAreSafe()
	eventually(t, "it has a quota, where that is safe", func() bool { return hasQuota(b) == throttles })
	equal(t, hasQuota(other), false)
	equal(t, b.sh("echo still"), "still\n")

	// The guard can still slow all sandboxes to less than one's quota.
	check(t, y.jails.SetCPULimit(0.01))
	check(t, y.jails.SetCPULimit(0))
	equal(t, hasQuota(b), throttles)

	done := b.current().jail.KeepThawed() // as for a capture
	equal(t, givesWay(b), false)
	equal(t, hasQuota(b), false)
	done()
	equal(t, givesWay(b), true)
	equal(t, hasQuota(b), throttles)

	b.Resources.SetPriority(jail.Normal)
	eventually(t, "it has its weight back", func() bool { return !givesWay(b) && !hasQuota(b) })
}
