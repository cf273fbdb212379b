package sandbox

import (
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// watcher writes a line for each event on the paths that it is given, and ends once it has heard of /end.
const watcher = `import ctypes, os, struct, sys
libc, kinds = ctypes.CDLL(None), {2: "modify", 4: "attrib", 8: "close", 0x40: "left", 0x80: "moved", 0x100: "create", 0x200: "delete", 0x400: "gone", 0x4000: "overflow", 0x8000: "ignored"}
queue, paths = libc.inotify_init(), {-1: ""}
for path, _, mask in (arg.partition("=") for arg in sys.argv[1:] + ["/end=4"]):
    paths[libc.inotify_add_watch(queue, path.encode(), ctypes.c_uint(int(mask or "fce", 16)))] = path
open("/ready", "w").close()
while raw := os.read(queue, 1 << 20):
    while raw:
        number, mask, _, size = struct.unpack_from("iIII", raw)
        name, raw = raw[16:16 + size].rstrip(b"\0").decode(), raw[16 + size:]
        if paths[number] == "/end": sys.exit()
        print(paths[number], kinds[mask & 0xffff] + "/" * (mask >> 30), *name.split())
        if number == -1: sys.exit()
`

// graftOnto forks onto with a path of another snapshot's.
func (y *yard) graftOnto(t *testing.T, onto, from snapshot.Root, graft *api.Graft) box {
	t.Helper()
	sink := y.env.Scratch.NewWriter()
	defer sink.Close()
	manifest, err := Graft(t.Context(), level.Top, y.cfg.Chunks, sink, []*api.Graft{graft}, []Source{{Root: onto}, {Root: from}})
	check(t, err)
	root, err := snapshot.Write(t.Context(), sink, manifest)
	check(t, err)
	return y.start(t, root, Options{Child: true})
}

func TestWatchersHearOfGraftedFiles(t *testing.T) {
	y := newYard(t)
	heard := func(t *testing.T, watched, change string, graft *api.Graft) string {
		parent := y.create(t, nil)
		check(t, parent.Files().WriteFile(t.Context(), &api.WriteFileRequest{Path: "/watcher.py", Data: []byte(watcher)}))
		parent.sh("mkdir -p /repo/dir; touch /end; echo old | tee /repo/{file,same,dir/file}")
		parent.must(&api.ExecRequest{Target: key("watcher"), Background: true, Script: "python3 /watcher.py " + watched + " >/heard"})
		parent.sh("until [ -e /ready ]; do sleep 0.01; done")
		task := parent.snapshot()
		parent.sh("pkill -STOP python3; cd /repo; " + change)
		grader := y.graftOnto(t, task, parent.snapshot(), graft).move(y)
		return grader.sh("touch /end; while pgrep python3 >/dev/null; do sleep 0.01; done; paste -sd, /heard")
	}
	for name, c := range map[string]struct{ watched, change, want string }{
		"Nothing":  {"/=6 /repo /repo/file", ":", "/ attrib end"},
		"InPlace":  {"/repo /repo/file /repo/same", "echo new >file", "/repo/file modify,/repo/file close,/repo modify file,/repo close file"},
		"Mode":     {"/repo /repo/dir", "chmod 700 dir", "/repo/dir attrib/,/repo attrib/ dir"},
		"Replaced": {"/repo=300 /repo/file", "sed -i s/old/new/ file", "/repo/file attrib,/repo/file gone,/repo/file ignored,/repo delete file,/repo create file"},
		"New":      {"/repo", "mkdir more; touch more/file", "/repo create/ more"},
		"Removed":  {"/repo /repo/dir", "rm -r dir", "/repo/dir delete file,/repo/dir gone,/repo/dir ignored,/repo delete/ dir"},
		"Moves":    {"/repo=80", "touch new", "/repo moved new"},
		"TwoMoves": {"/repo=c0", "rm -r dir; touch a", "/repo left/ dir,/repo moved a"},
		"Once":     {"/repo=80000100", "touch a b", "/repo create b,/repo ignored"},
	} {
		t.Run(name, func(t *testing.T) {
			equal(t, heard(t, c.watched, c.change, &api.Graft{Path: "/repo"}), c.want+"\n")
		})
	}
	t.Run("FromElsewhere", func(t *testing.T) {
		equal(t, heard(t, "/repo=300 /repo/dir=300", "mkdir /data; touch /data/set", &api.Graft{Path: "/repo/dir", SourcePath: "/data"}), "/repo/dir create set,/repo/dir delete file\n")
	})
	t.Run("TooMany", func(t *testing.T) {
		got := heard(t, "/repo /repo/file", "rm file; seq 6000 | xargs touch", &api.Graft{Path: "/repo"})
		if !strings.HasSuffix(got, " overflow\n") {
			t.Errorf("it heard last of %q", got[max(0, len(got)-100):])
		}
	})
}
