package sandbox

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
)

// numbers is what `seq -f %099.0f` prints: a hundred bytes for each.
func numbers(n int) string {
	var b strings.Builder
	for i := range n {
		fmt.Fprintf(&b, "%099d\n", i+1)
	}
	return b.String()
}

var execTests = map[string]func(*testing.T, *yard){
	"RepeatedInputDoesNotWaitBehindItself": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.must(&api.ExecRequest{Target: key("k"), Script: "until [ -e /go ]; do sleep 0.1; done; wc -c", KeepStdin: true, Background: true})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		for range 2 {
			check(t, b.commands.Input(ctx, &api.InputRequest{Target: key("input"), Command: "k", Data: make([]byte, 6<<20), Close: true}))
		}
		b.sh("touch /go")
		equal(t, b.attach("k").out(), "6291456\n")
	},
	"ExecReportsOutputAndStatus": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		r, err := b.exec(&api.ExecRequest{Script: "echo out; echo err >/dev/stderr; exit 3"})
		check(t, err)
		equal(t, fmt.Sprint(r.out(), r.stderr.String(), r.exit.Code), "out\nerr\n3")
		r, err = b.exec(&api.ExecRequest{Script: "kill -TERM $$"})
		check(t, err)
		equal(t, fmt.Sprint(r.exit.Code, r.exit.Signal), "143 15")
		equal(t, b.must(&api.ExecRequest{Argv: []string{"echo", "$a b"}}).out(), "$a b\n")
		equal(t, b.sh("seq -f %099.0f 120000"), numbers(120000))
		for _, bad := range []*api.ExecRequest{
			{}, {Argv: []string{"no-such-program"}}, {Script: "true", Workdir: "/nowhere"}, {Script: "true", User: "who"},
			{Script: "echo \x00"}, {Script: strings.Repeat("#", 2<<20)},
		} {
			_, err := b.exec(bad)
			wantKind(t, err, api.Invalid)
		}
	},
	"PathIsSearchedAsByAShell": func(t *testing.T, y *yard) {
		b := y.create(t, &api.Spec{User: "nobody", Env: map[string]string{"PATH": "/root/bin:/etc/passwd:/nowhere:/usr/bin"}})
		equal(t, b.must(&api.ExecRequest{Argv: []string{"echo", "found"}}).out(), "found\n")
	},
	"ExecTakesDefaultsFromSpec": func(t *testing.T, y *yard) {
		b := y.create(t, &api.Spec{User: "nobody", Workdir: "/tmp", Env: map[string]string{"A": "1", "B": "2"}})
		r := b.must(&api.ExecRequest{Script: `echo $(id -un) $PWD $A $B >/dev/stdout; ulimit -n`, Env: map[string]string{"B": "3"}})
		equal(t, r.out(), "nobody /tmp 1 3\n4096\n")
		equal(t, b.must(&api.ExecRequest{Script: "id -u; id -g; pwd", User: "7:tty", Workdir: "../usr"}).out(), "7\n5\n/usr\n")
	},
	"LongScriptsRun": func(t *testing.T, y *yard) {
		text := strings.Repeat("é $x `y` \"z\" \\\n", 50_000)
		equal(t, y.create(t, nil).sh("cat <<'end'\n"+text+"end\necho $#"), text+"0\n")
	},
	"ScriptsRunWithoutBash": func(t *testing.T, y *yard) {
		b := y.create(t, &api.Spec{Workdir: "/not/in/the/image"})
		equal(t, b.sh("echo $0; rm /bin/bash"), "bash\n")
		equal(t, b.sh("echo $0 $PWD"), "sh /not/in/the/image\n")
	},
	"PackagesInstall": func(t *testing.T, y *yard) {
		equal(t, y.create(t, nil).sh(`set -e; cd /tmp; mkdir -p p/DEBIAN p/usr/bin; cp /usr/bin/id p/usr/bin/as-mail
printf 'Package: p\nVersion: 1\nArchitecture: all\nMaintainer: m\nDescription: d\n' >p/DEBIAN/control
printf '#!/bin/sh\nuseradd agent; chown mail /usr/bin/as-mail; chmod u+s /usr/bin/as-mail\n' >p/DEBIAN/postinst; chmod +x p/DEBIAN/postinst
dpkg-deb -Znone -b p >&2; apt-get install -y ./p.deb >&2; su agent -c 'as-mail -un; as-mail -run'`), "mail\nagent\n")
	},
	"ExecFeedsInput": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		equal(t, b.must(&api.ExecRequest{Script: "cat", Stdin: []byte(numbers(30000))}).out(), numbers(30000))
		b.must(&api.ExecRequest{Script: "true", Stdin: bytes.Repeat([]byte("x"), 1<<20)})
		b.must(&api.ExecRequest{Target: key("cat"), Script: "cat", Stdin: []byte("a"), KeepStdin: true, Background: true})
		for range 2 {
			check(t, b.commands.Input(t.Context(), &api.InputRequest{Target: key("b"), Command: "cat", Data: []byte("b")}))
		}
		check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "cat", Data: []byte("c"), Close: true}))
		equal(t, b.attach("cat").out(), "abc")
	},
	"ExecOnTerminal": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.must(&api.ExecRequest{Target: key("tty"), Script: "read x; tty; stty size </dev/tty", Pty: &api.Window{Rows: 5, Cols: 6}, Background: true})
		check(t, b.commands.Resize(t.Context(), &api.ResizeRequest{Command: "tty", Window: &api.Window{Rows: 30, Cols: 100}}))
		check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "tty", Data: []byte("hi\n")}))
		equal(t, b.attach("tty").out(), "hi\r\n/dev/pts/0\r\n30 100\r\n")
	},
	"ClosingATerminalEndsItsInputOnce": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		for id, text := range map[string]string{"whole": "abc\n", "partial": "abc"} {
			b.must(&api.ExecRequest{Target: key(id), Script: "cat >/first; cat >/second", Pty: &api.Window{Rows: 5, Cols: 6}, Background: true})
			check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: id, Data: []byte(text)}))
			check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: id, Close: true}))
			check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: id, Data: []byte("more\n"), Close: true}))
			eventually(t, "cat has read more", func() bool { return strings.Contains(b.sh("cat /first /second 2>/dev/null; true"), "more") })
			equal(t, b.sh("cat /first; echo -; cat /second; rm /first /second"), text+"-\nmore\n")
		}
	},
	"TimeoutKillsTheGroup": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		req := &api.ExecRequest{Target: key("slow"), Script: "sleep 1000 & sleep 1000", Timeout: durationpb.New(200 * time.Millisecond)}
		for range 2 {
			_, err := b.exec(req)
			wantKind(t, err, api.CommandTimeout)
		}
		eventually(t, "no process is left", func() bool { return b.Usage().Threads == 0 })
	},
	"TimeoutOutlastsARefusedWake": func(t *testing.T, y *yard) {
		var wakes atomic.Int32
		b := y.another(t, 1<<30, Config{AdmitWake: func(context.Context, *Sandbox) (func(), error) {
			if wakes.Add(1) == 1 {
				return nil, api.Errorf(api.Refused, "no room")
			}
			return func() {}, nil
		}}).create(t, nil)
		b.must(&api.ExecRequest{Target: key("slow"), Background: true, Argv: []string{"sleep", "1000"}, Timeout: durationpb.New(2 * time.Second)})
		b.parkWhenIdle()
		eventually(t, "the command has been killed", func() bool {
			c, _ := b.commands.Peek("slow")
			return c.Exit != nil
		})
	},
	"SignalAndList": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		b.must(&api.ExecRequest{Target: key("nap"), Argv: []string{"sleep", "1000"}, Background: true, Tag: "tag"})
		list, err := b.commands.ListCommands(t.Context())
		check(t, err)
		equal(t, fmt.Sprint(len(list), list[0].Tag), "1tag")
		check(t, b.commands.Signal(t.Context(), &api.SignalRequest{Command: "nap", Signal: 2}))
		equal(t, b.attach("nap").exit.Signal, 2)
		wantKind(t, b.commands.Signal(t.Context(), &api.SignalRequest{Command: "other", Signal: 2}), api.NotFound)
	},
	"LeftoversNeitherDelayNorBlock": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		equal(t, b.sh("mkfifo /go /done; (read </go; seq -f %099.0f 30000 && echo ok >/done) & echo started"), "started\n")
		equal(t, b.sh("echo >/go; cat /done"), "ok\n")
	},
	"KeyRunsOnce": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		req := &api.ExecRequest{Target: key("k"), Script: "echo x >>/runs; echo hello"}
		var all sync.WaitGroup
		for range 8 {
			all.Go(func() {
				if r, err := b.exec(req); err != nil || r.out() != "hello\n" {
					t.Errorf("got %q, %v", r.out(), err)
				}
			})
		}
		all.Wait()
		equal(t, b.must(&api.ExecRequest{Target: key("k"), Script: req.Script, StdoutOffset: 3}).out(), "lo\n")
		b.makeStale("k")
		for range command.KeptResults + 1 {
			b.sh("true")
		}
		_, err := b.exec(req)
		wantKind(t, err, api.Interrupted)
		equal(t, b.sh("cat /runs"), "x\n")
	},
	"CutCallerMissesNothing": func(t *testing.T, y *yard) {
		b := y.create(t, nil)
		r, cut := &result{}, errors.New("cut")
		for {
			// The last event before each cut is sent but never arrives.
			events, req := 0, &api.ExecRequest{Target: key("k"), Script: "seq -f %099.0f 120000", StdoutOffset: uint64(len(r.out()))}
			err := b.commands.Exec(context.Background(), req, func(e *api.ExecEvent) error {
				if events++; events == 9 {
					return cut
				} else if events == 8 && e.GetExit() == nil {
					return nil
				}
				if events < 8 {
					return r.take(e)
				}
				return cut
			})
			if err == nil {
				break
			}
			time.Sleep(10 * time.Millisecond)
		}
		equal(t, r.out(), numbers(120000))
	},
}

// Scripts that raise these under set -e work in a container.
func TestSoftLimitsCanBeRaised(t *testing.T) {
	b := newYard(t).create(t, nil)
	b.sh(fmt.Sprint("ulimit -n ", min(65536, jail.MaxOpenFiles())))
	equal(t, b.sh(`cd /tmp; sh -c 'kill -SEGV $$' 2>/dev/null; ls`), "")
	pattern, err := os.ReadFile("/proc/sys/kernel/core_pattern")
	check(t, err)
	var own unix.Rlimit
	check(t, unix.Getrlimit(unix.RLIMIT_CORE, &own))
	if pattern[0] == '|' || pattern[0] == '@' || own.Max != unix.RLIM_INFINITY {
		equal(t, b.sh("ulimit -c unlimited 2>/dev/null || echo denied"), "denied\n")
		return
	}
	b.sh("ulimit -c unlimited")
	if !bytes.Contains(pattern, []byte("/")) {
		equal(t, b.sh(`cd /tmp; ulimit -c unlimited; sh -c 'kill -SEGV $$' 2>/dev/null; head -c 4 * | tail -c 3`), "ELF")
	}
}
