package e2e

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

func counting(t *testing.T, c *clustertest.Cluster, options ...client.Options) *client.Sandbox {
	t.Helper()
	box := must(c.Create(t.Context(), "base", options...))(t)
	serve(t, box, "")
	return box
}

func TestLifecycle(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--hosts", "2", "--host-memory", "2GiB")
	ctx := t.Context()

	t.Run("replies say where their time went", func(t *testing.T) {
		box := counting(t, c, client.Options{})
		check(t, box.Park(ctx))
		if woke := must(box.Run(ctx, "true"))(t).Exit.Timing; woke.RestoreUs == 0 || woke.RunUs == 0 || woke.FetchUs != 0 {
			t.Errorf("a call that woke it: %v", woke)
		}
		check(t, box.Pause(ctx))
		check(t, c.Evict(ctx, ""))
		resumed := must(c.Resume(ctx, client.Batch{Sandboxes: []*client.Sandbox{box}}))(t)[0].Timing
		check(t, box.Pause(ctx))
		for _, cold := range []*api.Timing{resumed, must(box.Run(ctx, "true"))(t).Exit.Timing} {
			if cold.GetEtcdUs() == 0 || cold.FetchUs == 0 || cold.RestoreUs == 0 {
				t.Errorf("a resume: %v", cold)
			}
		}
		check(t, box.Destroy(ctx))
	})

	t.Run("park, pause and move", func(t *testing.T) {
		box := counting(t, c, client.Options{Host: "host0"})
		wantOutput(t, box, ask("count()"), "1")
		check(t, box.Park(ctx))
		if !usageOf(t, box).Parked {
			t.Error("it is not parked")
		}
		wantOutput(t, box, ask("count()"), "2")
		check(t, box.Pause(ctx))
		check(t, box.Resume(ctx, client.Options{Host: "host1"}))
		check(t, box.Resume(ctx, client.Options{Host: "host0"}))
		if host := must(box.Get(ctx))(t).Host; host != "host1" {
			t.Errorf("it is on %q", host)
		}
		check(t, box.Pause(ctx))
		wantOutput(t, box, ask("count()"), "3")
		check(t, box.Destroy(ctx))
		_, err := box.Run(ctx, "true")
		wantKind(t, "a call to a destroyed sandbox", err, api.NotFound)
	})

	t.Run("a command in flight follows its sandbox", func(t *testing.T) {
		box := must(c.Create(ctx, "base", client.Options{Host: "host0"}))(t)
		started, done := make(chan struct{}), make(chan error)
		var stdout bytes.Buffer
		go func() {
			_, err := box.Exec(ctx, &api.ExecRequest{Script: "echo a; until [ -e /go ]; do sleep 0.01; done; echo b"},
				client.Output{Stdout: &stdout, Started: func(*api.Started) { close(started) }})
			done <- err
		}()
		<-started
		check(t, box.Pause(ctx))
		check(t, box.Resume(ctx, client.Options{Host: "host1"}))
		sh(t, box, "touch /go")
		check(t, <-done)
		if stdout.String() != "a\nb\n" {
			t.Errorf("its output is %q", &stdout)
		}
	})

	t.Run("keys", func(t *testing.T) {
		box := counting(t, c)
		target := box.Target()
		exec := func() (out string) {
			stream := must(c.Guest.Exec(ctx, &api.ExecRequest{Target: target, Script: ask("count()")}))(t)
			for stream.Receive() {
				out += string(stream.Msg().GetStdout())
			}
			check(t, stream.Err())
			return out
		}
		first := exec()
		check(t, box.Pause(ctx))
		if again := exec(); first != "1\n" || again != first {
			t.Errorf("one key gave %q and then %q", first, again)
		}
		take := &api.TakeSnapshotRequest{Target: box.Target()}
		snap := must(c.Yard.TakeSnapshot(ctx, take))(t)
		must(box.Snapshot(ctx))(t)
		if again := must(c.Yard.TakeSnapshot(ctx, take))(t); again.Id != snap.Id || again.Digest != snap.Digest {
			t.Errorf("one key gave snapshots %v and %v", snap, again)
		}
		fork := &api.ForkRequest{Key: client.NewKey(), Source: &api.ForkRequest_Snapshot{Snapshot: snap.Id}, Count: 40}
		children := must(c.Yard.Fork(ctx, fork))(t).Sandboxes
		check(t, c.Snapshot(snap.Id).Delete(ctx))
		for i, again := range must(c.Yard.Fork(ctx, fork))(t).Sandboxes {
			if again.Id != children[i].Id {
				t.Errorf("child %d is %s, and then %s", i, children[i].Id, again.Id)
			}
		}
		check(t, box.Destroy(ctx))
		must(c.Collect(ctx))(t)
		check(t, c.Evict(ctx, ""))
		wantOutput(t, c.Sandbox(children[39].Id), ask("count()"), "2")
	})

	t.Run("rollback", func(t *testing.T) {
		box := counting(t, c)
		res := must(box.Exec(ctx, &api.ExecRequest{Script: ask("count()"), Snapshot: true}, client.Output{}))(t)
		other := c.Sandbox(box.ID)
		wantOutput(t, other, ask("count()"), "2")
		check(t, box.Rollback(ctx, c.Snapshot(res.Exit.Snapshot.Id)))
		_, err := other.Run(ctx, "true")
		wantKind(t, "a call with the old generation", err, api.SandboxLost)
		wantOutput(t, box, ask("count()"), "2")
	})

	t.Run("nonsense", func(t *testing.T) {
		for _, id := range []string{"nosuchid", "../x", strings.Repeat("x", 5000)} {
			_, err := c.Sandbox(id).Run(ctx, "true")
			wantKind(t, "exec", err, api.NotFound)
			wantKind(t, "pause", c.Sandbox(id).Pause(ctx), api.NotFound)
			_, err = c.Snapshot(id).Fork(ctx, 2)
			wantKind(t, "fork", err, api.NotFound)
			_, err = c.Create(ctx, id)
			wantKind(t, "create", err, api.NotFound)
		}
		base := &api.ForkRequest_Image{Image: "base"}
		for what, req := range map[string]*api.ForkRequest{
			"count":  {Source: base, Count: 1 << 31},
			"memory": {Source: base, Spec: &api.Spec{Limits: &api.Limits{MemoryMb: 1 << 62}}},
			"disk":   {Source: base, Spec: &api.Spec{Limits: &api.Limits{DiskMb: 1}}},
			"ttl":    {Source: base, Ttl: durationpb.New(-time.Second)},
			"source": {},
		} {
			_, err := c.Yard.Fork(ctx, req)
			wantKind(t, "an absurd "+what, err, api.Invalid)
		}
		before := must(c.Status(ctx, true))(t).Sandboxes
		_, err := c.Yard.Fork(ctx, &api.ForkRequest{Source: base, Count: 30000})
		wantKind(t, "more than fits", err, api.Refused)
		if after := must(c.Status(ctx, true))(t).Sandboxes; after != before {
			t.Errorf("a refused fork left %d sandboxes", after-before)
		}
		for _, key := range []string{"", "e2b_00"} {
			_, err := must(client.New(c.URL, key))(t).Create(ctx, "base")
			wantKind(t, "a wrong key", err, api.Unauthenticated)
		}
		wantOutput(t, must(c.Create(ctx, "base"))(t), "echo well", "well")
	})
}

