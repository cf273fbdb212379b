package process

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"
	"time"
)

var tortureRounds = flag.Int("torture", 1, "how many times TestRealPrograms runs each program")

// torture captures or moves a sandbox at random moments until it prints a line, and returns the last sandbox.
func (b *box) torture(gap time.Duration) (last *box, line string, moves int) {
	time.Sleep(rand.N(gap / 4))
	b, moves = b.move(rand.N(Waking+1)), 1
	for deadline := time.Now().Add(5 * time.Minute); time.Now().Before(deadline); {
		if line, ok := b.line(rand.N(gap)); ok {
			return b, line, moves
		}
		if way := rand.N(Waking + 2); way <= Waking {
			b, moves = b.move(way), moves+1
		} else {
			b.capture(true)
		}
	}
	b.Fatal("it never finished")
	return nil, "", 0
}

func TestBusyProgramsDoNotNotice(t *testing.T) {
	t.Parallel()
	eachCase(t, "busy.c", func(t *testing.T, b *box) {
		_, line, moves := b.torture(40 * time.Millisecond)
		if t.Log(moves, "moves"); line != "ok" {
			t.Error(line)
		}
	})
}

// Each prints one line, which must be that of an undisturbed run.
var programs = map[string]string{
	"pipelines": `for i in $(seq 40); do seq $i 20000 | sort -r | tee >(wc -l >/dev/null) | gzip | zcat | awk '{s += $1 * NR} END {print s}'; done | sha256sum`,
	"python":    `python3 workers.py`,
	"node":      `node server.js`,
	"java":      `java -XX:+UseG1GC -XX:ActiveProcessorCount=2 -Xmx256m Garbage.java`,
	"pytest":    `cp pool_checks.py $TMPDIR && cd $TMPDIR && python3 -m pytest -q pool_checks.py | sed 's/ in [0-9].*//'`,
	"ipython":   `HOME=$TMPDIR OPENBLAS_NUM_THREADS=2 python3 notebook.py 2>/dev/null`,
	"pip": `cd $TMPDIR && wheel=$(echo /usr/share/python-wheels/pip-*.whl) && python3 $wheel/pip -q install --root-user-action=ignore \
		--no-index --no-compile --target site $wheel && find site -name '*.py' | sort | xargs cat | sha256sum`,
	"npm": `cd $TMPDIR && export HOME=$TMPDIR && mkdir package app && for i in $(seq 200); do seq $i >package/$i.js; done &&
		echo '{"name": "p", "version": "1.0.0", "scripts": {"postinstall": "cat *.js >all"}}' >package/package.json && tar czf p.tgz package &&
		cd app && npm install --offline --silent --no-audit --no-update-notifier ../p.tgz && sha256sum node_modules/p/all`,
	"make": `cp *.[ch] $TMPDIR && cd $TMPDIR && make -s -j3 CFLAGS="-O2 -w" LDLIBS="-pthread -lm" kernel memory busy &&
		cat kernel memory busy | sha256sum`,
	// These packages need no runtime, which takes far longer to compile.
	"go": `cd $TMPDIR && export GOCACHE=$TMPDIR/cache GOMAXPROCS=3 GOTOOLCHAIN=local &&
		$GOROOT/bin/go list -trimpath -export -f '{{.Export}}' unicode unicode/utf16 math container/list cmp | xargs cat | sha256sum`,
}

func TestRealPrograms(t *testing.T) {
	t.Parallel()
	goroot, err := exec.Command("go", "env", "GOROOT").Output()
	check(t, err)
	for name, script := range programs {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t)
			script := fmt.Sprintf(`set -o pipefail; export GOROOT=%s TMPDIR=$(mktemp -d); (%s) 2>&1 | tr '\n' ' '; echo "exit $?"; rm -rf $TMPDIR; read`,
				strings.TrimSpace(string(goroot)), script)
			began := time.Now()
			want, _ := w.start(script).line(5 * time.Minute)
			if !strings.HasSuffix(want, " exit 0") {
				t.Fatalf("undisturbed, it printed %q", want)
			}
			gap, total := max(time.Since(began)/2, 20*time.Millisecond), 0
			if *tortureRounds > 1 {
				gap = 60 * time.Millisecond
			}
			for range *tortureRounds {
				last, got, moves := w.start(script).torture(gap)
				if total += moves; got != want {
					t.Fatalf("after %d moves it printed %q, not %q", moves, got, want)
				}
				last.destroy()
			}
			t.Log(total, "moves")
		})
	}
}
