// Package random has one sandbox take random steps and stay where it is. Its twin repeats them while it is forked,
// parked and paused, and must get the same results and end in the same state.
//
// The steps are those of testdata/files.py and testdata/descriptors.py. The like test of memory is in internal/sandbox.
package random

import (
	"context"
	"embed"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/test/clustertest"
)

//go:embed testdata/*.py
var agents embed.FS

// -still is off, as the test then checks nothing of ours. Turn it on to rule out the test itself after a failure. Nothing was measured. It
// has no journal entry.
var (
	firstSeed = flag.Uint64("seed", rand.Uint64N(1e9), "the first seed; it decides the steps and the moves")
	long      = flag.Duration("long", 0, "go on with one seed after another for this long")
	rounds    = flag.Int("rounds", 12, "how many rounds of steps and moves a seed has")
	withBugs  = flag.String("with", "", "the ids of open bugs whose steps are not to be left out")
	still     = flag.Bool("still", false, "make no moves, so that any difference is the test's own")
)

// refusals are those of open bugs. A twin that meets one makes no more moves, and must run on unharmed.
var refusals = map[string]string{"behind an error on a Unix socket, that is in flight or has descriptors": "CHK-14"}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestTwinsStayAlike(t *testing.T) {
	cluster := clustertest.Start(t, "--try-every-capture", "--hosts", "2", "--host-memory", "2GiB", "--host-cache", "512MiB").AcceptInterrupted()
	cluster.CollectMeanwhile()
	end := time.Now().Add(*long)
	for _, agent := range []string{"files", "descriptors"} {
		t.Run(agent, func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed; seed == *firstSeed || time.Now().Before(end); seed++ {
				t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
					w := &twins{t: t, Mover: clustertest.Mover{Client: cluster.Client}, random: rand.New(rand.NewPCG(seed, 0))}
					defer w.end()
					w.plain, w.Box = w.start(agent, seed), w.start(agent, seed)
					for range *rounds {
						w.round()
					}
					w.same("at the end", w.state(w.plain), w.state(w.Box))
				})
			}
		})
	}
}

// twins has the sandbox that is left alone, and the one that moves.
type twins struct {
	clustertest.Mover
	t       *testing.T
	random  *rand.Rand
	plain   *client.Sandbox
	kept    []kept
	history []string
	refused bool
}

// kept is a snapshot, and the state that it must give.
type kept struct {
	*client.Snapshot
	state map[string]string
}

type step struct{ Op, Result json.RawMessage }

func (w *twins) start(agent string, seed uint64) *client.Sandbox {
	ctx := w.t.Context()
	box, err := w.Client.Create(ctx, "base", client.Options{Queue: time.Minute})
	check(w.t, err)
	for _, name := range []string{"agent.py", agent + ".py"} {
		text, err := agents.ReadFile("testdata/" + name)
		check(w.t, err)
		check(w.t, box.Write(ctx, "/"+name, text))
	}
	_, err = box.Run(ctx, fmt.Sprintf("setsid python3 -B /%s.py %d '%s' &>/log & until grep -q :2328 /proc/net/tcp || [ -s /log ]; do sleep .02; done", agent, seed, *withBugs))
	check(w.t, err)
	return box
}

func (w *twins) end() {
	if w.t.Failed() {
		w.t.Log("after\n" + strings.Join(w.history, "\n"))
	}
	_, err := w.Client.Destroy(w.t.Context(), client.Batch{Sandboxes: slices.DeleteFunc([]*client.Sandbox{w.plain, w.Box}, func(b *client.Sandbox) bool { return b == nil })})
	check(w.t, api.Uninterrupted(err))
	for _, k := range w.kept {
		check(w.t, k.Delete(w.t.Context()))
	}
}

