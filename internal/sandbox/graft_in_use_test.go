package sandbox

import (
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/knownbug"
	"github.com/forkyard/forkyard/internal/level"
)

func TestARolloutThatHasRemovedAServersLogIsGraded(t *testing.T) {
	y := newYard(t)
	parent := y.create(t, nil)
	parent.sh("mkdir /repo; sleep 1000 >/repo/log 2>&1 & until pgrep -fx 'sleep 1000'; do sleep 0.01; done")
	task := parent.snapshot()
	parent.sh("rm /repo/log; echo right >/repo/answer")
	equal(t, y.graftOnto(t, task, parent.snapshot(), &api.Graft{Path: "/repo"}).sh("cat /repo/*; pgrep -c sleep"), "right\n1\n")
}

// holder runs its first argument, and its second once /go exists. It has a heap and shared memory, whose blobs must stay its own.
const holder = `import ctypes, fcntl, mmap, os, socket, sqlite3, subprocess, sys, tempfile, time
heap, shared = os.urandom(8 << 20), mmap.mmap(-1, 4096)
digest, shared[:4] = hash(heap + b"."), b"mine"
exec(sys.argv[1])
open("/ready", "w").close()
while not os.path.exists("/go"): time.sleep(0.01)
assert (hash(heap + b"."), shared[:4]) == (digest, b"mine")
exec(sys.argv[2])
`

