//go:build stock

package stock

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
)

// The tests run in this order, on one host. It starts under a limit of 1,100 MiB, and is told nothing of that.

func TestInstallation(t *testing.T) {
	equal(t, onGuest(t, "stat -fc %T /sys/fs/cgroup"), "cgroup2fs")
	equal(t, onGuest(t, "systemd-analyze verify forkyard-{gateway,host,janitor}.service 2>&1"), "")
	equal(t, onGuest(t, "forkyard version"), "forkyard "+onGuest(t, "dpkg-query -Wf '${Version}' forkyard"))

	host, err := awaitHost(patiently(t), "")
	check(t, err)
	if limit := host.Load.GetMemoryLimit(); limit > 1100<<20 {
		t.Errorf("the host would give its sandboxes %d MiB", limit>>20)
	}
	sh(t, create(t, nil), "true")
	eventually(t, "udev has marked a disk to be left alone", func() bool {
		return strings.Contains(onGuest(t, "udevadm info --query=property /sys/block/loop*"), "UDISKS_IGNORE=1")
	})
}

func TestWrongKeysAreNamed(t *testing.T) {
	out := onGuest(t, `cd /root
		forkyard keygen other >/dev/null
		forkyard keygen issue authority host --role host
		! timeout 60 forkyard gateway --listen 127.0.0.1:0 --etcd https://127.0.0.1:2379 --keys other 2>&1
		! timeout 60 forkyard gateway --listen 127.0.0.1:0 --etcd https://127.0.0.1:2379 --keys host 2>&1`)
	if !strings.Contains(out, "etcd at 127.0.0.1:2379: its certificate is not accepted") || !strings.Contains(out, "is not for a gateway") {
		t.Error(out)
	}
}

// A shell that forks meanwhile used to make a start fail, and was moved to another cgroup for good.
func TestDoctorFromABusyShell(t *testing.T) {
	// Under emulation an idle cluster takes over a core, and doctor starts another. See journal/bugs/doctor-beside-a-cluster.md.
	if os.Getenv("FORKYARD_STOCK") != "all" {
		defer stopRoles(t, "host", "janitor", "gateway")()
	}
	out := onGuest(t, `before=$(</proc/$$/cgroup)
		until pgrep -f 'forkyard-docto[r]-'; do :; done >/dev/null 2>&1 & # until its cluster has begun to start
		trap 'kill $! 2>/dev/null || true' EXIT
		forkyard doctor
		[[ $(</proc/$$/cgroup) == "$before" ]]`)
	if !strings.Contains(out, "ok       udev rule") || !strings.Contains(out, "ok       creating, snapshotting and forking") ||
		!strings.Contains(out, "ok       starting a sandbox with several containers") {
		t.Error(out)
	}
}

func TestStoppingOurScopeSignalsNoProgramToEnd(t *testing.T) {
	// A host keeps its scope while it waits for etcd.
	out := onGuest(t, `forkyard host --name lone --dir /var/tmp/lone --store /var/tmp/lone-store --etcd 127.0.0.1:1 --listen 127.0.0.1:0 --memory 200MiB >/dev/null 2>&1 &
		host=$!
		trap 'kill $host; wait $host || true' EXIT
		until scope=$(grep -o 'forkyard-[a-z0-9]*\.scope' /proc/$host/cgroup); do kill -0 $host; sleep 0.2; done
		group=/sys/fs/cgroup$(systemctl show -P ControlGroup $scope)/program
		sleep 600 >/dev/null 2>&1 &
		mkdir "$group"
		echo $! >"$group/cgroup.procs"
		systemctl stop --no-block $scope
		while systemctl -q is-active $scope; do sleep 0.2; done
		kill -XCPU $! 2>/dev/null || true # which is taken after a SIGTERM
		wait $! 2>/dev/null || kill -l $?`)
	equal(t, out, "XCPU")
}

func TestLifeCycle(t *testing.T) {
	ctx := patiently(t)
	// The server keeps a count in its memory. Its parent, timeout, has a POSIX timer.
	const server = `count=0; while sleep 0.1; do if [[ -s /ask ]]; then >/ask; echo $((count += 1)) >/answer; fi; done`
	const ask = `>/answer; echo >/ask; until [[ -s /answer ]]; do sleep 0.1; done; echo $(</answer) $(</note) $(nproc) $(($(getconf _PHYS_PAGES) >> 8))`
	box := create(t, &api.Limits{Cpus: 3, MemoryMb: 200})
	sh(t, box, "echo hello >/note; timeout 9999 bash -c '"+server+"' >/dev/null 2>&1 &")
	equal(t, sh(t, box, ask), "1 hello 3 200")

	snapshot, err := box.Snapshot(ctx)
	check(t, err)
	children, err := snapshot.Fork(ctx, 3)
	check(t, err)
	sh(t, children[0], "echo changed >/note")
	equal(t, sh(t, children[0], ask), "2 changed 3 200")
	check(t, children[1].Park(ctx))
	equal(t, sh(t, children[1], ask), "2 hello 3 200")
	check(t, children[0].Pause(ctx))
	check(t, children[0].Resume(ctx))
	equal(t, sh(t, children[0], ask), "3 changed 3 200")

	onGuest(t, "systemctl daemon-reload")
	restartHost(t, "[[ ! -e "+hostGroup+" ]]")
	equal(t, sh(t, children[0], ask), "4 changed 3 200")
	equal(t, sh(t, children[2], ask), "2 hello 3 200")
}