func TestDamageIsNamed(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "2GiB")
	ctx := t.Context()
	packs := func() map[string]bool {
		found := map[string]bool{}
		filepath.WalkDir(filepath.Join(c.Dir, "store"), func(path string, d fs.DirEntry, _ error) error {
			found[path] = d != nil && d.Type().IsRegular() && strings.Contains(path, "/packs/")
			return nil
		})
		return found
	}
	box := must(c.Create(ctx, "base"))(t)
	sum := sh(t, box, "head -c 3M /dev/urandom | tee /data | sha256sum")
	old := packs()
	snap := must(box.Snapshot(ctx))(t)
	check(t, box.Destroy(ctx))
	// A small snapshot goes up as several packs at once.
	whole := map[string][]byte{}
	for name, isPack := range packs() {
		if !isPack || old[name] {
			continue
		}
		// A late save is written again, and the copy that has lost may be collected at any moment.
		if data, err := os.ReadFile(name); !errors.Is(err, fs.ErrNotExist) {
			whole[name] = must(data, err)(t)
		}
	}

	// Data comes first in a pack, and the manifest last in one of them.
	for what, at := range map[string]func(size int) int{
		"chunk":    func(size int) int { return size / 2 },
		"manifest": func(size int) int { return size - 5 },
	} {
		for path, data := range whole {
			damaged := bytes.Clone(data)
			damaged[at(len(data))] ^= 1
			check(t, os.WriteFile(path, damaged, 0o600))
		}
		check(t, c.Evict(ctx, ""))
		children, err := snap.Fork(ctx, 1)
		if err == nil {
			_, err = children[0].Run(ctx, "sha256sum </data")
			check(t, children[0].Destroy(ctx))
		}
		wantKind(t, "a damaged "+what, err, api.Corrupt)
		if report := must(client.Call(ctx, c.Client, c.Yard.Fsck, &api.FsckRequest{}))(t); len(report.Damaged) == 0 {
			t.Errorf("fsck misses a damaged %s", what)
		}
	}
	for path, data := range whole {
		check(t, os.WriteFile(path, data, 0o600))
	}
	wantOutput(t, must(snap.Fork(ctx, 1))(t)[0], "sha256sum </data", sum)
}

