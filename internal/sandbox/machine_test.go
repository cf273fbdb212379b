package sandbox

import (
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
)

// showSize asks for the processors in seven ways, and for the memory in MiB in four.
const showSize = `echo $(nproc; getconf _NPROCESSORS_ONLN; grep -c ^processor /proc/cpuinfo; grep -c "^cpu[0-9]" /proc/stat
	python3 -c 'import os; print(len(os.sched_getaffinity(os.getpid())))'
	sort -u /sys/devices/system/cpu/cpu[0-9]*/topology/core_cpus_list | wc -l
	read quota period </sys/fs/cgroup/cpu.max; echo $((quota / period))
	echo $(($(cat /sys/fs/cgroup/memory.max) >> 20)) $(($(getconf _PHYS_PAGES) >> 8))
	awk '/^MemTotal/ { print $2 / 1024 }' /proc/meminfo; free -m | awk '/^Mem/ { print $2 }'
	cat /sys/fs/cgroup/pids.max)`

func size(cpus, memory, processes string) string {
	return strings.Repeat(cpus+" ", 7) + strings.Repeat(memory+" ", 4) + processes + "\n"
}

func testProgramsSeeTheirLimits(t *testing.T, y *yard) {
	equal(t, y.create(t, nil).sh(showSize), size("2", "2048", "4096"))

	b := y.create(t, &api.Spec{Limits: &api.Limits{Cpus: 3, MemoryMb: 300, Processes: 99}})
	equal(t, b.sh(showSize), size("3", "300", "99"))
	equal(t, b.sh(`! (echo 1 >/sys/fs/cgroup/memory.max || chmod 666 /proc/meminfo || touch /sys/fs/cgroup/new) 2>/dev/null`), "")
	root := b.snapshot()
	equal(t, b.move(y).sh(showSize), size("3", "300", "99"))
	// More than any host of ours has.
	child := y.start(t, root, Options{Child: true, Spec: &api.Spec{Limits: &api.Limits{Cpus: 200, MemoryMb: 500}}})
	equal(t, child.sh(showSize), size("200", "500", "4096"))
}

func testLimitFilesAndAffinitySurviveAMove(t *testing.T, y *yard) {
	const script = `python3 -c '
import ctypes, errno, os, re, subprocess, time
def fails(call, *args):
    try: call(*args)
    except OSError as e: return errno.errorcode[e.errno]
files = [open(name, "rb", 0) for name in ("/proc/meminfo", "/proc/cpuinfo", "/sys/fs/cgroup/memory.max", "/sys/devices/system/cpu/online")]
heads = [f.read(2) for f in files]
stat = open("/proc/stat", "rb", 0)
os.chdir("/sys/fs/cgroup")
child = subprocess.Popen(["sleep", "1000"])
os.sched_setaffinity(child.pid, {0})
os.sched_setaffinity(0, {1, 7})
open("/ready", "w")
input()
assert stat.read().count(b"cpu") == 3
steady = lambda text: re.sub(rb"(Free|Available|_AS): +[0-9]+", b"", text)
print(all(steady(head + f.read()) == steady(open(f.name, "rb").read()) for head, f in zip(heads, files)), open("pids.max").read().strip())
print(os.sched_getaffinity(0), os.sched_getaffinity(child.pid), subprocess.check_output("nproc"))
print(fails(os.sched_setaffinity, 0, {1000}), fails(os.sched_getaffinity, 99999), fails(os.sched_setaffinity, 1, {0}))
libc, info = ctypes.CDLL(None), (ctypes.c_long * 14)()
print(libc.sysinfo(libc.sysinfo), libc.sysinfo(info), abs(info[0] - time.clock_gettime(time.CLOCK_BOOTTIME)) < 30)
child.kill()
os.setuid(1000)
print(fails(os.sched_setaffinity, child.pid, {1}))'`
	b := y.create(t, nil)
	b.must(&api.ExecRequest{Target: key("k"), Script: script, KeepStdin: true, Background: true})
	b.sh("until [ -e /ready ]; do sleep 0.02; done")
	const hostProcessors = "grep Cpus_allowed_list /proc/2/status"
	before := b.sh(hostProcessors)
	b = b.move(y)
	equal(t, b.sh(hostProcessors), before)
	check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Data: []byte("\n")}))
	r := b.attach("k")
	equal(t, r.out()+r.stderr.String(), "True 4096\n{1} {0} b'1\\n'\nEINVAL ESRCH EPERM\n-1 0 True\nEPERM\n")
}

func testMonitorsFindWhatTheyExpect(t *testing.T, y *yard) {
	b := y.create(t, &api.Spec{Limits: &api.Limits{Cpus: 1}})
	// sched_getcpu could name any of these.
	const pin = `last=$(sed -n 's/^Cpus_allowed_list:.*[^0-9]//p' /proc/self/status); taskset -c $last nproc`
	equal(t, b.sh(pin), "1\n")
	const booted = `python3 -c 'import time
print(0 <= time.time() - time.clock_gettime(time.CLOCK_BOOTTIME) - int(open("/proc/stat").read().split("btime")[1].split()[0]) + 0.5 < 2)'`
	root := b.snapshot()
	time.Sleep(2 * time.Second) // which its clock misses
	equal(t, y.start(t, root, Options{Child: true}).sh(booted), "True\n")
	equal(t, b.sh(`read major minor name rest </proc/diskstats; ls -d /sys/block/$name /sys/class/power_supply`), "/sys/block/vda\n/sys/class/power_supply\n")
}
