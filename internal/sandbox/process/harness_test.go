package process

import (
	"bufio"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs/lazyfstest"
	"github.com/forkyard/forkyard/internal/sandbox/pager"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/store/snapshot"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"
)

func TestMain(m *testing.M) { lazyfstest.Main(m) }

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

var noOffsets jail.Clocks

func testdata(t testing.TB) string {
	dir, err := filepath.Abs("testdata")
	check(t, err)
	return dir
}

// A world is what the sandboxes of one test share, their disk included.
type world struct {
	testing.TB
	env     *lazyfstest.Env
	pager   *pager.Pager
	factory *jail.Factory
	disk    *jailtest.Disk
	// otherKernel says whether the next move is to pass for one between kernels.
	otherKernel func() bool
	// pagerFailed, if set, hears of what would otherwise fail the test.
	pagerFailed func(error)
}

func newPager(t testing.TB, chunks snapshot.Reader) *pager.Pager {
	p, err := pager.New(pager.Config{Dir: t.TempDir(), Chunks: chunks})
	check(t, err)
	t.Cleanup(func() { check(t, p.Close()) })
	return p
}

func newWorld(t testing.TB) *world {
	env := lazyfstest.Start(t)
	return &world{t, env, newPager(t, env.Chunks), jailtest.Factory(t, func(listener int) { go ServeNotices(listener) }), jailtest.NewDisk(t), func() bool { return rand.N(2) == 0 }, nil}
}

// A box is a sandbox with one command, whose input and output the test holds.
type box struct {
	*world
	*Sandbox
	jail     *jailtest.Jail
	offsets  jail.Clocks
	in, out  *os.File
	unread   string // output that a capture took out of the pipe
	attached []func()
}

func (w *world) empty(offsets jail.Clocks) *box {
	w.Helper()
	b := &box{world: w, offsets: offsets, jail: jailtest.StartOn(w, w.factory, w.disk, jail.Options{Offsets: offsets})}
	var err error
	fail := w.pagerFailed
	if fail == nil {
		fail = func(err error) { w.Error("the pager failed:", err) }
	}
	b.Sandbox, err = Open(b.jail.PID(), w.pager.NewGroup(fail))
	check(w, err)
	w.Cleanup(b.destroy)
	return b
}

func (b *box) destroy() {
	b.jail.Close()
	b.Close()
	b.memory.Close()
	_, _ = b.in.Close(), b.out.Close()
	for _, detach := range slices.Backward(b.attached) {
		detach()
	}
	b.attached = nil
}

// start runs a bash script, with the files of testdata in its directory.
func (w *world) start(script string) *box {
	w.Helper()
	b := w.empty(noOffsets)
	inR, inW, err := os.Pipe()
	check(w, err)
	outR, outW, err := os.Pipe()
	check(w, err)
	b.in, b.out = inW, outR
	id := b.jail.FirstID()
	check(w, errors.Join(inR.Chown(id, id), outW.Chown(id, id)))
	_, err = b.jail.Spawn(w.Context(), jail.Command{
		Argv: []string{"/bin/bash", "-c", script}, Env: jailtest.Env, Dir: testdata(w),
		Files: [3]int{int(inR.Fd()), int(outW.Fd()), int(outW.Fd())},
	})
	check(w, errors.Join(err, inR.Close(), outW.Close()))
	return b
}

// line returns the next line of output, or false if none comes in time.
func (b *box) line(patience time.Duration) (string, bool) {
	b.Helper()
	check(b, b.out.SetReadDeadline(time.Now().Add(patience)))
	for buf := make([]byte, bufio.MaxScanTokenSize); !strings.Contains(b.unread, "\n"); {
		n, err := b.out.Read(buf)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return "", false
		} else if err != nil {
			b.Fatalf("output ended after %q: %v", b.unread, err)
		}
		b.unread += string(buf[:n])
	}
	line, rest, _ := strings.Cut(b.unread, "\n")
	b.unread = rest
	return line, true
}

func (b *box) expect(want string) {
	b.Helper()
	if got, _ := b.line(time.Minute); got != want {
		more, _ := b.line(100 * time.Millisecond)
		b.Fatalf("got %q, want %q; then came:\n%s\n%s", got, want, more, b.unread)
	}
}

func (b *box) ask(question string) string {
	b.Helper()
	_, err := b.in.WriteString(question + "\n")
	check(b, err)
	answer, ok := b.line(time.Minute)
	if !ok {
		b.Fatalf("no answer to %q", question)
	}
	return answer
}

