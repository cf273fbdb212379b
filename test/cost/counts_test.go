package main

import (
	"maps"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger/embedded"
	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
	"github.com/forkyard/forkyard/test/clustertest"
)

const (
	countRounds = 5
	// A round starts, snapshots and pauses this many sandboxes, and runs commandsEach commands in each.
	countedBoxes, commandsEach = 32, 8
	// idleWindow is a multiple of the periods of most of the roles' loops.
	idleWindow = 5 * time.Second
	// settling is left after some work for what it has put off, such as refilling a pool.
	settling = time.Second
)

// counts has a number for each of the measures in budget_test.go.
type counts map[string]float64

// minus returns c less so many times other.
func (c counts) minus(times float64, other counts) counts {
	rest := counts{}
	for name := range c {
		rest[name] = c[name] - times*other[name]
	}
	return rest
}

func (c counts) over(divisor float64) counts { return c.minus(1-1/divisor, c) }

// A countedCluster has one host, and an etcd and a store in this process.
type countedCluster struct {
	*clustertest.Cluster
	store *countedStore
	etcd  string
	// monitors has the URLs of the metrics of the host's processes, and of the gateway's.
	monitors    map[string][]string
	systemCalls func() float64
}

func startCounted(t *testing.T) *countedCluster {
	onTwoCores()
	etcd := value(embedded.Start(t.Context(), embedded.Config{Dir: t.TempDir(), NoSync: true}))
	t.Cleanup(etcd.Close)
	c := &countedCluster{store: &countedStore{Bucket: clustertest.NewBucket()}, etcd: etcd.Endpoints()[0], monitors: map[string][]string{}}
	server := httptest.NewServer(c.store)
	t.Cleanup(server.Close)
	c.Cluster = clustertest.Start(t, "--hosts", "1", "--host-memory", "4GiB", "--monitor", "--etcd", c.etcd,
		"--store", "s3://key:secret@"+server.Listener.Addr().String()+"/bucket?tls=0").AcceptInterrupted()
	for role, name := range map[string]string{"host": "host0", "gateway": "gateway"} {
		log := value(os.ReadFile(filepath.Join(c.Dir, "logs", name+".log")))
		for _, match := range regexp.MustCompile(`msg=monitoring.* address=(\S+)`).FindAllSubmatch(log, -1) {
			c.monitors[role] = append(c.monitors[role], "http://"+string(match[1]))
		}
		if len(c.monitors[role]) == 0 {
			t.Fatalf("%s names no monitor:\n%s", name, log)
		}
	}
	var err error
	if c.systemCalls, err = countSystemCalls(t, c.PID("host0"), c.Part("host0", "daemon"), c.Part("host0", "lazyfs")); err != nil {
		t.Logf("This kernel cannot count system calls, so only the other budgets are checked: %v", err)
	}
	return c
}

func (c *countedCluster) read() counts {
	etcd := scrape(c.etcd)
	now := counts{
		"etcd-requests":  etcd("grpc_server_msg_received_total"),
		"etcd-writes":    etcd("etcd_debugging_mvcc_current_revision"),
		"etcd-bytes":     etcd("etcd_network_client_grpc_received_bytes_total") + etcd("etcd_network_client_grpc_sent_bytes_total"),
		"store-requests": float64(c.store.requests.Load()),
		"store-bytes":    float64(c.store.bytes.Load()),
	}
	if c.systemCalls != nil {
		now["host-system-calls"] = c.systemCalls()
	}
	return now
}

func (c *countedCluster) readAllocations() counts {
	now := counts{}
	for role, urls := range c.monitors {
		for _, url := range urls {
			now[role+"-allocations"] += allocations(url)
		}
	}
	return now
}

// A span has what was counted in some seconds.
type span struct {
	counts
	seconds float64
}

func (c *countedCluster) count(work func(), then time.Duration) span {
	// A reading of allocations makes some of its own, after it has counted. The next makes as many.
	first, second := c.readAllocations(), c.readAllocations()
	before, began := c.read(), time.Now()
	work()
	time.Sleep(then)
	s := span{c.read().minus(1, before), time.Since(began).Seconds()}
	maps.Copy(s.counts, c.readAllocations().minus(1, second).minus(1, second.minus(1, first)))
	return s
}

