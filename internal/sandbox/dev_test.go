package sandbox

import (
	"os/exec"
	"testing"

	"github.com/forkyard/forkyard/api"
)

func TestSyslogReachesItsDaemon(t *testing.T) {
	// As rsyslogd does, it takes the name from whatever has it.
	const daemon = `import os, socket
if os.path.lexists("/dev/log"): os.unlink("/dev/log")
log = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
log.bind("/dev/log")
os.chmod("/dev/log", 0o666)
open("/ready", "w")
print(*(log.recv(999).split()[-1].decode() for _ in range(2)))`
	y := newYard(t)
	b := y.create(t, nil)
	b.must(&api.ExecRequest{Target: key("k"), Argv: []string{"python3", "-c", daemon}, Background: true})
	b.sh("mkdir /dev/net && until [ -e /ready ]; do sleep 0.02; done; logger before")
	b = b.replaceByChild(y)
	b.must(&api.ExecRequest{Script: "logger after", User: "nobody"})
	equal(t, b.attach("k").out(), "before after\n")
	equal(t, b.sh("echo $(ls /dev); ! (rm /dev/null || mv /dev /gone) 2>/dev/null && stat -c %F /dev/null"),
		"fd full log net null ptmx pts random shm stderr stdin stdout tty urandom zero\ncharacter special file\n")
	b.sh("touch /dev/null") // US-6
	equal(t, y.create(t, nil).sh("[ ! -e /dev/log ] && [ ! -e /dev/net ]"), "")
}

// US-6
func TestASandboxsDevicesAreItsOwn(t *testing.T) {
	const describe = "stat -c '%a %u:%g' /dev/zero /dev/null"
	hosts, err := exec.Command("sh", "-c", describe).Output()
	check(t, err)
	y := newYard(t)
	b := y.create(t, nil)
	b.must(&api.ExecRequest{Script: "exec sleep 600 </dev/zero >/dev/null", User: "nobody", Background: true})
	b.sh("until grep -qsx sleep /proc/*/comm; do sleep 0.02; done; chmod 0 /dev/zero /dev/null; chown 7:8 /dev/zero")
	equal(t, y.create(t, nil).sh(describe), "666 0:0\n666 0:0\n")
	after, err := exec.Command("sh", "-c", describe).Output()
	check(t, err)
	equal(t, string(after), string(hosts))
	equal(t, b.move(y).sh(describe), "0 7:8\n0 0:0\n")
}

// glibc before 2.34, as in Ubuntu 20.04 and Debian 11, keeps semaphores and shared memory only on a tmpfs. If /dev/shm
// is none, it takes the first in /proc/mounts. This does as its sem_open does.
func TestOlderGlibcFindsSharedMemory(t *testing.T) {
	const program = `import mmap, os, subprocess
mounts = ["/dev/shm"] + [line.split()[1] for line in open("/proc/mounts") if line.split()[2] == "tmpfs"]
os.chdir(next(m for m in mounts if subprocess.check_output(["stat", "-fc%T", m]) == b"tmpfs\n"))
def make(name):
    fd = os.open("temporary", os.O_CREAT | os.O_EXCL | os.O_RDWR, 0o640)
    os.write(fd, b"old")
    memory = mmap.mmap(fd, 3)
    os.link("temporary", name); os.unlink("temporary"); os.close(fd)
    return memory
named, unlinked = make("sem.named"), make("sem.unlinked")
make("sem.closed").close()
os.unlink("sem.unlinked"); os.link("sem.named", "sem.twin")
open("/tmp/ready", "w").write(os.getcwd())
input()
named[:] = b"new"
print(unlinked[:].decode(), *(open(name).read() for name in sorted(os.listdir())))`
	y := newYard(t)
	b := y.create(t, nil)
	b.must(&api.ExecRequest{Target: key("k"), Argv: []string{"python3", "-c", program}, User: "nobody", KeepStdin: true, Background: true})
	b.sh("timeout 60 sh -c 'until [ -s /tmp/ready ]; do sleep 0.02; done'")
	b = b.replaceByChild(y)
	check(t, b.Park(t.Context()))
	b = b.move(y)
	check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Data: []byte("\n")}))
	equal(t, b.attach("k").out(), "old old new new\n")

	b = b.replaceByChild(y) // with no process left
	b.sh("cd $(cat /tmp/ready); mkdir directory")
	equal(t, b.sh("cd $(cat /tmp/ready); stat -c '%n %U %a %h' sem.*"), "sem.closed nobody 640 1\nsem.named nobody 640 2\nsem.twin nobody 640 2\n")
	b.replaceByChild(y).sh("cd $(cat /tmp/ready); test -d directory")
}