// A shot is a capture, with what the sandbox package would keep beside it.
type shot struct {
	*Image
	clocks    jail.Clocks
	unread    string
	stopped   time.Duration
	nextTimer time.Duration
	stored    int64 // the bytes that it wrote
}

// fromOtherKernel makes the capture look as if it was taken under another vDSO, unless it needs this one.
func (s *shot) fromOtherKernel(t testing.TB) {
	decoded := new(state.State)
	check(t, proto.Unmarshal(s.State, decoded))
	if strings.HasPrefix(s.Needs, "-") && decoded.Vdso != nil {
		decoded.Vdso.Build = "other"
	}
	var err error
	s.State, err = proto.Marshal(decoded)
	check(t, err)
}

func (b *box) streams() map[uint64]*os.File { return map[uint64]*os.File{0: b.in, 1: b.out} }

func (b *box) tryCapture(runsOn bool) (*shot, error) {
	began := time.Now()
	frozen, err := b.Freeze(b.Context())
	if err != nil {
		return nil, err
	}
	defer frozen.Thaw()
	raw, err := b.out.SyscallConn()
	check(b, err)
	check(b, raw.Control(func(fd uintptr) {
		for buf := make([]byte, 4096); ; {
			n, _ := unix.Read(int(fd), buf)
			if n <= 0 {
				return
			}
			b.unread += string(buf[:n])
		}
	}))
	sink := b.env.Scratch.NewWriter()
	defer sink.Close()
	pending, err := frozen.Capture(b.Context(), CaptureOptions{
		Reader: b.env.Chunks, Sink: sink, External: b.streams(), RunsOn: runsOn,
	})
	if err != nil {
		return nil, err
	}
	s := &shot{unread: b.unread, stopped: time.Since(began), nextTimer: pending.NextTimer, clocks: jail.HostClocks().Add(b.offsets)}
	if !runsOn {
		frozen.Kill()
	}
	frozen.Thaw()
	if s.Image, err = pending.Finish(); err == nil {
		b.hold(s)
	}
	s.stored = sink.Bytes()
	return s, err
}

// hold keeps a capture's packs for as long as the sandbox lasts.
func (b *box) hold(s *shot) {
	for _, blob := range s.Memory {
		b.env.Scratch.Retain(blob.Packs())
		b.attached = append(b.attached, func() { b.env.Scratch.Release(blob.Packs()) })
	}
}

func (b *box) capture(runsOn bool) *shot {
	b.Helper()
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(time.Millisecond) {
		s, err := b.tryCapture(runsOn)
		if refusal := (*UncapturableError)(nil); !errors.As(err, &refusal) || !refusal.Transient || time.Now().After(deadline) {
			check(b, err)
			return s
		}
	}
}

// offloadAndEvict offloads the sandbox, and evicts every base.
func (b *box) offloadAndEvict() {
	b.Helper()
	b.offload()
	for freed := uint64(1); freed > 0; {
		freed, _ = b.pager.Evict(1, time.Now())
	}
}

func (b *box) offload() {
	b.Helper()
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(time.Millisecond) {
		err := b.Offload(b.Context())
		if refusal := (*UncapturableError)(nil); !errors.As(err, &refusal) || !refusal.Transient || time.Now().After(deadline) {
			check(b, err)
			return
		}
	}
}

func (b *box) tryRestore(s *shot, occasion Occasion) error {
	b.hold(s)
	ends, err := b.Restore(b.Context(), s.Image, RestoreOptions{Reader: b.env.Chunks, Occasion: occasion})
	b.in, b.out, b.unread = ends[0], ends[1], s.unread
	return err
}

// emptyFor returns a sandbox whose clocks carry on from a capture.
func (w *world) emptyFor(s *shot) *box {
	return w.empty(s.clocks.Sub(jail.HostClocks()))
}

func (w *world) fork(s *shot) *box {
	w.Helper()
	b := w.emptyFor(s)
	check(w, b.tryRestore(s, Forking))
	return b
}

// move captures the sandbox, destroys it, and restores it. Its clocks run on if it is waking, as from a park.
func (b *box) move(occasion Occasion) *box {
	b.Helper()
	s := b.capture(false)
	if b.otherKernel() {
		s.fromOtherKernel(b)
	}
	defer b.destroy()
	b.jail.Close()
	offsets := b.offsets
	if occasion != Waking {
		offsets = s.clocks.Sub(jail.HostClocks())
	}
	next := b.empty(offsets)
	check(b, next.tryRestore(s, occasion))
	return next
}
