package sandbox

import (
	"cmp"
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/cpuclass"
	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/sandbox/disk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A Bequeath has a descriptor and a note outlive a crash of this process, until revoke. It does not keep fd itself.
// A sandbox leaves its upper layer, and perhaps its keys, which have no note.
type Bequeath func(fd int, note []byte) (revoke func(), err error)

// remains is the note that goes with a sandbox's upper layer.
type remains struct {
	Manifest pack.Ref
	Limit    int64
	Disk     disk.Remains
	// LeftImageUnixNs is as in State. That of the manifest is an ancestor's, or none, if the sandbox began as an image.
	LeftImageUnixNs int64
	// ID and Child are as in Options.
	ID    string
	Child bool
}

// A will leaves a sandbox's files to the next daemon. Whoever launches or frees the sandbox may use it.
type will struct {
	bequeath Bequeath
	manifest pack.Ref
	revoke   func()
	child    bool
	keys     *leftKeys
}

func newWill(root snapshot.Root, opts Options) will {
	if opts.trial || slices.ContainsFunc(root.Packs, pack.ID.IsScratch) { // which a crash would not leave
		return will{}
	}
	return will{bequeath: opts.Bequeath, manifest: root.Manifest, child: opts.Child, keys: &leftKeys{bequeath: opts.Bequeath}}
}

func (w *will) withdraw() {
	if w.revoke != nil {
		w.revoke()
		w.revoke = nil
	}
}

// bequeath is for a sandbox that has been launched. Its will then stands, also while it wakes.
func (ds *Disks) bequeath() {
	s := ds.sandbox
	if ds.will.bequeath == nil || ds.will.revoke != nil {
		return
	}
	fd, layer, err := ds.main.Remains()
	if err == nil {
		defer unix.Close(fd)
		note, _ := json.Marshal(remains{ds.will.manifest, diskBytes(s.limits), layer, s.firstLeftImage(), s.id, ds.will.child}) // it has only numbers and text
		ds.will.revoke, err = ds.will.bequeath(fd, note)
	}
	if err != nil {
		slog.Warn("a crash would leave nothing of a sandbox's files", "sandbox", s.id, "error", err)
	}
}

// CaptureRemains makes a snapshot with no processes of what a sandbox of an earlier daemon has bequeathed. keys may be nil.
func (rt *Runtime) CaptureRemains(ctx context.Context, layer, keys *os.File, note []byte) (*Capture, error) {
	var r remains
	if err := json.Unmarshal(note, &r); err != nil {
		return nil, err
	}
	began, done, err := rt.open(ctx, snapshot.Root{Manifest: r.Manifest})
	defer done()
	if err != nil {
		return nil, err
	}
	was, err := decodeState(began.State)
	if err != nil {
		return nil, err
	}
	commands := &command.CommandTable{Owner: r.ID, AgedAtNs: was.MonotonicNs}
	if commands.Keys, err = readLeftKeys(keys); err != nil {
		return nil, err
	}
	if !r.Child || was.Commands.GetOwner() == r.ID {
		commands.Keys = slices.Concat(was.Commands.GetKeys(), commands.Keys)
	} else {
		commands.Keys = slices.Concat(was.Commands.KeysFor(r.ID), commands.Keys)
	}
	if wasLeftMarked(keys, len(was.Commands.GetMarks()) > 0) {
		commands.Marks = []*command.Mark{{SinceNs: was.MonotonicNs, Reason: "it met a fault before its host's crash"}}
	}
	sink := rt.cfg.Scratch.NewWriter()
	defer sink.Close() // a failed write has failed its Add too
	ctx, account := rt.budget.Open(ctx)
	tree, used, err := rt.disks.CaptureRemains(ctx, int(layer.Fd()), r.Disk, began.Files, sink, rt.cfg.AdmitCapture)
	if short := account.Close(); err != nil {
		return nil, cmp.Or(short, err)
	}
	left := readLeftContainers(keys, was)
	if err := left.findMounts(ctx, rt.cfg.Chunks, began.Files, tree); err != nil {
		return nil, err
	}
	commands.EndedContainers = left.Exited
	level := rt.levelFor(was)
	state, err := proto.MarshalOptions{Deterministic: true}.Marshal(&State{
		Version: uint32(level), MonotonicNs: was.MonotonicNs, BoottimeNs: was.BoottimeNs, LeftImageUnixNs: r.LeftImageUnixNs, Commands: commands, Containers: left.Containers,
		Disk: was.Disk.under(r.Limit, began.Files).after(used, tree), Warnings: []string{"it has its files as they were at its host's crash, and no processes"},
	})
	if err != nil {
		return nil, err
	}
	root, err := snapshot.Write(ctx, sink, &snapshot.Manifest{Files: tree, State: state})
	if err != nil {
		return nil, err
	}
	rt.cfg.Scratch.Retain(root.Packs)
	return &Capture{Root: root, Needs: cpuclass.WithLevel("", level), release: sync.OnceFunc(func() { rt.cfg.Scratch.Release(root.Packs) })}, nil
}
