package sandbox

import (
	"context"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// leasedInterpreter holds an exec up for 45 s, and with it whoever attaches to that process.
const leasedInterpreter = `cp /bin/true /interpreter; echo '#!/interpreter' >/script; chmod +x /script
python3 -c '
import fcntl, os, signal, time
signal.signal(signal.SIGIO, lambda *_: open("/ready", "w"))
fcntl.fcntl(os.open("/interpreter", os.O_RDONLY), fcntl.F_SETLEASE, fcntl.F_WRLCK)
if not os.fork(): os.execl("/script", "script")
while True: time.sleep(0.1) # a signal just before a sleep is handled only after it
' >/dev/null 2>&1 &
until [ -e /ready ]; do sleep 0.02; done`

var endlessPrograms = map[string]string{
	"ATimerThatStops": `int main() {
	timer_t t; struct sigevent e = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGSTOP};
	struct itimerspec every = {{0, 1}, {1, 0}};
	for (int i = 0; i < 16; i++) { timer_create(CLOCK_MONOTONIC, &e, &t); timer_settime(t, 0, &every, 0); }
	for (;;) pause();
}`,
	"AnExecBesideATracedThread": `static volatile int tid;
static void *idle(void *_) { tid = gettid(); pause(); return 0; }
int main() {
	pthread_t t; int p[2]; char c;
	pthread_create(&t, 0, idle, 0); pipe(p);
	while (!tid) {}
	if (!fork()) { ptrace(PTRACE_SEIZE, tid, 0, 0); write(p[1], "", 1); pause(); }
	read(p[0], &c, 1);
	execl("/bin/true", "true", NULL);
}`,
}

func TestCapturesEnd(t *testing.T) {
	shared := newYard(t)
	for name, program := range endlessPrograms {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := shared.create(t, nil)
			source := "#define _GNU_SOURCE\n"
			for header := range strings.FieldsSeq("pthread signal time unistd sys/ptrace") {
				source += "#include <" + header + ".h>\n"
			}
			b.must(&api.ExecRequest{Stdin: []byte(source + program), Script: `gcc -w -pthread -xc -o /p -
				/p >/dev/null 2>&1 & until grep -q ') [TZ]' /proc/$!/task/*/stat; do sleep 0.02; done`})
			if c, err := b.Snapshot(t.Context()); err == nil { // a timer can be slow enough
				c.Release()
			} else {
				wantKind(t, err, api.Uncapturable)
			}
			equal(t, b.sh("echo runs on"), "runs on\n")
		})
	}

	t.Run("AnOffloadReportsItsProgress", func(t *testing.T) {
		t.Parallel()
		b := shared.create(t, nil)
		b.must(&api.ExecRequest{Background: true, KeepStdin: true, Script: `python3 -c 'import os; heap = os.urandom(16 << 20); open("/ready", "w"); input()'`})
		b.sh("until [ -e /ready ]; do sleep 0.02; done")
		if check(t, b.OffloadNow(t.Context())); b.watchdog.progress.Load() == 0 {
			t.Error("it has not")
		}
	})

	y := shared.another(t, 1<<30, Config{})
	y.silence = 8 * time.Second
	stuck := func(t *testing.T, b box) {
		b.sh("echo kept >/file; " + leasedInterpreter)
		_, err := b.Stop(t.Context())
		_, refusal := b.exec(&api.ExecRequest{Script: "true"})
		if err == nil || refusal == nil || b.watchdog.whenStuck().Err() == nil {
			t.Fatalf("the capture gave %v, and a call %v", err, refusal)
		}
		if !y.outageSince(time.Time{}) { // an overloaded machine may rightly have one
			wantKind(t, err, api.Uncapturable)
			wantKind(t, refusal, api.Uncapturable)
		}
	}
	t.Run("OneThatIsStuckKeepsItsFiles", func(t *testing.T) {
		t.Parallel()
		b := y.create(t, nil)
		_, waited := b.inFlight(&api.ExecRequest{Target: key("k"), Script: "echo began; read", KeepStdin: true})
		if stuck(t, b); !y.outageSince(time.Time{}) {
			wantKind(t, <-waited, api.Uncapturable)
		}
		c, err := b.StopWithoutProcesses(t.Context())
		check(t, err)
		defer c.Release()
		equal(t, y.start(t, c.Root, Options{}).sh("cat /file"), "kept\n")
	})
	t.Run("OneThatComesFreeRunsOn", func(t *testing.T) {
		t.Parallel()
		b := y.create(t, nil)
		b.must(&api.ExecRequest{Target: key("k"), Script: "read", KeepStdin: true, Background: true})
		b.must(&api.ExecRequest{Target: key("doomed"), Script: "sleep 1000", Background: true})
		stuck(t, b)
		b.commands.Kill("doomed")
		for _, pid := range b.current().jail.Cgroup().PIDs() {
			if status, _ := tracee.ReadFields(pid, "status"); status.Get("Name") == "python3" {
				check(t, unix.Kill(pid, unix.SIGKILL))
			}
		}
		eventually(t, "it is free", func() bool { return b.watchdog.whenStuck().Err() == nil })
		check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Data: []byte("\n")}))
		equal(t, b.attach("k").exit.Code, 0)
		equal(t, b.attach("doomed").exit.Code, command.KilledCode)
	})
	t.Run("OneThatWaitsForTheDiskIsNotBlamed", func(t *testing.T) {
		t.Parallel()
		b := y.create(t, nil)
		b.sh("echo new >/file")
		disk := make(chan struct{})
		defer close(disk)
		_, err := watched(t.Context(), b.Sandbox, func(ctx context.Context) (*Capture, error) {
			return b.captures.snapshot(snapshot.WithProgress(ctx, func() { <-disk }))
		}, (*Capture).Release)
		wantKind(t, err, api.Unavailable)
		equal(t, b.Usage().Held, "a capture waits for its host's disk")
	})
	t.Run("OneThatMovesHasNoLimit", func(t *testing.T) {
		t.Parallel()
		b := y.create(t, nil)
		b.sh("head -c 8M /dev/zero | tr '\\0' x >/file")
		// Its bytes are so slow to come that it takes longer than the limit.
		began := time.Now()
		c, err := watched(t.Context(), b.Sandbox, func(ctx context.Context) (*Capture, error) {
			steps := make(chan struct{}, 1)
			return b.captures.snapshot(snapshot.WithProgress(ctx, func() {
				steps <- struct{}{}
				defer func() { <-steps }()
				if snapshot.NoteProgress(ctx); time.Since(began) < y.silence*5/4 {
					time.Sleep(y.silence / 10)
				}
			}))
		}, nil)
		check(t, err)
		if c.Release(); time.Since(began) < y.silence*5/4 {
			t.Error("the capture did not report its progress")
		}
	})
}