// A clone rests on how ext4 treats unwritten extents. Before Linux 6.15 the image server also has mounts to let go of.
func TestALargeFileIsCloned(t *testing.T) {
	ctx := patiently(t)
	parent := create(t, &api.Limits{MemoryMb: 200})
	sh(t, parent, "head -c 9000000 /dev/urandom >/large")
	want, err := parent.Read(ctx, "/large")
	check(t, err)
	snapshot, err := parent.Snapshot(ctx)
	check(t, err)
	children, err := snapshot.Fork(ctx, 1)
	check(t, err)
	sh(t, children[0], "printf new 1<>/large")
	copy(want, "new")
	server := onGuest(t, "pgrep -f ^forkyard-images")
	equal(t, onGuest(t, "find -L /proc/"+server+"/fd -maxdepth 1 -size 9000000c | wc -l"), "2") // it has the original open, by number
	equal(t, onGuest(t, "journalctl -u forkyard-host | grep 'could not be cloned' || true"), "")

	// An emulated daemon may take so long to start that a janitor fences the host first (RK-3).
	onGuest(t, "kill -9 $(pgrep -f 'forkyard .*--part daemon$')")
	_, err = children[0].Run(ctx, "sleep 100")
	equal(t, api.KindOf(err).String(), api.SandboxLost.String())
	_, err = yard.Resume(ctx, client.Batch{Sandboxes: children, Salvaged: true})
	check(t, err)
	got, err := children[0].Read(ctx, "/large")
	if check(t, err); !bytes.Equal(got, want) {
		t.Error("the salvaged file differs")
	}
	eventually(t, "the old image server has ended", func() bool { return onGuest(t, "ps -o stat= -p "+server+" | grep -v Z || true") == "" })
}

// Debian's newest kernel lets only a tracer write a program's code (STK-1).
func TestProgramsGetStubsAsTheyStart(t *testing.T) {
	box, constant := create(t, nil), strconv.Itoa(stubs.ConstantDevice)
	equal(t, sh(t, box, "stat -c %d /fill"), constant)
	equal(t, sh(t, box, "(exec -a debug /fill /usr/bin/stat -c %d /fill)"), constant)
}

func TestASandboxMeetsItsOwnLimits(t *testing.T) {
	box := create(t, &api.Limits{MemoryMb: 64})
	if _, err := box.Run(patiently(t), "tail /dev/zero"); api.KindOf(err) != api.OutOfMemory {
		t.Errorf("got %v", err)
	}
	equal(t, sh(t, box, "echo fine"), "fine")
}

func TestFence(t *testing.T) {
	box := create(t, nil)
	sh(t, box, `while sleep 0.1; do echo ${EPOCHREALTIME/./} >>/ticks; done >/dev/null 2>&1 &
		until [[ -s /ticks ]]; do sleep 0.1; done`)
	// Without that directory the store takes no writes, so the host cannot extend its term there either.
	onGuest(t, "mv /srv/store/.partial /srv/store/.aside; systemctl kill -s STOP test-etcd")
	resume := sync.OnceFunc(func() { onGuest(t, "systemctl kill -s CONT test-etcd; mv /srv/store/.aside /srv/store/.partial") })
	defer resume()
	eventually(t, "the sandboxes are frozen", func() bool {
		return strings.Contains(onGuest(t, "cat "+hostGroup+"/forkyard-*/sandboxes/cgroup.events"), "frozen 1")
	})
	from := time.Now().UnixMicro()
	time.Sleep(3 * time.Second)
	until := time.Now().UnixMicro()
	resume()

	ticks := sh(t, box, fmt.Sprintf("until (($(tail -1 /ticks) > %d)); do sleep 0.1; done; cat /ticks", until))
	for tick := range strings.FieldsSeq(ticks) {
		if at, _ := strconv.ParseInt(tick, 10, 64); from < at && at < until {
			t.Fatalf("the sandbox ran %d µs after it was frozen", at-from)
		}
	}
}

func isLostForMemory(err error) bool {
	return api.KindOf(err) == api.SandboxLost && strings.Contains(err.Error(), "out of memory")
}

