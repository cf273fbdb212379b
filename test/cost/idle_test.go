package main

import (
	"flag"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/bench/work"
	"github.com/forkyard/forkyard/test/clustertest"
)

var (
	getDelay = flag.Duration("get", 2*time.Millisecond, "what a GET takes, beside 2.5 ms for each MB")
	putDelay = flag.Duration("put", 6*time.Millisecond, "what a PUT takes, beside 10 ms for each MB")
	requests = flag.Bool("requests", false, "print each request to the store")
)

// BenchmarkIdle makes the table of an idle host in docs/performance.md, on a cluster of its own. FORKYARD_BINARY may name another build.
//
//	taskset -c 0-4 go test ./test/cost -bench Idle -benchtime 100x
func BenchmarkIdle(b *testing.B) {
	store := &slowStore{Bucket: clustertest.NewBucket()}
	server := httptest.NewServer(store)
	b.Cleanup(server.Close)
	c := clustertest.Start(b, "--hosts", "1", "--monitor", "--store", "s3://key:secret@"+server.Listener.Addr().String()+"/bucket?tls=0")
	r := &rig{ctx: b.Context(), yard: c.AcceptInterrupted().Client, task: work.NewJob(work.Weight, *seed).Task(0)}
	defer r.task.Retain()()
	r.prepare()
	store.slow.Store(true)
	idle := idleCPU()
	run := func(name string, part func(*sheet)) {
		b.Run(name, func(b *testing.B) {
			s := &sheet{B: b, rig: r, store: store, idle: idle, times: map[string][]time.Duration{}}
			part(s)
			s.report()
		})
	}
	run("bash", (*sheet).bash)
	run("command", (*sheet).command)
	run("fork1", func(s *sheet) { s.fork(1) })
	run("fork16", func(s *sheet) { s.fork(work.Width) })
	run("resident", func(s *sheet) { s.resume(func(*client.Sandbox) {}) })
	run("parked", func(s *sheet) { s.resume(s.park) })
	run("cold", func(s *sheet) { s.resume(s.pauseAndEvict) })
	run("firstcold", (*sheet).firstCold)
	run("snapshot", (*sheet).snapshot)
	run("batch", (*sheet).batch)
	run("repository", (*sheet).repository)
}

// A slowStore answers as one across a fast network does.
type slowStore struct {
	*clustertest.Bucket
	slow atomic.Bool
	gets atomic.Int64
}

func (s *slowStore) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if !s.slow.Load() {
		s.Bucket.ServeHTTP(w, r)
		return
	}
	began, answer := time.Now(), httptest.NewRecorder()
	s.Bucket.ServeHTTP(answer, r)
	takes := *getDelay + time.Duration(answer.Body.Len())*5/2
	if r.Method == http.MethodPut {
		takes = *putDelay + time.Duration(r.ContentLength)*10
	} else if r.Method == http.MethodGet && strings.Contains(r.URL.Path, "/packs/") {
		s.gets.Add(1)
	}
	if *requests {
		fmt.Println(began.Format("05.0000"), r.Method, path.Base(r.URL.Path), r.Header.Get("Range"), r.ContentLength+int64(answer.Body.Len()))
	}
	for time.Since(began) < takes { // time.Sleep may take a millisecond more
		unix.Nanosleep(new(unix.NsecToTimespec(int64(takes-time.Since(began)))), nil)
	}
	maps.Copy(w.Header(), answer.Header())
	w.WriteHeader(answer.Code)
	answer.Body.WriteTo(w)
}

// A sheet gathers the times of one part.
type sheet struct {
	*testing.B
	*rig
	store *slowStore
	idle  float64 // cores
	times map[string][]time.Duration
}

func (s *sheet) note(name string, took time.Duration) { s.times[name] = append(s.times[name], took) }

func (s *sheet) time(name string, f func()) {
	began := time.Now()
	s.note(name, timed(f))
	if *requests {
		fmt.Println(began.Format("05.0000"), "to", time.Now().Format("05.0000"), name)
	}
}