func TestLossIsExplicit(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--hosts", "4", "--host-memory", "1GiB")
	ctx := t.Context()
	faults := map[string]func(host string){
		"host0": func(host string) { syscall.Kill(c.Part(host, "daemon"), syscall.SIGKILL) },
		"host1": func(host string) { syscall.Kill(c.Part(host, "lazyfs"), syscall.SIGKILL) },
		"host2": func(host string) { syscall.Kill(c.PID(host), syscall.SIGKILL) },
		"host3": func(host string) {
			for _, pid := range []int{c.Part(host, "daemon"), c.PID(host)} {
				syscall.Kill(pid, syscall.SIGSTOP)
				t.Cleanup(func() { syscall.Kill(pid, syscall.SIGCONT) })
			}
		},
	}
	boxes, saved, processes := map[string]*client.Sandbox{}, map[string]string{}, map[string]func() []int{}
	for host := range faults {
		box := counting(t, c, client.Options{Host: host})
		wantOutput(t, box, ask("count()"), "1")
		boxes[host], saved[host] = box, must(box.Snapshot(ctx))(t).ID
		wantOutput(t, box, ask("count()"), "2")
		processes[host] = clustertest.Watch(clustertest.Descendants(c.Part(host, "daemon")))
		if len(processes[host]()) == 0 {
			t.Fatalf("%s shows no sandbox process", host)
		}
	}
	for host, fault := range faults {
		fault(host)
	}
	for host, box := range boxes {
		for must(box.Get(ctx))(t).State != api.Sandbox_LOST {
			time.Sleep(100 * time.Millisecond)
		}
		for range 2 {
			_, err := box.Run(ctx, ask("count()"))
			if wantKind(t, host, err, api.SandboxLost); api.FailureOf(err).GetSaved().GetSnapshot() != saved[host] {
				t.Errorf("%s: the error names %v", host, api.FailureOf(err).GetSaved())
			}
		}
		if left := processes[host](); len(left) > 0 {
			t.Errorf("%s: processes %v have outlived their host", host, left)
		}
		check(t, box.Resume(ctx))
		wantOutput(t, box, ask("count()"), "2")
	}
}

