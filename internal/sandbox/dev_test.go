package sandbox

import (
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
	equal(t, b.sh("echo $(ls /dev); ! (rm /dev/null || chmod 0 /dev/zero || mv /dev /gone) 2>/dev/null && stat -c %F /dev/null"),
		"fd full log net null ptmx pts random shm stderr stdin stdout tty urandom zero\ncharacter special file\n")
	equal(t, y.create(t, nil).sh("[ ! -e /dev/log ] && [ ! -e /dev/net ]"), "")
}