func TestProcessesKeepWhatAGraftRemoves(t *testing.T) {
	y := newYard(t)
	const database = `db = sqlite3.connect("db", isolation_level=None); db.execute("pragma journal_mode=wal"); db.execute("create table t as select 1")`
	const query = `print(*db.execute("select * from t"))`
	for name, c := range map[string]struct{ holds, change, then, want string }{
		"ReplacedLog": {
			`f = open("file", "a+"); fcntl.lockf(f, fcntl.LOCK_EX)`, "rm file; echo answer >file",
			`print("more", file=f); f.seek(0); print(f.read().split(), open("file").read().split(), os.fstat(f.fileno()).st_nlink)`, "['old', 'more'] ['answer'] 0",
		},
		"ReaderAndWriter": {
			`w, r = open("file", "a", 1), open("file"); os.chown("file", 7, 8); os.chmod("file", 0o640)`, "rm file",
			`print("more", file=w); s = os.stat(r.fileno()); print(r.read().split(), s.st_uid, s.st_gid, oct(s.st_mode), os.readlink(f"/proc/self/fd/{r.fileno()}"))`,
			"['old', 'more'] 7 8 0o100640 /repo/file (deleted)",
		},
		"LargeFile": {
			`open("large", "wb").write(heap * 5); f = open("large", "rb")`, "rm large", `print(f.read() == heap * 5)`, "True",
		},
		"RebuiltProgram": {
			`os.system("cp /bin/cat ."); p = subprocess.Popen("./cat", stdin=subprocess.PIPE, stdout=subprocess.PIPE); os.write(p.stdin.fileno(), b"."); p.stdout.read(1)`,
			"rm cat; cp /bin/ls cat", `print(p.communicate(b"alive")[0])`, "b'alive'",
		},
		"MappingsOfAFileThatIsRewritten": {
			`f = open("file"); private, common = (mmap.mmap(f.fileno(), 3, flags, mmap.PROT_READ) for flags in (mmap.MAP_PRIVATE, mmap.MAP_SHARED))`,
			"echo new 1<>file", `print(private[:], common[:], f.read(3))`, "b'old' b'new' new",
		},
		"WorkingDirectory": {
			`os.makedirs("dir/sub"); os.chdir("dir/sub"); f = open("log", "w")`, "rm -r dir; touch dir",
			`print("more", file=f, flush=True); print(os.listdir(), os.path.exists("../file"), sorted(os.listdir("/repo")))`, "[] False ['dir', 'file']",
		},
		"SocketAndFIFO": {
			`s, c = socket.socket(socket.AF_UNIX), socket.socket(socket.AF_UNIX); s.bind("socket"); s.listen(); c.connect("socket"); c.send(b"a")
os.mkfifo("fifo"); f = os.open("fifo", os.O_RDWR); os.write(f, b"b")`,
			"rm socket fifo; echo answer >socket", `print(s.accept()[0].recv(1), os.read(f, 1), open("socket").read().split(), os.path.exists("fifo"))`, "b'a' b'b' ['answer'] False",
		},
		"DirectoryOfADeletedFile": {`f = tempfile.TemporaryFile(dir="dir", buffering=0); f.write(b"a")`, "rmdir dir", `print(os.pread(f.fileno(), 1, 0))`, "b'a'"},
		"NameOfADeletedFile":      {`f = open("file"); os.unlink("file")`, "echo new >file", `print(f.read(3), open("file").read(3))`, "old new"},
		"RemovedDatabase":         {database, "rm db*", query, "(1,)"},
		"ChangedDatabase":         {database, `python3 -c 'import sqlite3; sqlite3.connect("db", isolation_level=None).execute("insert into t values(2)")'`, query, "(1,) (2,)"},
		"LogAndLockBesideADatabase": {
			database + `; log, lock = open("log", "a+"), open("db.lock", "w+"); print("." * 9000, file=log, flush=True); print(1, file=lock, flush=True)`,
			`rm log db.lock; python3 -c 'import sqlite3; sqlite3.connect("db", isolation_level=None).execute("insert into t values(2)")'`, query, "(1,) (2,)",
		},
		// Two logs would be written back to one file, which itself has not changed.
		"DatabaseWithANewLog": {database, "for f in db-*; do cp $f new; mv new $f; done", query, ""},
		// The old server would answer from the old one.
		"NewDatabase": {database, `rm db*; python3 -c 'import sqlite3; sqlite3.connect("db").execute("create table t as select 2")'`, query, ""},
		"HalfOfATable": {
			`a, b = open("a", "w+b", 0), open("b", "w+b", 0); a.write(heap[:8192]); b.write(heap[:8192])`, "rm a; echo new 1<>b", query, "",
		},
		// Its old log would be read over the new pages.
		"HalfOfADatabase": {database, `pkill -KILL python3; python3 -c 'import sqlite3; db = sqlite3.connect("db"); db.execute("drop table t"); db.close()'`, query, ""},
	} {
		t.Run(name, func(t *testing.T) {
			parent := y.create(t, nil)
			for path, data := range map[string]string{"/holder.py": holder, "/holds": c.holds, "/then": c.then} {
				check(t, parent.Files().WriteFile(t.Context(), &api.WriteFileRequest{Path: path, Data: []byte(data)}))
			}
			parent.sh("mkdir -p /repo/dir; echo old >/repo/file")
			parent.must(&api.ExecRequest{Target: key("holder"), Background: true, Script: `cd /repo; python3 /holder.py "$(</holds)" "$(</then)" >/out 2>&1; touch /ready /done`})
			parent.sh("until [ -e /ready ]; do sleep 0.01; done")
			task := parent.snapshot()
			parent.sh("cd /repo; " + c.change)
			rollout, graft := parent.snapshot(), &api.Graft{Path: "/repo"}
			if c.want == "" {
				sink := y.env.Scratch.NewWriter()
				defer sink.Close()
				if _, err := Graft(t.Context(), level.Top, y.cfg.Chunks, sink, []*api.Graft{graft}, []Source{{Root: task}, {Root: rollout}}); api.KindOf(err) != api.Invalid {
					t.Fatalf("the graft gave %v", err)
				}
				return
			}
			const result = "touch /go; until [ -e /done ]; do sleep 0.01; done; cat /out"
			equal(t, strings.TrimSpace(y.graftOnto(t, task, rollout, graft).sh(result)), c.want)
			equal(t, strings.TrimSpace(y.graftOnto(t, task, rollout, graft).move(y).sh(result)), c.want)
		})
	}
}

// A restart of a server closes its database, which removes the log.
func TestARolloutThatHasClosedAServersDatabaseIsGraded(t *testing.T) {
	if knownbug.Shows(t, "VFI-2", `which a process is using`) {
		return
	}
	y := newYard(t)
	parent := y.create(t, nil)
	parent.sh(`mkdir /repo; cd /repo; python3 -c 'import signal, sqlite3
db = sqlite3.connect("db", isolation_level=None); db.execute("pragma journal_mode=wal"); db.execute("create table t as select 1")
open("/ready", "w"); signal.pause()' &>/dev/null & until [ -e /ready ]; do sleep 0.01; done`)
	const query = `python3 -c 'import sqlite3; db = sqlite3.connect("/repo/db"); print(*db.execute("select * from t")); db.close()'`
	task := parent.snapshot()
	parent.sh("pkill -KILL python3; while pgrep python3; do sleep 0.01; done; " + query)
	equal(t, y.graftOnto(t, task, parent.snapshot(), &api.Graft{Path: "/repo"}).sh(query), "(1,)\n")
}