func (s *sheet) report() {
	s.ReportMetric(0, "ns/op")
	for name, times := range s.times {
		slices.Sort(times)
		for _, p := range []int{50, 99} {
			s.ReportMetric(times[(len(times)*p+99)/100-1].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", name, p))
		}
	}
}

// countCPU reports what each of that many things in a round has cost.
func (s *sheet) countCPU(each int) (end func()) {
	began, before := time.Now(), machineCPU()
	return func() {
		used := (machineCPU() - before).Seconds() - s.idle*time.Since(began).Seconds()
		s.ReportMetric(used*1000/float64(s.N*each), "cpu-ms")
	}
}

// bash is the unit of CPU, and runs outside any sandbox.
func (s *sheet) bash() {
	const each = 20
	var used time.Duration
	for s.Loop() {
		for range each {
			bash := exec.Command("/bin/bash", "-c", ":")
			bash.Env = []string{}
			must(bash.Run())
			used += bash.ProcessState.UserTime() + bash.ProcessState.SystemTime()
		}
	}
	s.ReportMetric(used.Seconds()*1000/float64(s.N*each), "cpu-ms")
}

func (s *sheet) rollout() (*client.Sandbox, *work.Rollout) {
	state := s.task.Rollout(s.Name(), 0)
	boxes := s.forkAndCall(1, func() work.Call { return state.Dirty(256, true) })
	s.Cleanup(func() { s.destroy(boxes) })
	return boxes[0], state
}

func (s *sheet) command() {
	const each = 10
	box, _ := s.rollout()
	defer s.countCPU(each)()
	for s.Loop() {
		for range each {
			s.time("answered", func() { must(s.call(box, work.Call{Script: ":"})) })
		}
	}
}

func (s *sheet) fork(width int) {
	state := s.task.Rollout("forks", 0)
	defer s.countCPU(width)()
	for s.Loop() {
		var boxes []*client.Sandbox
		s.time("answered", func() { boxes = s.forkAndCall(width, state.Answer) })
		s.time("destroy", func() { s.destroy(boxes) })
		time.Sleep(time.Duration(40+10*width) * time.Millisecond)
	}
}

func (s *sheet) resume(putAside func(*client.Sandbox)) {
	box, state := s.rollout()
	var gets int64
	for s.Loop() {
		putAside(box)
		call, before := state.Answer(), s.store.gets.Load()
		s.answerResumed(box, call)
		gets += s.store.gets.Load() - before
	}
	s.ReportMetric(float64(gets)/float64(s.N), "gets")
}

// firstCold resumes each rollout once, as after a preemption. It has run only on a warm host, and so has learnt little of its working set.
func (s *sheet) firstCold() {
	for round := 0; s.Loop(); round++ {
		state := s.task.Rollout(s.Name(), round)
		s.destroy(s.forkAndCall(1, s.task.Rollout("sibling", round).Answer))
		box := s.forkAndCall(1, state.Answer)[0]
		must(s.call(box, state.Dirty(256, true)))
		s.pauseAndEvict(box)
		s.answerResumed(box, state.Answer())
		must(box.Destroy(s.ctx))
	}
}

func (s *sheet) answerResumed(box *client.Sandbox, call work.Call) {
	s.time("answered", func() {
		s.time("resume", func() { must(box.Resume(s.ctx, s.options)) })
		must(s.call(box, call))
	})
}

func (s *sheet) park(box *client.Sandbox) {
	s.time("park", func() { must(box.Park(s.ctx)) })
	time.Sleep(20 * time.Millisecond)
}

func (s *sheet) pauseAndEvict(box *client.Sandbox) {
	s.time("pause", func() { must(box.Pause(s.ctx)) })
	s.evict(box)
}

func (s *sheet) evict(boxes ...*client.Sandbox) {
	time.Sleep(30 * time.Millisecond)
	for _, box := range boxes {
		_, err := client.Call(s.ctx, s.yard, s.yard.Yard.Evict, &api.EvictRequest{Sandbox: box.ID})
		must(err)
	}
	time.Sleep(30 * time.Millisecond)
}

func (s *sheet) snapshot() {
	box, state := s.rollout()
	for s.Loop() {
		must(s.call(box, state.Dirty(256, false)))
		var snap *client.Snapshot
		s.time("acknowledged", func() { snap = value(box.Snapshot(s.ctx)) })
		s.note("stopped", time.Duration(snap.Info.Timing.GetStoppedUs())*time.Microsecond)
		must(snap.Delete(s.ctx))
		time.Sleep(20 * time.Millisecond)
	}
}

// batch counts the GETs for each of 32 light siblings that are resumed cold together, and then answer.
func (s *sheet) batch() {
	const width = 32
	parent := value(s.yard.Create(s.ctx, "base", s.options))
	s.sh(parent, `mkfifo /in /out; python3 -c 'n = 0
while True: n += int(open("/in").read()); open("/out", "w").write(str(n))' &>/dev/null &`, "")
	all := client.Batch{Sandboxes: value(value(parent.Snapshot(s.ctx)).Fork(s.ctx, width, s.options))}
	defer s.destroy(append(slices.Clone(all.Sandboxes), parent))
	round := 0
	answer := func() {
		round++
		for i, box := range all.Sandboxes {
			s.sh(box, fmt.Sprintf("echo %d >/in; cat /out", i), fmt.Sprint(round*i))
		}
	}
	answer()
	var gets int64
	for s.Loop() {
		s.time("pause", func() { value(s.yard.Pause(s.ctx, all)) })
		s.evict(all.Sandboxes...)
		before := s.store.gets.Load()
		s.time("resume", func() { value(s.yard.Resume(s.ctx, all)) })
		answer()
		gets += s.store.gets.Load() - before
	}
	s.ReportMetric(float64(gets)/float64(s.N*width), "gets")
}

// repository times the first `git status` of 4,000 directories in a fork, in a branch one edit later, and after a resume.
func (s *sheet) repository() {
	parent := value(s.yard.Create(s.ctx, "base", s.options))
	s.sh(parent, `mkdir /r; cd /r; git init -q; git config gc.auto 0; mkdir -p p{1..40}/d{1..100}
		for f in p*/d*; do echo "x = $f" >$f/f1.py; echo "y = $f" >$f/f2.py; done; sleep 1.1
		git add -A; git -c user.name=t -c user.email=t@example.org commit -qm task; git status -s`, "")
	task := value(parent.Snapshot(s.ctx))
	must(parent.Destroy(s.ctx))
	fork := func(snap *client.Snapshot) *client.Sandbox { return value(snap.Fork(s.ctx, 1, s.options))[0] }
	const status, edit, edited = "git -C /r status -s", "date +%N >>/r/p1/d1/f1.py", " M p1/d1/f1.py\n"
	first := fork(task)
	s.sh(first, status, "")
	must(first.Destroy(s.ctx))
	for s.Loop() {
		box := fork(task)
		s.time("fork", func() { s.sh(box, status, "") })
		s.sh(box, edit, "")
		branch := fork(value(box.Snapshot(s.ctx)))
		s.time("branch", func() { s.sh(branch, status, edited) })
		s.sh(branch, edit, "")
		must(branch.Pause(s.ctx))
		must(branch.Resume(s.ctx, s.options))
		s.time("resumed", func() { s.sh(branch, status, edited) })
		s.destroy([]*client.Sandbox{box, branch})
	}
}

func (s *sheet) sh(box *client.Sandbox, script, want string) {
	if got := value(box.Exec(s.ctx, &api.ExecRequest{Script: script}, client.Output{})); got.Exit.Code != 0 || string(got.Stdout) != want {
		s.Fatalf("%s: exit code %d, and %q for %q: %s", script, got.Exit.Code, got.Stdout, want, got.Stderr)
	}
}

func value[T any](v T, err error) T {
	must(err)
	return v
}
