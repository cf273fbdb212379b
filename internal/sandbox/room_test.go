package sandbox

import (
	"testing"

	"github.com/forkyard/forkyard/api"
)

// Each job outlives the leader of its session, for which a restore needs a stand-in.
func testRestoreAtTheLimitOnProcesses(t *testing.T, y *yard) {
	const limit = 12
	spec := &api.Spec{Limits: &api.Limits{Processes: limit}}
	b := y.create(t, spec)
	for range limit - 1 {
		b.sh("sleep 1000 >/dev/null 2>&1 &")
	}
	b.must(&api.ExecRequest{Argv: []string{"sleep", "1000"}, Background: true})
	root := b.snapshot()
	check(t, b.Park(t.Context()))
	check(t, b.Wake(t.Context()))
	for _, b := range []box{b, y.start(t, root, Options{Spec: spec})} {
		equal(t, b.Usage().Threads, limit)
		_, err := b.exec(&api.ExecRequest{Script: "true"})
		wantKind(t, err, api.LimitExceeded)
	}
	_, err := y.Start(t.Context(), root, Options{Spec: &api.Spec{Limits: &api.Limits{Processes: limit - 1}}, Child: true})
	wantKind(t, err, api.LimitExceeded)
}

// keepOpen runs some Python, and keeps what that has opened. Each line of input then runs some more.
func keepOpen(b box, program string) {
	b.t.Helper()
	script := "import os, sys\nos.chdir('/tmp')\n" + program + "\nos.mkdir('/tmp/ready')\nexec(input())"
	b.must(&api.ExecRequest{Target: key("keeper"), Argv: []string{"python3", "-c", script}, Background: true, KeepStdin: true})
	b.sh("until [ -e /tmp/ready ]; do sleep 0.01; done")
}

func finishKeeper(b box, program string) string {
	b.t.Helper()
	check(b.t, b.commands.Input(b.t.Context(), &api.InputRequest{Command: "keeper", Data: []byte(program + "\n")}))
	r := b.attach("keeper")
	return r.out() + r.stderr.String()
}

// Overlayfs fills these files' holes when a restore copies them up.
func testRestoreOfFilesWithHoles(t *testing.T, y *yard) {
	spec := &api.Spec{Limits: &api.Limits{DiskMb: 16}}
	b := y.create(t, spec)
	keepOpen(b, `
files = [os.open(str(n), os.O_RDWR | os.O_CREAT) for n in range(3)]
for fd, mibs in zip(files, (12, 12, 30)):
    for mib in range(mibs): os.pwrite(fd, b"x", mib << 20)
os.link("2", "other")`)
	for range 2 {
		b = y.start(t, b.snapshot(), Options{Spec: spec})
		b.sh("head -c 14M /dev/urandom >/tmp/more; ! head -c 4M /dev/urandom >/tmp/excess; rm /tmp/more /tmp/excess")
	}
	equal(t, finishKeeper(b, "print([os.pread(fd, 2, (11 << 20) - 1) for fd in files] == [b'\\0x'] * 3)"), "True\n")
}

// It takes no room until a restore has to write it.
func testRestoreOfDeletedInheritedFile(t *testing.T, y *yard) {
	spec := &api.Spec{Limits: &api.Limits{DiskMb: 16}}
	parent := y.create(t, nil)
	sum := parent.sh("mkdir /opt/lib; cd /opt/lib; head -c 20M /dev/urandom >data; ln data other; chown 7:8 data; cp /bin/sleep .; md5sum <data")
	b := y.start(t, parent.snapshot(), Options{Spec: spec, Child: true})
	keepOpen(b, `
import hashlib, subprocess
file, child = open("/opt/lib/data", "rb"), subprocess.Popen(["/opt/lib/sleep", "1000"])
os.system("rm /opt/lib/*")`)
	b.sh("head -c 14M /dev/urandom >/tmp/filler")
	for range 2 {
		check(t, b.Park(t.Context()))
		b.sh("head -c 1M /dev/urandom >/tmp/more; rm /tmp/more")
	}
	const report = `print(hashlib.md5(file.read()).hexdigest(), " -"); print(os.fstat(file.fileno())[4:6], os.readlink(f"/proc/{child.pid}/exe")); child.kill()`
	for _, b := range []box{y.start(t, b.snapshot(), Options{Spec: spec}), b} {
		equal(t, finishKeeper(b, report), sum+"(7, 8) /opt/lib/sleep (deleted)\n")
	}
}

func testRestoreBeyondAllReason(t *testing.T, y *yard) {
	b := y.create(t, &api.Spec{Limits: &api.Limits{DiskMb: 32}})
	keepOpen(b, `
fd = os.open("file", os.O_RDWR | os.O_CREAT)
for mib in range(5000): os.pwrite(fd, b"x", mib << 20)
os.link("file", "other")`)
	_, err := b.Snapshot(t.Context())
	wantKind(t, err, api.Uncapturable)
	equal(t, finishKeeper(b, "print('alive')"), "alive\n")
}

// A restore likes to copy such a file up, but need not.
func testWakeOfMappedFileOnFullDisk(t *testing.T, y *yard) {
	parent := y.create(t, nil)
	parent.sh("yes old | head -c 1M >/tmp/cache")
	b := y.start(t, parent.snapshot(), Options{Spec: &api.Spec{Limits: &api.Limits{DiskMb: 16}}, Child: true})
	keepOpen(b, `
import mmap
os.chmod("cache", 0o600)
with open("cache", "rb") as file: view = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)`)
	b.sh("! cat /dev/zero >/tmp/filler")
	check(t, b.Park(t.Context()))
	b.sh("rm /tmp/filler; echo new 1<>/tmp/cache")
	equal(t, finishKeeper(b, "print(view[:3])"), "b'new'\n")
}
