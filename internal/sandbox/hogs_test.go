package sandbox

import (
	"encoding/json"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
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

func testHogsGiveWay(t *testing.T, y *yard) {
	y = y.another(t, 300<<20, Config{})
	y.stop()
	y.work.Wait() // the test does the weighing
	// A tenth of the usual weight makes a hog in a tenth of the time.
	hog := y.start(t, y.base, Options{ID: "hog", Spec: &api.Spec{Limits: &api.Limits{CpuWeight: 10}}})
	hog.sh(`python3 -c 'import time
while time.process_time() < 0.9: pass'`)
	y.findHogs(1)
	eventually(t, "the hog gives way", func() bool { return givesWay(hog) })
	hog.cpu.rested = time.Time{} // as if it had gone on
	y.findHogs(1)
	equal(t, hog.cpu.rank, jail.Hog) // it is alone

	modest := y.start(t, y.base, Options{ID: "modest"})
	modest.sh("true")
	y.hogs.lastAt = y.hogs.lastAt.Add(time.Hour) // however slow this machine, that call stays recent
	y.findHogs(1)
	eventually(t, "it is penned", func() bool { return hasQuota(hog) })
	equal(t, givesWay(modest), false)
	equal(t, hasQuota(modest), false)
	equal(t, hog.sh("echo still"), "still\n")

	// The brake can still slow all sandboxes to less than one hog's quota.
	check(t, y.jails.SetCPULimit(0.25))
	check(t, y.jails.SetCPULimit(0))
	equal(t, hasQuota(hog), true)

	done := hog.current().jail.Excuse() // as for a capture
	equal(t, givesWay(hog), false)
	equal(t, hasQuota(hog), false)
	done()
	equal(t, givesWay(hog) && hasQuota(hog), true)

	y.findHogs(0.9)
	eventually(t, "a pause frees it", func() bool { return !hasQuota(hog) })
	y.findHogs(0)
	eventually(t, "it has rested", func() bool { return !givesWay(hog) && !hasQuota(hog) })
}