// Four sandboxes each take most of the host's memory in one system call, where they cannot be frozen.
func TestOverfill(t *testing.T) {
	bystander := create(t, nil)
	sh(t, bystander, "echo fine >/note")
	var fillers []*client.Sandbox
	for range 4 {
		fillers = append(fillers, create(t, nil))
	}
	at := time.Now().Add(3 * time.Second).Unix()
	var all sync.WaitGroup
	for _, box := range fillers {
		all.Go(func() {
			res, err := box.Run(patiently(t), fmt.Sprintf("until ((EPOCHSECONDS >= %d)); do sleep 0.05; done; sleep 2 | /fill 400", at))
			if !isLostForMemory(err) && (err != nil || res.Exit.Code != 0 || string(res.Stdout) != "filled\n") {
				t.Errorf("got %+v and %v", res, err)
			}
		})
	}
	all.Wait()
	equal(t, sh(t, bystander, "cat /note"), "fine")
	peak, err := strconv.Atoi(onGuest(t, "cat "+hostGroup+"/forkyard-*/sandboxes/memory.peak"))
	check(t, err)
	// The ceiling is about 520 MiB, and its hard limit 256 above that.
	if peak > 800<<20 {
		t.Errorf("the sandboxes held %d MiB", peak>>20)
	}
}

// hold leaves a process with that many MiB in the background, where no command waits for it.
func hold(mib int) string {
	return fmt.Sprintf(`sleep 9999 2>&1 | /fill %d >/filled 2>&1 &
		echo $! >/pid; until [[ -s /filled ]]; do sleep 0.1; done`, mib)
}

const stillHolds = `kill -0 $(</pid) && echo alive`

func TestAKillByTheMachineIsALoss(t *testing.T) {
	restartHost(t, `systemctl set-property --runtime forkyard-host MemoryMax=infinity
		echo 'FORKYARD_HOST_FLAGS=--memory 4GiB' >>/etc/forkyard/env`)
	victim, bystander := create(t, nil), create(t, nil)
	sh(t, victim, hold(300))
	const kills = "grep ^oom_kill /proc/vmstat"
	before := onGuest(t, kills)
	onGuest(t, "echo f >/proc/sysrq-trigger") // the kernel kills as if it were out of memory
	eventually(t, "a process is killed", func() bool { return onGuest(t, kills) != before })
	eventually(t, "the sandbox is lost", func() bool {
		res, err := victim.Run(patiently(t), stillHolds)
		if err == nil && string(res.Stdout) != "alive\n" {
			t.Fatal("its server is gone, and it answers as if nothing had happened")
		}
		return isLostForMemory(err)
	})
	equal(t, sh(t, bystander, "echo fine"), "fine")
}

// A limit above the host is lowered, as a pod's might be. Each sandbox is far below its own.
func TestAKillAtAnOuterLimitIsALoss(t *testing.T) {
	t.Run("relative", func(t *testing.T) { // the host may foresee its growth and park the server first, so that nobody is killed
		passOuterLimit(t, create(t, nil), create(t, nil))
	})
	t.Run("fork", func(t *testing.T) {
		server := create(t, nil)
		saved, err := server.Snapshot(patiently(t))
		check(t, err)
		forks, err := saved.Fork(patiently(t), 1, client.Options{Labels: map[string]string{"test": t.Name()}, Queue: patience})
		check(t, err)
		if passOuterLimit(t, server, forks[0]) == 0 {
			t.Error("no sandbox was lost")
		}
	})
}

// passOuterLimit checks that each sandbox is whole or explicitly lost afterwards.
func passOuterLimit(t *testing.T, server, neighbour *client.Sandbox) (lost int) {
	sh(t, server, hold(600))
	onGuest(t, "systemctl set-property --runtime forkyard-host MemoryMax=1100M")
	defer onGuest(t, "systemctl set-property --runtime forkyard-host MemoryMax=infinity")
	_, _ = neighbour.Run(patiently(t), hold(520)) // judged below

	for _, box := range []*client.Sandbox{server, neighbour} {
		res, err := box.Run(patiently(t), stillHolds)
		switch {
		case isLostForMemory(err):
			lost++
			if _, err := box.Snapshot(patiently(t)); api.KindOf(err) != api.SandboxLost {
				t.Errorf("a snapshot of what is left gave %v", err)
			}
		case err != nil || string(res.Stdout) != "alive\n":
			t.Errorf("got %+v and %v", res, err)
		}
	}
	return lost
}

func TestRemoval(t *testing.T) {
	onGuest(t, "dpkg -r forkyard")
	equal(t, onGuest(t, "pgrep -l forkyard || true; find /sys/fs/cgroup -name 'forkyard-*'"), "")
	eventually(t, "no loop device is left", func() bool { return onGuest(t, "find /sys/devices/virtual/block -name backing_file") == "" })
}
