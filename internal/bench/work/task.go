package work

import (
	"crypto/sha256"
	_ "embed" // for the guest's programs
	"fmt"
	"sync"
)

var (
	//go:embed guest/server.py
	serverSource []byte
	//go:embed guest/run_tests.py
	testsSource []byte
)

const (
	filesPerDir = 50
	// testRounds brings the tests to about 200 ms of CPU, imports included.
	testRounds = 2_000_000
)

// Job is one seeded run of a profile. It is safe for concurrent use.
type Job struct {
	Profile
	Seed uint64

	mu    sync.Mutex
	tasks map[int]*Task
	sets  map[int]*packageSet
}

// NewJob returns the job that a profile and a seed decide.
func NewJob(p Profile, seed uint64) *Job {
	return &Job{Profile: p, Seed: seed, tasks: map[int]*Task{}, sets: map[int]*packageSet{}}
}

// Task is a repository, a set of packages, a data file and a background process.
type Task struct {
	Number int

	job              *Job
	repo, heap, data salt
	sizes            []int
	packages         *packageSet
	built            shared[contents]
}

// Task returns the nth task. A negative one is for probes, and shares no packages with any other.
func (j *Job) Task(n int) *Task {
	j.mu.Lock()
	defer j.mu.Unlock()
	if t := j.tasks[n]; t != nil {
		return t
	}
	s := salt(j.Seed).of("task", n)
	set := packageSets - n
	if n >= 0 {
		set = zipf(s.rng(), packageSets)
	}
	if j.sets[set] == nil {
		j.sets[set] = newPackageSet(set, salt(j.Seed).of("packages", set), j.Packages)
	}
	t := &Task{Number: n, job: j, repo: s.of("repo", 0), heap: s.of("heap", 0), data: s.of("data", 0), packages: j.sets[set]}
	t.sizes = t.repo.sizes(j.Repo)
	j.tasks[n] = t
	return t
}

// Files with even numbers are text, and the others random. Names sort by number.
func dirName(n int) string  { return fmt.Sprintf("d%02d", n/filesPerDir) }
func fileName(n int) string { return fmt.Sprintf("f%04d.%s", n, [2]string{"txt", "bin"}[n%2]) }
func filePath(n int) string { return "src/" + dirName(n) + "/" + fileName(n) }

// file generates a file as committed. Its lines are numbered, so that a diff can come out only one way.
func (t *Task) file(n int) []byte {
	if n%2 == 1 {
		return t.repo.random(n, t.sizes[n])
	}
	text := t.repo.text(n, t.sizes[n])
	for i := range len(text) / lineSize {
		copy(text[i*lineSize:], fmt.Sprintf("%04d ", i))
	}
	return text
}

// contents is all that a task's rollouts start from. Only grep and grading need it at once.
type contents struct {
	heap, data []byte
	files      [][]byte
	sums       [][sha256.Size]byte
}

func (t *Task) files() [][]byte {
	files := make([][]byte, len(t.sizes))
	for n := range files {
		files[n] = t.file(n)
	}
	return files
}

func (t *Task) contents() *contents {
	return t.built.get(func() *contents {
		c := &contents{heap: t.heap.pages(t.job.Heap), data: t.data.pages(t.job.Data), files: t.files()}
		for _, file := range c.files {
			c.sums = append(c.sums, sha256.Sum256(file))
		}
		return c
	})
}

// Stage is a part of preparing a task: files to write under its directory, and then a call.
type Stage struct {
	Files []File
	Call  Call
}

// Stages prepares the task in an empty sandbox.
func (t *Task) Stages() []Stage { return []Stage{t.Clone(), t.Install(), t.Start(), t.Warm()} }

// Clone is the stage that clones the repository.
func (t *Task) Clone() Stage {
	var s script
	s.run("rm -rf repo; git clone -q origin.bundle repo; rm origin.bundle")
	return Stage{[]File{{"origin.bundle", bundle(t.files())}}, s.call(Setup)}
}

// PackageSet says which packages the task installs. Different sets can be installed side by side.
func (t *Task) PackageSet() int { return t.packages.number }

// Install is the stage that installs the packages.
func (t *Task) Install() Stage {
	var s script
	s.run("pip install -q --no-index --no-cache-dir --break-system-packages wheels/*.whl; rm -r wheels")
	return Stage{*t.packages.wheels(), s.call(Setup)}
}

func serverFiles() []File { return []File{{"server.py", serverSource}, {"phrases", phrases}} }

// Start is the stage that writes the data file and starts the background process.
func (t *Task) Start() Stage {
	var s script
	s.run("python3 server.py serve %d %d ${PORT:-7000} </dev/null >server.log 2>&1 &", t.heap, t.job.Heap/PageSize)
	s.run("until (: <>/dev/tcp/127.0.0.1/${PORT:-7000}) 2>/dev/null; do kill -0 $! || { cat server.log >&2; exit 1; }; sleep 0.05; done")
	return Stage{append(serverFiles(), File{"data.bin", t.data.pages(t.job.Data)}), s.call(Setup)}
}

// Warm is the stage that runs the tests once, and lets git refresh its index.
func (t *Task) Warm() Stage {
	var s script
	r := t.Rollout("warm", 0)
	r.tests(&s)
	r.git(&s)
	return Stage{Call: s.call(Setup)}
}

// Revert is a stage that undoes a rollout's edits, for running the next one in the same directory.
func (t *Task) Revert() Stage {
	var s script
	s.run("git -C repo checkout -q -- .")
	return Stage{Call: s.call(Setup)}
}

// BigFile makes a file of the given size, overwrites one page of it, and checks the result.
func (j *Job) BigFile(size int) (create Stage, write, check Call) {
	old, fresh := salt(j.Seed).of("big", 0), salt(j.Seed).of("big", 1)
	at := fresh.rng().IntN(size / PageSize)
	var c, w, k script
	c.run("python3 server.py print %d %d >big.bin", old, size/PageSize)
	w.writePage("big.bin", at, fresh.appendPage(nil, at))
	digest, page := sha256.New(), []byte(nil)
	for n := range size / PageSize {
		from := old
		if n == at {
			from = fresh
		}
		page = from.appendPage(page[:0], n)
		digest.Write(page)
	}
	k.run("sha256sum <big.bin")
	k.prints("%x  -\n", digest.Sum(nil))
	return Stage{serverFiles(), c.call(Setup)}, w.call(Edit), k.call(Grade)
}

func (s *script) writePage(file string, at int, page []byte) {
	s.run("dd of=%s bs=%d seek=%d count=1 iflag=fullblock conv=notrunc status=none", file, PageSize, at)
	s.stdin = page
}
