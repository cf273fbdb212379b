//go:build slow

package soak

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/forkyard/forkyard/test/clustertest"
)

// The run is judged in quarters. The first fills caches and pools, so the last is compared with the second.
const quarters = 4

// TestTheMainJobLevelsOff runs `bench smoke` on new seeds, one after another, on one cluster.
func TestTheMainJobLevelsOff(t *testing.T) {
	c := clustertest.Start(t, "--hosts", "2", "--host-memory", "4GiB", "--monitor")
	var peaks [quarters]gauges
	for i := range peaks {
		peaks[i] = gauges{}
		for end := time.Now().Add(*duration / quarters); time.Now().Before(end); {
			// It may share its machine for all that time.
			if out, err := c.Command(t.Context(), "bench", "smoke", "--tasks", "2", "--allow-interrupted").CombinedOutput(); err != nil {
				t.Errorf("%v: %v: %s", time.Now(), err, out)
			}
			now := atRest(t, c)
			now.addSizes(t, c)
			t.Log(time.Now().Format(time.TimeOnly), now)
			for name, value := range now {
				peaks[i][name] = max(peaks[i][name], value)
			}
		}
	}
	report := "the peaks of each quarter\n"
	for _, name := range slices.Sorted(maps.Keys(peaks[3])) {
		report += fmt.Sprintf("%-32s %12d %12d %12d %12d\n", name, peaks[0][name], peaks[1][name], peaks[2][name], peaks[3][name])
		peaks[1][name] += peaks[1][name] / 4 // what grows steadily doubles
	}
	t.Log(report)
	if growing := peaks[3].beyond(peaks[1]); len(growing) > 0 {
		t.Errorf("still growing: %q", growing)
	}
}

var anonymous = regexp.MustCompile(`RssAnon:\s+(\d+)`)

// addSizes adds what the machine pays for, garbage included.
func (g gauges) addSizes(t *testing.T, c *clustertest.Cluster) {
	for name, pid := range roles(c) {
		g[name+" resident KiB"] = must(strconv.ParseInt(anonymous.FindStringSubmatch(read("/proc/%d/status", pid))[1], 10, 64))
	}
	etcd := dialEtcd(c)
	defer etcd.Close()
	g["etcd bytes"] = must(etcd.Status(t.Context(), etcd.Endpoints()[0])).DbSize
	g["objects"] = countBelow(c.Dir+"/store", false)
}
