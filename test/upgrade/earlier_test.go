package upgrade

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/test/clustertest"
)

// makeFiles leaves every kind of file, and changes some of the image's.
const makeFiles = `mkdir -p /work/a/b '/work/odd name'; cd /work
head -c 9M /dev/urandom >random; seq 300000 >a/text; : >empty; echo shared >/dev/shm/file; echo brief >/tmp/file
truncate -s 1G sparse; echo end >>sparse; ln random a/b/link; ln -s ../nowhere a/dangling; mkfifo a/fifo
for i in $(seq 700); do echo $i >"odd name/$i"; done
chown 1234:5678 a/text; chmod 4751 a/text; touch -d '2001-02-03 04:05:06.789' a/text
python3 -c 'import os; os.setxattr("random", "user.colour", b"blue")'
echo more >>/etc/debian_version; rm /usr/bin/less; mv /usr/bin/patch /work`

// describeFiles reads all of them, and some of the image's.
const describeFiles = `cd /; set -- work etc/debian_version dev/shm/file tmp/file usr/bin usr/lib/python3.11/json
find "$@" ! -type d -printf '%p %y %m %U %G %s %n %T@ %l\n' -o -printf '%p %m %U %G\n' | sort | sha256sum
find "$@" -type f ! -name sparse -print0 | sort -z | xargs -0 sha256sum | sha256sum
tail -c 5000 work/sparse | sha256sum
python3 -Bc 'import os; print(os.getxattr("work/random", "user.colour"))'`

func TestSavesOf368b1f00(t *testing.T) {
	testEarlierSaves(t, "368b1f00", counter, "version 5 with the stubs of a build before")
}

func TestSavesOf82fd3f2(t *testing.T) {
	testEarlierSaves(t, "82fd3f2f", counter, "process state of version 1")
}

// Most of this build's saves are converted. It saved a timer that had been stopped, as here, just as one that had been started.
func TestSavesOf20b9ba7(t *testing.T) {
	stopsTimer := strings.Replace(counter, "first = ", "import signal; signal.setitimer(signal.ITIMER_PROF, 0, 0.01)\nfirst = ", 1)
	testEarlierSaves(t, "20b9ba74", stopsTimer, "version 3 does not say whether a timer")
}

// testEarlierSaves has a build from before level 1 save sandboxes, without processes and then with a server. Those without
// must open as they are. The others are refused by name and left alone, and then their files open.
func testEarlierSaves(t *testing.T, commit, server, name string) {
	ctx := t.Context()
	c := clustertest.StartBuild(t, buildOf(t, commit), "--hosts", "1", "--host-memory", "2GiB").AcceptInterrupted()
	box, err := c.Create(ctx, "base", client.Options{Queue: patience})
	check(t, err)
	sh(t, box, makeFiles)
	want := sh(t, box, describeFiles)
	idle, err := box.Snapshot(ctx)
	check(t, err)
	idleBox := forkOne(t, idle, client.Options{})
	check(t, idleBox.Pause(ctx))
	sh(t, box, server)
	busy, err := box.Snapshot(ctx)
	check(t, err)
	expectCount(t, box, 1)
	check(t, box.Pause(ctx))

	c.Stop()
	check(t, os.RemoveAll(filepath.Join(c.Dir, "keys"))) // those of 82fd3f2 name no role, so they are made afresh
	c.Build = thisBuild
	c.Start()
	expectLevel(t, c, level.Oldest)
	idle, busy, idleBox, box = c.Snapshot(idle.ID), c.Snapshot(busy.ID), c.Sandbox(idleBox.ID), c.Sandbox(box.ID)
	expectFiles := func(box *client.Sandbox) {
		t.Helper()
		if got := sh(t, box, describeFiles); got != want {
			t.Errorf("the files were\n%sand are\n%s", want, got)
		}
	}
	expectFiles(idleBox)
	expectFiles(forkOne(t, idle, client.Options{}))

	records := ledgerOf(t, c)
	before, err := records.GetSandbox(ctx, box.ID)
	check(t, err)
	_, forkErr := busy.Fork(ctx, 2)
	_, callErr := box.Run(ctx, "true")
	for what, err := range map[string]error{"a fork": forkErr, "a call": callErr, "a resume": box.Resume(ctx), "a rollback": idleBox.Rollback(ctx, busy)} {
		if api.KindOf(err) != api.Incompatible || !strings.Contains(err.Error(), name) {
			t.Errorf("%s gave %v", what, err)
		}
	}
	if after, err := records.GetSandbox(ctx, box.ID); err != nil || after.Rev != before.Rev {
		t.Errorf("the record was %+v, and is %+v: %v", before, after, err)
	}
	if all, err := c.ListSandboxes(ctx, nil); err != nil || len(all) != 3 {
		t.Errorf("the refused fork has left %v: %v", all, err)
	}
	expectFiles(idleBox) // which the rollback has left alone

	raise(t, c)
	expectWhole(t, c.Client)
	_, err = c.Resume(ctx, client.Batch{Sandboxes: []*client.Sandbox{box}, OrFilesOnly: true})
	check(t, err)
	for _, rescued := range []*client.Sandbox{box, forkOne(t, busy, client.Options{OrFilesOnly: true})} {
		sh(t, rescued, "! pgrep -x python3")
		expectFiles(rescued)
		check(t, rescued.Pause(ctx))
		expectFiles(rescued)
	}
}

func TestTheProcessesOf20b9ba7KeepTheirFilesNumbers(t *testing.T) {
	c := startAs(t, "20b9ba74", "--hosts", "2")
	box := startCounter(t, c.Client, "")
	check(t, box.Pause(t.Context()))
	expectCount(t, box, 1)
	sharer, err := c.Create(t.Context(), "base", client.Options{Queue: patience})
	check(t, err)
	sh(t, sharer, `python3 -c 'import os, signal, socket
os.setuid(1000); s = socket.create_server(("", 7000), reuse_port=True); open("/tmp/ready", "w"); signal.pause()' >/dev/null 2>&1 &
until [ -e /tmp/ready ]; do sleep 0.01; done`)

	restartAs(c, thisBuild)
	if err := c.Sandbox(sharer.ID).Resume(t.Context()); api.KindOf(err) != api.Incompatible || !strings.Contains(err.Error(), "which user may share") {
		t.Errorf("a save that lacks the owner of a shared port gave %v", err)
	}
	mover := &clustertest.Mover{Client: c.Client, Box: c.Sandbox(box.ID)}
	check(t, mover.Box.Resume(t.Context(), client.Options{Queue: patience}))
	for i, move := range []func(context.Context) error{mover.Snapshot, mover.Fork, mover.Park, mover.Offload, mover.Pause, mover.Fork} {
		expectCount(t, mover.Box, i+2)
		check(t, move(t.Context()))
	}
	expectCount(t, mover.Box, 8)
}
