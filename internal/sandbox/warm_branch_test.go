package sandbox

import (
	"slices"
	"testing"

	"github.com/forkyard/forkyard/api"
)

// A program is halfway through a listing, and has a watch and a working directory, where the branch differs from its base.
func TestProgramsCarryOnInABranchOnABase(t *testing.T) {
	const program = `cd /r; exec python3 -uc 'import ctypes, os
libc = ctypes.CDLL(None)
events = libc.inotify_init(); libc.inotify_add_watch(events, b"/r", 0x100)
want, listing = os.listdir(), os.scandir()
first = next(listing).name
open("/ready", "w"); input()
print([first] + [e.name for e in listing] == want == os.listdir())
open("last", "w"); print(b"last" in os.read(events, 100))'`
	const describe = "cd /r; find . -printf '%p %y %m %T@\\n' | sha256sum; cat */f | sha256sum"
	y := newYard(t)
	parent := y.create(t, nil)
	// The names are long, so that a listing takes several calls.
	parent.sh("mkdir /r; cd /r; long=$(printf %0200d 0); mkdir {1..300}-$long; for d in *; do seq 500 >$d/f; done")
	task := y.start(t, parent.snapshot(), Options{Child: true})
	task.sh(describe + "; rm -r 1?-*; mv 20-* moved; echo more >>$(echo 30-*)/f; mkdir new")
	task.must(&api.ExecRequest{Target: key("k"), Script: program, Background: true, KeepStdin: true})
	want := task.sh("until [ -e /ready ]; do sleep 0.02; done; " + describe)

	branch := y.start(t, task.snapshot(), Options{Child: true}).move(y)
	equal(t, slices.Contains(branch.Disks.main.Lower().Below, task.Disks.main.Lower().Path), true)
	equal(t, branch.sh(describe), want)
	check(t, branch.commands.Input(t.Context(), &api.InputRequest{Command: "k", Data: []byte("\n")}))
	equal(t, branch.attach("k").out(), "True\nTrue\n")
	equal(t, branch.sh("mv /r /s; ls /s | wc -l; rm -r /s; [ ! -e /s ]"), "292\n")
}
