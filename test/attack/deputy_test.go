package attack

import (
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/test/clustertest"
)

// The daemon runs calls in a sandbox's processes, and init starts its commands. These try to misuse or hang both.
var deputies = map[string]attack{
	"RseqCannotHijackACapture": func(t *testing.T, c *clustertest.Cluster) {
		box := create(t, c, nil, "rseq.c")
		sh(t, box, "gcc -O1 -no-pie -o /rseq /rseq.c")
		launch(t, box, "GLIBC_TUNABLES=glibc.pthread.rseq=0 /rseq")
		for range 3 {
			must(box.Snapshot(soon(t)))(t)
		}
		check(t, box.Pause(soon(t)))
		wantOutput(t, box, "sleep 0.2; cat /log; pgrep -c rseq", "1")
	},
	"RewrittenCodeCannotHangTheCure": func(t *testing.T, c *clustertest.Cluster) {
		box := create(t, c, nil, "cure.c")
		sh(t, box, "gcc -O1 -pthread -o /cure /cure.c")
		launch(t, box, "/cure rewrite")
		check(t, box.Pause(soon(t)))
		sh(t, box, "touch /go; sleep 1")
		check(t, pauseBeside(t, c, box))
	},
	"VastMappingCannotHangTheCure": func(t *testing.T, c *clustertest.Cluster) {
		box := create(t, c, nil, "cure.c")
		sh(t, box, "gcc -O1 -pthread -o /cure /cure.c")
		launch(t, box, "/cure vast")
		check(t, box.Pause(soon(t)))
		sh(t, box, "touch /go; until [ -e /done ]; do sleep 0.1; done")
		check(t, pauseBeside(t, c, box))
	},
	"StoppingANewCommandCannotHangInit": func(t *testing.T, c *clustertest.Cluster) {
		box := create(t, c, nil)
		const stopper = "import os, time\nwhile not os.path.exists('/go'): time.sleep(0.01)\nos.mkdir('/going')\n" +
			"while True:\n try: os.kill(-1, 19)\n except OSError: pass"
		must(box.Exec(soon(t), &api.ExecRequest{Argv: []string{"python3", "-c", stopper}, Background: true}, quiet))(t)
		check(t, box.Write(soon(t), "/go", nil))
		eventually(t, func() bool { _, err := box.Stat(soon(t), "/going"); return err == nil })
		for range 3 {
			must(box.Exec(soon(t), &api.ExecRequest{Argv: []string{"true"}, Background: true}, quiet))(t)
		}
		check(t, pauseBeside(t, c, box))
	},
	"InitKeepsItsLimits": func(t *testing.T, c *clustertest.Cluster) {
		box := create(t, c, nil)
		sh(t, box, "! prlimit --pid 1 --nofile=0:0 --cpu=0:0")
		wantOutput(t, box, "echo alive", "alive")
	},
	"NameThatIsNotUTF8SpoilsNoBatch": func(t *testing.T, c *clustertest.Cluster) {
		box := create(t, c, nil, "greed.py")
		launch(t, box, "python3 /greed.py traced")
		wantKind(t, pauseBeside(t, c, box), api.Uncapturable)
	},
	"StopIsNoExit": func(t *testing.T, c *clustertest.Cluster) {
		// Init becomes the tracer of a command that asks for one, and then hears of its stops.
		const script = `exec python3 -c 'import ctypes, os; ctypes.CDLL(None).ptrace(0, 0, 0, 0); os.kill(os.getpid(), 28); os._exit(7)'`
		res, err := create(t, c, nil).Exec(soon(t), &api.ExecRequest{Script: script, Timeout: seconds(3)}, quiet)
		if api.KindOf(err) != api.CommandTimeout && (err != nil || res.Exit.Code != 7) {
			t.Errorf("got %v, %v", res, err)
		}
	},
}

// State that costs a sandbox little may cost the daemon much. It is refused by name.
var greed = map[string]attack{
	"SharedPipePages": refused("pipes"),
	"LongMappedPaths": refused("mappings"),
	"VastSegments":    refused("segments"),
	"ManyHardLinks": func(t *testing.T, c *clustertest.Cluster) {
		box := create(t, c, nil, "greed.py")
		launch(t, box, "python3 /greed.py links")
		_, err := box.ListDir(soon(t), "/links")
		wantKind(t, err, api.LimitExceeded)
		wantKind(t, pauseBeside(t, c, box), api.Uncapturable)
	},
}

func refused(state string) attack {
	return func(t *testing.T, c *clustertest.Cluster) {
		box := create(t, c, nil, "greed.py")
		launch(t, box, "python3 /greed.py "+state)
		wantKind(t, pauseBeside(t, c, box), api.Uncapturable)
		wantOutput(t, box, "echo alive", "alive")
	}
}
