package sandbox

import (
	"testing"

	"github.com/forkyard/forkyard/api"
)

// The workers fit their limit and their host. A copy for each does not fit the host.
func TestWorkersWhoseMemoryHasMovedAreRestoredOnASmallHost(t *testing.T) {
	y := newYard(t).another(t, 300<<20, Config{})
	b := y.startObeying(t, 128)
	b.have(`import mmap, signal; f = open("/data", "w+"); f.truncate(1 << 30); heap = mmap.mmap(f.fileno(), 64 << 20, mmap.MAP_PRIVATE)`)
	b.have("others = []; [heap.write(os.urandom(1 << 20)) for _ in range(64)]")
	b.have("[(os.fork() or signal.pause(), others.append(mmap.mmap(-1, 400 << 20)), heap.resize(len(heap) + (80 << 20))) for _ in range(10)]")
	equal(t, b.move(y).sh(countLiving), "11\n")
}

func TestTheLimitFallsWhenARestoresCopiesAreGone(t *testing.T) {
	y := newYard(t)
	b := y.startObeying(t, 128)
	b.have("import mmap, signal; others = []; heap = mmap.mmap(-1, 48 << 20, mmap.MAP_PRIVATE); [heap.write(os.urandom(1 << 20)) for _ in range(48)]")
	b.have("workers = [(os.fork() or signal.pause(), others.append(mmap.mmap(-1, 49 << 20)), heap.resize(len(heap) + (1 << 20)))[0] for _ in range(5)]")
	b = b.move(y)
	b.have("[(os.kill(worker, 9), os.waitpid(worker, 0)) for worker in workers]; more = os.urandom(40 << 20)")
	b.tell("most = os.urandom(80 << 20); time.sleep(20); os._exit(0)")
	wantKind(t, b.commands.Attach(t.Context(), &api.AttachRequest{Command: "python"}, (&result{}).take), api.OutOfMemory)
}

func TestTheLimitIsKeptUnderADebugger(t *testing.T) {
	y := newYard(t)
	b := y.startObeying(t, 128)
	b.have("import ctypes, subprocess; heap = bytearray(os.urandom(1 << 20)) * 90")
	b = b.move(y)
	b.have(`subprocess.Popen(["sleep", "999"], preexec_fn=lambda: ctypes.CDLL(None).ptrace(0, 0, 0, 0))`)
	// Pages that it writes, or that a worker shares, still count once.
	b.have("heap[::4096] = bytes(90 << 8); worker = os.fork() or (hashlib.sha1(heap), time.sleep(1), os._exit(0)); assert not os.waitpid(worker, 0)[1]; time.sleep(1)")
	equal(t, b.current().limiter.OwnKills(), 0)

	b = y.startObeying(t, 128)
	b.have("import ctypes, subprocess; heap = os.urandom(90 << 20)")
	b = b.move(y)
	b.have(`subprocess.Popen(["sleep", "999"], preexec_fn=lambda: ctypes.CDLL(None).ptrace(0, 0, 0, 0))`)
	b.tell("more = os.urandom(90 << 20); time.sleep(20); os._exit(0)")
	wantKind(t, b.commands.Attach(t.Context(), &api.AttachRequest{Command: "python"}, (&result{}).take), api.OutOfMemory)
}

func TestZombiesEarnNoMemory(t *testing.T) {
	y := newYard(t)
	b := y.startObeying(t, 128)
	b.have(`zombies = [os.posix_spawn("/bin/true", ["true"], {}) for _ in range(600)]; heap = os.urandom(90 << 20)`)
	b = b.move(y)
	b.tell("more = os.urandom(60 << 20); time.sleep(20); os._exit(0)")
	wantKind(t, b.commands.Attach(t.Context(), &api.AttachRequest{Command: "python"}, (&result{}).take), api.OutOfMemory)
}