// each returns the counts of one of the n operations in each span, less what an idle cluster does in that time.
func each(spans []span, n float64, idle counts) (rounds []counts) {
	for _, s := range spans {
		rounds = append(rounds, s.minus(s.seconds, idle).over(n))
	}
	return rounds
}

// rates returns the counts of a second of each span, for one of n sandboxes.
func rates(spans []span, n float64, idle counts) (rounds []counts) {
	for _, s := range spans {
		rounds = append(rounds, s.minus(s.seconds, idle).over(n*s.seconds))
	}
	return rounds
}

// typical returns the second lowest of each count. The janitor's occasional passes, like most noise, only add.
func typical(rounds []counts) counts {
	usual := counts{}
	for name := range rounds[0] {
		usual[name] = sorted(rounds, name)[1]
	}
	return usual
}

func sorted(rounds []counts, name string) (values []float64) {
	for _, round := range rounds {
		values = append(values, round[name])
	}
	slices.Sort(values)
	return values
}

// TestCounts holds what each operation costs to budget.txt. Counts hardly change with the machine's load, as times do.
func TestCounts(t *testing.T) {
	c, ctx := startCounted(t), t.Context()
	run := func(box *client.Sandbox, script string) {
		if res := value(box.Exec(ctx, &api.ExecRequest{Script: script}, client.Output{})); res.Exit.Code != 0 {
			t.Fatalf("%s: exit code %d: %s", script, res.Exit.Code, res.Stderr)
		}
	}
	parent := value(c.Create(ctx, "base"))
	// With random addresses, a snapshot's bytes would differ by a fifth between runs.
	run(parent, `setarch -R python3 -c 'import signal; heap = bytearray(b"x" * (8 << 20)); open("/ready", "w"); signal.pause()' &>/dev/null &
		until [ -e /ready ]; do sleep 0.1; done`)
	task := value(parent.Snapshot(ctx))
	must(parent.Destroy(ctx))

	var boxes []*client.Sandbox
	var snapshots []*client.Snapshot
	start := func() {
		for range countedBoxes / 16 {
			boxes = append(boxes, value(task.Fork(ctx, 16, client.Options{Queue: time.Minute}))...)
		}
	}
	// A sandbox is polled for as long as it is in use. If they took turns, all would be for longer on a slow machine.
	commands := func(each int) {
		for _, box := range boxes {
			for range each {
				run(box, ":")
			}
		}
	}
	snapshot := func() {
		for _, box := range boxes {
			snapshots = append(snapshots, value(box.Snapshot(ctx)))
		}
	}
	pause := func() { value(c.Pause(ctx, client.Batch{Sandboxes: boxes})) }
	clear := func() {
		value(c.Destroy(ctx, client.Batch{Sandboxes: boxes}))
		for _, snapshot := range snapshots {
			must(snapshot.Delete(ctx))
		}
		value(c.Collect(ctx)) // or that would fall in the next round
		boxes, snapshots = nil, nil
		time.Sleep(2 * settling)
	}

	// The first round fills the pools and the caches, and is not counted.
	start()
	commands(1)
	snapshot()
	pause()
	clear()
	nothing := func() {}

	var empty, starts, full, commanded, snapshotted, pauses []span
	kills := cgroup.MachineKills()
	for range countRounds {
		empty = append(empty, c.count(nothing, idleWindow))
		starts = append(starts, c.count(start, settling))
		commands(1)
		time.Sleep(2 * settling)
		full = append(full, c.count(nothing, idleWindow))
		commanded = append(commanded, c.count(func() { commands(commandsEach) }, settling))
		snapshotted = append(snapshotted, c.count(snapshot, settling))
		commands(1) // or there would be nothing new to save
		pauses = append(pauses, c.count(pause, settling))
		clear()
	}
	t.Logf("The machine killed %d processes for memory meanwhile. After each, a host polls its idle sandboxes.", cgroup.MachineKills()-kills)
	whenEmpty, whenFull := typical(rates(empty, 1, nil)), typical(rates(full, 1, nil))
	checkBudgets(t, map[string][]counts{
		"idle-host":    rates(empty, 1, nil),
		"idle-sandbox": rates(full, countedBoxes, whenEmpty),
		"start":        each(starts, countedBoxes, whenEmpty),
		"command":      each(commanded, countedBoxes*commandsEach, whenFull),
		"snapshot":     each(snapshotted, countedBoxes, whenFull),
		"pause":        each(pauses, countedBoxes, whenEmpty),
	})
}