// ask calls a method of Server in testdata/agent.py.
func ask[Answer any](w *twins, box *client.Sandbox, request ...any) (answer Answer) {
	w.t.Helper()
	line, err := json.Marshal(request)
	check(w.t, err)
	res, err := box.Exec(w.t.Context(), &api.ExecRequest{Stdin: append(line, '\n'), Timeout: durationpb.New(2 * time.Minute),
		Script: "exec 3<>/dev/tcp/127.0.0.1/9000 && head -n1 >&3 && grep . <&3 || sleep 1; cat /log >&2"}, client.Output{})
	check(w.t, err)
	if err := json.Unmarshal(res.Stdout, &answer); err != nil || len(res.Stderr) > 0 {
		w.t.Fatalf("the agent has failed (%v): %s", err, res.Stderr)
	}
	return answer
}

func (w *twins) state(box *client.Sandbox) map[string]string {
	return ask[map[string]string](w, box, "state")
}

func (w *twins) same(when string, want, got map[string]string) {
	w.t.Helper()
	all := maps.Clone(want)
	maps.Copy(all, got)
	for _, key := range slices.Sorted(maps.Keys(all)) {
		if want[key] != got[key] {
			w.t.Errorf("%s, %.200q is %.300q, want %.300q", when, key, got[key], want[key])
		}
	}
	if w.t.Failed() {
		w.t.FailNow()
	}
}

// round takes some steps. The twin moves after them, or in the middle of them.
func (w *twins) round() {
	steps := ask[[]step](w, w.plain, "draw", []int{1, 3, 10, 30, 30}[w.random.IntN(5)])
	var ops []json.RawMessage
	for _, s := range steps {
		ops = append(ops, s.Op)
		w.history = append(w.history, fmt.Sprintf("%.200s = %.200s", s.Op, s.Result))
	}
	meanwhile := w.random.IntN(5) == 0
	ask[any](w, w.Box, "begin", ops, meanwhile)
	for n := w.random.IntN(3); meanwhile && n >= 0; n-- {
		w.move("meanwhile: ", "park", "pause", "fork", "snapshot")
	}
	for i, got := range ask[[]json.RawMessage](w, w.Box, "results") {
		if string(got) != string(steps[i].Result) {
			w.t.Fatalf("%.300s gave %.300s, want %.300s", steps[i].Op, got, steps[i].Result)
		}
	}
	w.move("", "snapshot", "snapshot", "keep", "keep", "fork", "fork", "park", "pause", "pause", "offload", "evict", "old", "none")
	if w.random.IntN(4) == 0 {
		w.same("after a move", w.state(w.plain), w.state(w.Box))
	}
}

func (w *twins) move(when string, among ...string) {
	moves := map[string]func(context.Context) error{"snapshot": w.Snapshot, "fork": w.Fork, "park": w.Park, "pause": w.Pause, "offload": w.Offload,
		"keep": w.keep, "old": w.old, "evict": func(ctx context.Context) error { return w.Client.Evict(ctx, "") }}
	if how := among[w.random.IntN(len(among))]; how != "none" && !*still && !w.refused {
		w.history = append(w.history, "-- "+when+how)
		err := moves[how](w.t.Context())
		for text, bug := range refusals {
			if api.KindOf(err) == api.Uncapturable && strings.Contains(err.Error(), text) && !strings.Contains(*withBugs, bug) {
				w.t.Logf("%s shows: %v", bug, err)
				w.refused, err = true, nil
			}
		}
		check(w.t, err)
	}
}

// keep takes a snapshot. A child of it then spoils all that it can, which neither the parent nor later children may see.
func (w *twins) keep(ctx context.Context) error {
	snapshot, err := w.Box.Snapshot(ctx)
	if err != nil {
		return err
	}
	w.kept = append(w.kept, kept{snapshot, w.state(w.plain)})
	return w.prove(ctx, w.kept[len(w.kept)-1])
}

func (w *twins) old(ctx context.Context) error {
	if len(w.kept) == 0 {
		return nil
	}
	return w.prove(ctx, w.kept[w.random.IntN(len(w.kept))])
}

func (w *twins) prove(ctx context.Context, k kept) error {
	children, err := k.Fork(ctx, 1, client.Options{Queue: time.Minute})
	if err != nil {
		return err
	}
	defer func() { check(w.t, children[0].Destroy(ctx)) }()
	w.same("in a child", k.state, w.state(children[0]))
	ask[any](w, children[0], "spoil")
	return nil
}
