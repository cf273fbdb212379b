package sandbox

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
)

// A startLoad is a sandbox to fork: what it needs of this machine's Debian packages, how it is set going, and a question that its programs answer.
type startLoad struct{ name, packages, script, question, answer string }

var startLoads = []startLoad{
	{name: "python", script: `mkfifo /ask /told
python3 -c '
import hashlib, json, os
heap = bytearray(os.urandom(128 << 20)); want = hashlib.sha256(heap[::8 << 20]).digest()
while True:
    open("/ask").read()
    with open("/told", "w") as f: f.write(json.dumps(hashlib.sha256(heap[::8 << 20]).digest() == want))' &>/dev/null &`,
		question: "echo >/ask; cat /told", answer: "true"},
	{name: "browser", packages: "chromium postgresql", script: `cd /tmp; PATH=$(echo /usr/lib/postgresql/*/bin):$PATH
runuser -u nobody -- initdb -N -U root -D db >/dev/null
runuser -u nobody -- postgres -D db -k /tmp -c jit=off &>/dev/null &
echo '<script>document.title = 6 * 7</script>' >page.html
chromium --headless --no-sandbox --disable-gpu --remote-debugging-port=9222 page.html &>/dev/null &
until curl -s localhost:9222/json | grep -q '"42"'; do sleep 0.1; done; sleep 3`,
		question: `/usr/lib/postgresql/*/bin/psql -h /tmp -Atc 'select 1' postgres; curl -s localhost:9222/json | grep -c '"42"'`, answer: "1\n1\n"},
}

// busyTime is how long the processors that this process may use have worked, for anybody.
func busyTime(t testing.TB) (busy time.Duration) {
	var ours unix.CPUSet
	check(t, unix.SchedGetaffinity(0, &ours))
	text, err := os.ReadFile("/proc/stat")
	check(t, err)
	for line := range strings.Lines(string(text)) {
		var cpu, user, nice, system, idle, waiting, hard, soft int
		if n, _ := fmt.Sscanf(strings.Replace(line, "cpu ", "all ", 1), "cpu%d %d %d %d %d %d %d %d", &cpu, &user, &nice, &system, &idle, &waiting, &hard, &soft); n == 8 && ours.IsSet(cpu) {
			busy += time.Duration(user+nice+system+hard+soft) * 10 * time.Millisecond
		}
	}
	return busy
}

// BenchmarkStart times forks on a host that has their data, until they run (ns/op) and until they have answered, and snapshots of a
// fork. cpu-ms is that of the whole machine for each sandbox, its answer and teardown included.
func BenchmarkStart(b *testing.B) {
	spec := &api.Spec{Limits: &api.Limits{MemoryMb: 2048, DiskMb: 4096}}
	for _, load := range startLoads {
		b.Run(load.name, func(b *testing.B) {
			y := newYard(b)
			parent := y.create(b, spec)
			if load.packages != "" {
				pack := exec.Command("../../test/programs/debian.sh", strings.Fields(load.packages)...)
				pack.Stdin = strings.NewReader(parent.sh(`dpkg-query -Wf '${Package}\n'`))
				archive, err := pack.Output()
				check(b, err)
				for at, piece := 0, 8<<20; at < len(archive); at += piece {
					write := &api.WriteFileRequest{Path: fmt.Sprintf("/pack.%011d", at), Data: archive[at:min(at+piece, len(archive))]}
					check(b, parent.Files().WriteFile(b.Context(), write))
				}
				parent.sh("for f in /pack.*; do cat $f; rm $f; done | tar -x -C / --keep-directory-symlink --exclude usr/lib/jvm; ldconfig")
				parent = parent.move(y)
			}
			parent.sh(load.script)
			equal(b, parent.sh(load.question), load.answer)
			b.Log("threads:", parent.sh("ls -d /proc/*/task/* | wc -l"))
			root := parent.snapshot()
			parent.Destroy()
			fork := func(b *testing.B, count int) (started, answered time.Duration) {
				children, began := make([]box, count), time.Now()
				each := func(step func(*box)) time.Duration {
					var all sync.WaitGroup
					for i := range children {
						all.Go(func() { step(&children[i]) })
					}
					all.Wait()
					return time.Since(began)
				}
				started = each(func(c *box) { *c = y.start(b, root, Options{Spec: spec, Child: true}) })
				answered = each(func(c *box) { equal(b, c.sh(load.question), load.answer) })
				each(func(c *box) { c.Destroy() })
				time.Sleep(time.Duration(20+5*count) * time.Millisecond) // for the pools
				return started, answered
			}
			for _, count := range []int{1, 16} {
				b.Run("fork"+strconv.Itoa(count), func(b *testing.B) {
					fork(b, count)
					var started, answered time.Duration
					before := busyTime(b)
					for b.Loop() {
						s, a := fork(b, count)
						started, answered = started+s, answered+a
					}
					b.ReportMetric(float64(started)/float64(b.N), "ns/op")
					b.ReportMetric(answered.Seconds()*1000/float64(b.N), "answered-ms")
					b.ReportMetric((busyTime(b)-before).Seconds()*1000/float64(b.N*count), "cpu-ms")
				})
			}
			b.Run("snapshot", func(b *testing.B) {
				child := y.start(b, root, Options{Spec: spec, Child: true})
				child.snapshot()
				for b.Loop() {
					b.StopTimer()
					equal(b, child.sh(load.question), load.answer)
					b.StartTimer()
					child.snapshot()
				}
			})
		})
	}
}
