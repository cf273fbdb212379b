package sandbox

import (
	"testing"

	"github.com/forkyard/forkyard/api"
)

// workerPool has four forked workers, which share 24 MiB with their parent. Each runs the lines that ask is given.
const workerPool = `exec python3 -c '
import hashlib, multiprocessing, os, time
shared, own = bytearray(24 << 20), []
for at in range(0, len(shared), 1 << 20): shared[at:at + (1 << 20)] = os.urandom(1 << 20)
def work(pipe):
    while True: exec(pipe.recv()); pipe.send(1)
pipes = []
for _ in range(4):
    ours, theirs = multiprocessing.Pipe()
    if os.fork() == 0: work(theirs)
    theirs.close(); pipes.append(ours)
def ask(line):
    for ours in pipes: ours.send(line); ours.recv()
while True:
    try: exec(open("/in").read()); ask("pass"); answer = "all live"
    except (EOFError, OSError): answer = "killed"
    with open("/out", "w") as out: print(answer, file=out)
'`

// US-7. Forked workers allocate at the same addresses, so those do not tell whose pages are whose.
func testWorkersOwnPagesCount(t *testing.T, y *yard) {
	const grow = `ask("own.append(os.urandom(1 << 20) * 24)")`
	for name, interlude := range interludes {
		t.Run(name, func(t *testing.T) {
			b := y.create(t, &api.Spec{Limits: &api.Limits{MemoryMb: 192}})
			b.sh("mkfifo /in /out")
			b.must(&api.ExecRequest{Target: key("python"), Script: workerPool, Background: true})
			// Four workers with 24 MiB each fit, whether they read their pages, write them or replace them. With 48 MiB they do not.
			for _, step := range []string{grow, `ask("hashlib.sha1(shared); hashlib.sha1(own[0])")`, `ask("own.clear()"); ` + grow, "pass"} {
				b.tell(step)
				equal(t, b.sh("cat /out"), "all live\n")
				b = interlude(b, y)
			}
			b.tell(grow + "; [(ask(\"pass\"), time.sleep(0.1)) for _ in range(200)]")
			equal(t, b.sh("timeout 60 cat /out"), "killed\n")
		})
	}
}

// US-7. Four workers overwrite the heap that they shared with their parent, which makes five copies of it.
func testAParentsHeapCountsBesideItsWorkers(t *testing.T, y *yard) {
	const overwrite = `ask("for at in range(0, len(shared), 4096): shared[at:at + 4096] = os.urandom(4096)")`
	for name, interlude := range interludes {
		t.Run(name, func(t *testing.T) {
			b := y.create(t, &api.Spec{Limits: &api.Limits{MemoryMb: 168}})
			b.sh("mkfifo /in /out")
			b.must(&api.ExecRequest{Target: key("python"), Script: workerPool, Background: true})
			b.tell("pass")
			equal(t, b.sh("cat /out"), "all live\n")
			b = interludes["a pause"](b, y)
			b.tell(overwrite)
			equal(t, b.sh("cat /out"), "all live\n")
			b = interlude(b, y)
			b.tell("pass")
			equal(t, b.sh("cat /out"), "all live\n")
			// With the interpreters, that is about 140 MiB. This much more fits only if a copy is not counted.
			b.tell(`ask("own.append(os.urandom(1 << 20) * 10)"); [(ask("pass"), time.sleep(0.1)) for _ in range(200)]`)
			equal(t, b.sh("timeout 60 cat /out"), "killed\n")
		})
	}
}

// US-7. The parent overwrites its heap and forks more workers, twice, which makes three copies that are each shared.
func testTwoPoolsOfOneParentCount(t *testing.T, y *yard) {
	const grow = `ask("own.append(os.urandom(1 << 20) * 6)")`
	const another = `for at in range(0, len(shared), 4096): shared[at:at + 4096] = os.urandom(4096)
for _ in range(2):
    ours, theirs = multiprocessing.Pipe()
    if os.fork() == 0: work(theirs)
    theirs.close(); pipes.append(ours)`
	for name, interlude := range interludes {
		t.Run(name, func(t *testing.T) {
			b := y.create(t, &api.Spec{Limits: &api.Limits{MemoryMb: 168}})
			b.sh("mkfifo /in /out")
			b.must(&api.ExecRequest{Target: key("python"), Script: workerPool, Background: true})
			// The copies take 72 MiB. With the interpreters, 48 more fit. Another 48 do only if the copies count as one.
			for _, step := range []string{another, another, "", grow} {
				if step == "" {
					b = interlude(b, y)
					continue
				}
				b.tell(step)
				equal(t, b.sh("cat /out"), "all live\n")
			}
			b.tell(grow + `; [(ask("pass"), time.sleep(0.1)) for _ in range(200)]`)
			equal(t, b.sh("timeout 60 cat /out"), "killed\n")
		})
	}
}
