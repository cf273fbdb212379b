package process

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"math/bits"
	"slices"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/sandbox/process/fds"
	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Two images have the same shape if a restore asks the same of the kernel for both, but for the bytes that it copies. The shape is
// the whole saved state, less the few things that this file takes out by name. So a new field can cost trials, and can hide nothing.
// What a restore works out by itself is not compared but done, for each image. Where it would decide by what pages hold, the image
// has no shape. See journal/shapes.md.

// FarFromLimit is the part of a limit that a restore may need and still have a shape. Nearer to it, exact sizes matter.
const FarFromLimit = 8

// Limits are those of a sandbox.
type Limits struct{ Threads, OpenFiles int }

// WriteShape adds an image's shape to sum, and returns the files that its restore opens in each container. It fails if the image must be tried itself.
func WriteShape(ctx context.Context, sum hash.Hash, image *Image, limits Limits, occasion Occasion, reader snapshot.Reader) (opened []map[string]fds.Use, err error) {
	if len(image.State) == 0 {
		return nil, nil
	}
	plan, err := newPlan(image, occasion)
	if err != nil {
		return nil, err
	}
	if plan.comesNear(limits) {
		return nil, errors.New("its restore comes near a limit")
	}
	for _, one := range plan.containers {
		own, err := writeShape(ctx, one, sum, image, reader)
		if err != nil {
			return nil, err
		}
		opened = append(opened, own)
	}
	return opened, nil
}

func (p *plan) comesNear(limits Limits) bool {
	var threads, files, areas int
	for process, l := range p.processes {
		threads, areas = threads+len(process.Threads), max(areas, len(l.areas))
	}
	for _, one := range p.containers {
		files = max(files, len(one.state.Files.GetFiles()))
	}
	return threads > limits.Threads/FarFromLimit || files > limits.OpenFiles/FarFromLimit || areas > mostMappings()/FarFromLimit
}

// writeShape is for one container, and leaves the plan of no other use.
func writeShape(ctx context.Context, plan *plan, sum hash.Hash, image *Image, reader snapshot.Reader) (map[string]fds.Use, error) {
	saved := plan.state
	if err := checkStubs(ctx, saved, image.Memory, reader); err != nil {
		return nil, err
	}
	if saved.Vdso.GetBuild() != hostVDSO().Build && saved.Vdso != nil {
		return nil, errors.New("its vDSO is another kernel's")
	}
	opened, err := saved.Files.Reduce(int(saved.FileBlobs))
	if err != nil {
		return nil, err
	}
	r := &restorer{ctx: ctx, options: RestoreOptions{Reader: reader}, state: saved, blobs: image.Memory}
	if shareable, _ := r.candidates(copyShortSegments(plan.layouts, plan.noteSegments(opened))); shareable != nil {
		return nil, errors.New("what its processes come to share depends on their pages")
	}
	for _, blob := range image.Memory[:saved.FileBlobs] {
		fmt.Fprintln(sum, blob.Hash())
	}
	for _, p := range saved.Processes {
		if !p.Zombie {
			if err := r.reduceMemory(p.Memory, plan.layouts[p.Pid]); err != nil {
				return nil, err
			}
		}
		reduceProcess(p)
	}
	// The calls that were found in files are only remembered, and decode has checked them.
	saved.Searched = nil
	saved.LastPid, saved.CountedBytes = fds.Magnitude(saved.LastPid), fds.Magnitude(saved.CountedBytes)
	encoded, err := proto.MarshalOptions{Deterministic: true}.Marshal(saved)
	fmt.Fprintln(sum, len(encoded))
	sum.Write(encoded)
	return opened, err
}

