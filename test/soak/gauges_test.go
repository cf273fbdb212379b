package soak

import (
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/forkyard/forkyard/internal/wire"
	"github.com/forkyard/forkyard/test/clustertest"
)

// gauges are the amounts of all that a cluster could leak, by name.
type gauges map[string]int64

// slack is by how much a gauge whose name ends so may have grown. Connections and
// bounded caches come and go. A leak of one for each start passes these in the short run.
var slack = map[string]int64{
	"descriptors": 12,
	"goroutines":  24,
	"heap KiB":    24 << 10,
	// A host keeps these for reuse until it has been idle for a minute. The other hierarchies must have exactly as many.
	"cgroups memory": 32,
	// Each of three mounts keeps up to 16 idle readers. This is on top of the slack for goroutines.
	"lazyfs goroutines": 24,
	// Writers open a few lanes as they need them.
	"etcd fy/w": 16,
}

// beyond names the gauges that have grown too much.
func (g gauges) beyond(before gauges) (names []string) {
	for name, now := range g {
		allowed := before[name]
		for suffix, more := range slack {
			if strings.HasSuffix(name, suffix) {
				allowed += more
			}
		}
		// The keys of forks and of other calls are remembered for longer than this waits. Each of the latter must have its expiry.
		switch name {
		case "etcd fy/f", "etcd fy/r":
			continue
		case "etcd fy/z":
			allowed = g["etcd fy/y"]
		case "etcd fy/y":
			allowed = g["etcd fy/z"]
		}
		if now > allowed {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// atRest collects garbage, and measures once the pools have stopped filling.
func atRest(t *testing.T, c *clustertest.Cluster) gauges {
	for last := (gauges{}); ; {
		time.Sleep(time.Second)
		must(c.Collect(t.Context()))
		if err := c.Evict(t.Context(), ""); err != nil {
			t.Fatal(err)
		}
		g := gauges{"stored bytes": int64(must(c.Status(t.Context(), false)).StoredBytes)}
		g.addKernel(c)
		g.addRoles(c)
		g.addLedger(t, c)
		if g["processes"] == last["processes"] && g["loop devices"] == last["loop devices"] {
			return g
		}
		last = g
	}
}

func read(format string, args ...any) string {
	text, _ := os.ReadFile(fmt.Sprintf(format, args...)) // what has gone counts for nothing
	return string(text)
}

func countBelow(root string, dirs bool) (n int64) {
	filepath.WalkDir(root, func(_ string, d fs.DirEntry, err error) error {
		if err == nil && d.IsDir() == dirs {
			n++
		}
		return nil
	})
	return n
}

// roles returns the id of each of the cluster's own processes.
func roles(c *clustertest.Cluster) map[string]int {
	pids := map[string]int{"gateway": c.PID("gateway"), "janitor": c.PID("janitor")}
	for _, host := range []string{"host0", "host1"} {
		pids[host+" warden"], pids[host+" daemon"], pids[host+" lazyfs"] = c.PID(host), c.Part(host, "daemon"), c.Part(host, "lazyfs")
	}
	return pids
}

func (g gauges) addKernel(c *clustertest.Cluster) {
	g["processes"] = int64(len(c.Processes()))
	for _, file := range must(filepath.Glob("/sys/block/loop*/loop/backing_file")) {
		if strings.Contains(read("%s", file), c.Dir) {
			g["loop devices"]++
		}
	}
	for _, host := range []string{"host0", "host1"} {
		daemon := c.Part(host, "daemon")
		g["mounts"] += int64(strings.Count(read("/proc/%d/mountinfo", daemon), "\n"))
		g["scratch files"] += countBelow(filepath.Join(c.Dir, "hosts", host, "scratch"), false)
		g["scratch files"] += countBelow(filepath.Join(c.Dir, "hosts", host, "run"), false)
		groups := map[string]int64{} // by hierarchy; that of v2 has no name
		for line := range strings.FieldsSeq(read("/proc/%d/cgroup", daemon)) {
			if f := strings.Split(line, ":"); strings.HasSuffix(f[2], "/services") {
				groups[cmp.Or(f[1], "memory")] = countBelow(filepath.Join("/sys/fs/cgroup", f[1], filepath.Dir(f[2])), true)
			}
		}
		g["cgroups memory"] += groups["memory"]
		for hierarchy, count := range groups {
			g["cgroups that differ in "+hierarchy] += max(count-groups["memory"], groups["memory"]-count)
		}
	}
	for name, pid := range roles(c) {
		g[name+" descriptors"] = int64(len(must(os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid)))))
	}
}

var monitorLine = regexp.MustCompile(`msg=monitoring( part=\w+)? address=(\S+)`)

// addRoles asks each process for its goroutines, and for its heap after a collection.
func (g gauges) addRoles(c *clustertest.Cluster) {
	get := func(url string) string {
		res := must(http.Get(url))
		defer res.Body.Close()
		return string(must(io.ReadAll(res.Body)))
	}
	for _, role := range []string{"gateway", "janitor", "host0", "host1"} {
		for _, match := range monitorLine.FindAllStringSubmatch(read("%s/logs/%s.log", c.Dir, role), -1) {
			name, url := role+strings.Replace(match[1], "part=", "", 1), "http://"+match[2]
			for range 2 { // the second empties the sync.Pools
				get(url + "/debug/pprof/heap?gc=1")
			}
			metrics := get(url + "/metrics")
			value := func(metric string) int64 {
				return int64(must(strconv.ParseFloat(regexp.MustCompile(`\n` + metric + ` (\S+)`).FindStringSubmatch(metrics)[1], 64)))
			}
			g[name+" goroutines"], g[name+" heap KiB"] = value("go_goroutines"), value("go_memstats_heap_alloc_bytes")>>10
		}
	}
}

func dialEtcd(c *clustertest.Cluster) *clientv3.Client {
	args := strings.Split(read("/proc/%d/cmdline", c.PID("janitor")), "\x00")
	return must(clientv3.New(clientv3.Config{
		Endpoints: []string{args[slices.Index(args, "--etcd")+1]}, TLS: must(wire.Load(filepath.Join(c.Dir, "keys"))).ToEtcd(),
	}))
}

func (g gauges) addLedger(t *testing.T, c *clustertest.Cluster) {
	etcd := dialEtcd(c)
	defer etcd.Close()
	for _, pair := range must(etcd.Get(t.Context(), "fy/", clientv3.WithPrefix(), clientv3.WithKeysOnly())).Kvs {
		// The cluster's few single keys appear when they are first needed.
		if parts := strings.Split(string(pair.Key), "/"); len(parts) > 2 {
			g["etcd fy/"+parts[1]]++
		}
	}
}