func TestStoppingSavesAndLeavesNothing(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--hosts", "2", "--host-memory", "1GiB")
	box := counting(t, c, client.Options{Host: "host0"})
	wantOutput(t, box, ask("count()"), "1")
	// A command that is under way carries on, though nobody resumes its sandbox.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	drain := func(*api.Started) { must(c.Drain(ctx, client.Batch{Host: "host0"}))(t) }
	must(box.Exec(ctx, &api.ExecRequest{Script: "sleep 2"}, client.Output{Started: drain}))(t)
	wantOutput(t, box, ask("count()"), "2")
	if host := must(box.Get(t.Context()))(t).Host; host != "host1" {
		t.Errorf("after a drain it is on %s", host)
	}
	processes := clustertest.Watch(c.Processes())
	groups := must(os.ReadFile(filepath.Join("/proc", strconv.Itoa(c.Part("host1", "daemon")), "cgroup")))(t)
	c.Stop()

	if left := processes(); len(left) > 0 {
		t.Errorf("processes %v are left", left)
	}
	for line := range strings.FieldsSeq(string(groups)) {
		if f := strings.Split(line, ":"); strings.HasSuffix(f[2], "/services") {
			if _, err := os.Stat(filepath.Join("/sys/fs/cgroup", f[1], filepath.Dir(f[2]))); err == nil {
				t.Errorf("cgroup %s is left", line)
			}
		}
	}
	if bytes.Contains(must(os.ReadFile("/proc/self/mountinfo"))(t), []byte(c.Dir)) {
		t.Error("a mount is left")
	}
	c.Start()
	wantOutput(t, c.Sandbox(box.ID), ask("count()"), "3")
}

func TestSmoke(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--host-memory", "2GiB")
	out, err := c.Command(t.Context(), "bench", "smoke", "--allow-interrupted").CombinedOutput()
	t.Logf("%s", out)
	check(t, err)
}

// Kernels before 7 cannot idmap an overlay. The variable makes any kernel take their way.
func TestOwnersWithMappedLayers(t *testing.T) {
	t.Setenv("FORKYARD_MAP_LAYERS", "1")
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "1GiB")
	ctx := t.Context()
	box := counting(t, c)
	check(t, box.Write(ctx, "/dir/written", nil))
	sh(t, box, "echo >>/etc/passwd; rm /etc/hosts; su user -c 'touch /tmp/theirs'; chown 5:6 /etc/group")
	check(t, box.Park(ctx))
	child := must(must(box.Snapshot(ctx))(t).Fork(ctx, 1))(t)[0]
	for _, box := range []*client.Sandbox{box, child} {
		wantOutput(t, box, ask("count()")+"stat -c %u:%g /dir /dir/written /etc/passwd /tmp/theirs /etc/group", "1\n0:0\n0:0\n0:0\n1000:1000\n5:6")
		if info := must(box.Stat(ctx, "/etc/group"))(t); info.Uid != 5 || info.Gid != 6 {
			t.Errorf("the API shows the owner %d:%d", info.Uid, info.Gid)
		}
	}
}

// Its own processes once had only half of so small a host's memory, and stalled.
func TestASmallHostSurvivesBeingFull(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "256MiB").AcceptInterrupted()
	var boxes []*client.Sandbox
	sums := map[*client.Sandbox]string{}
	for range 6 {
		box := must(c.Create(t.Context(), "base", client.Options{Queue: time.Minute}))(t)
		serve(t, box, "heap = os.urandom(24 << 20)")
		boxes, sums[box] = append(boxes, box), sh(t, box, ask("sha(heap)"))
	}
	must(c.Pause(t.Context(), client.Batch{Sandboxes: boxes}))(t)
	for box, sum := range sums {
		wantOutput(t, box, ask("sha(heap)"), sum)
	}
}