// noteSegments stands in for restorer.segmentEnds. It takes a file that is not written to be long enough, and has opened say so.
func (p *plan) noteSegments(opened map[string]fds.Use) (ends map[uint32]uint64) {
	ends, files := map[uint32]uint64{}, p.state.Files.GetFiles()
	for _, l := range p.layouts {
		for _, a := range l.areas {
			if a.File == 0 || int(a.File) > len(files) || !a.isPaged() {
				continue
			}
			path := string(files[a.File-1].GetPath().GetName())
			if use, ok := opened[path]; ok && !use.Writes {
				opened[path] = use.And(fds.Use{PagedTo: a.Offset + a.End - a.Start})
				ends[a.File] = opened[path].PagedTo
			}
		}
	}
	return ends
}

// reduceMemory replaces each area's sets of pages with what decides the calls for it.
func (r *restorer) reduceMemory(memory *state.Memory, l *layout) error {
	if _, err := r.readDeltas(memory, l.patched); err != nil {
		return err
	}
	for _, a := range l.areas {
		held := a.base.union(a.own).union(a.private).union(a.copied)
		if held != nil && held[len(held)-1].End > uint64(r.blobs[memory.Own-1].Size()) ||
			a.base != nil && a.base[len(a.base)-1].End > uint64(r.blobs[memory.Base-1].Size()) {
			return errors.New("it has pages beyond its blob")
		}
		// A page of a file can be written only up to the file's end.
		var end uint64
		if a.File != 0 && held != nil {
			end = held[len(held)-1].End
		}
		a.Inherited, a.Changed, a.Patched, a.Versions = nil, nil, nil, nil
		for _, kind := range []pages{a.base, a.own, a.copied} {
			a.Changed = append(a.Changed, uint64(min(len(kind), 1)))
		}
		a.Changed = append(a.Changed, end)
	}
	memory.Own, memory.Base, memory.Deltas = 0, 0, 0 // decode has checked these numbers
	return nil
}

func reduceProcess(p *state.Process) {
	for i, used := range p.CpuNs {
		p.CpuNs[i] = cpuClass(used)
	}
	for _, timer := range p.Timers {
		timer.DeadlineNs = fds.Magnitude(timer.DeadlineNs)
	}
	for _, t := range p.Threads {
		t.CpuNs, t.DeadlineNs = cpuClass(t.CpuNs), fds.Magnitude(t.DeadlineNs)
		reduceRegisters(t)
		reduceVectors(t.Vectors)
	}
}

// cpuClass keeps whole seconds, in which a limit on CPU time is set, by their magnitude.
func cpuClass(ns int64) int64 { return int64(bits.Len64(uint64(ns) / 1e9)) }

// reduceRegisters clears those that neither the kernel nor a restore looks at. A restore repeats a call with its arguments
// only if it has a timeout or is a futex.
func reduceRegisters(t *state.Thread) {
	var regs unix.PtraceRegs
	if _, err := binary.Decode(t.Registers, le, &regs); err != nil {
		return
	}
	regs.R15, regs.R14, regs.R13, regs.R12, regs.Rbp, regs.Rbx = 0, 0, 0, 0, 0, 0
	in := callIn(&regs)
	if _, timed := in.relative(); !timed && int64(regs.Orig_rax) >= 0 && !slices.Contains([]int{unix.SYS_FUTEX, unix.SYS_CONNECT, unix.SYS_RESTART_SYSCALL}, in.nr) {
		regs.Rsi, regs.Rdx, regs.R10, regs.R8, regs.R9 = 0, 0, 0, 0, 0
	}
	_, _ = binary.Encode(t.Registers, le, &regs) // it came from there
}

// reduceVectors clears the registers that hold numbers. It keeps those that control the processor, and which are in use.
func reduceVectors(v *state.Vectors) {
	const firstNumber, lastNumber = 32, 416 // st0 to xmm15
	if len(v.GetLegacy()) == legacySize {
		clear(v.Legacy[firstNumber:lastNumber])
	}
	const ymm, opmask, zmmHigh, zmm16, tiles = 2, 5, 6, 7, 18
	for _, component := range []uint32{ymm, opmask, zmmHigh, zmm16, tiles} {
		clear(v.GetComponents()[component])
	}
}
