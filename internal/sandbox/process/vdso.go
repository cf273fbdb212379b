package process

import (
	"bytes"
	"crypto/sha256"
	"debug/elf"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
	"golang.org/x/sys/unix"
)

// Programs keep the addresses of the vDSO's functions. Under the same kernel build we move the vDSO back to where
// it was. Under another, the old one comes back as plain memory, a proxy, whose functions jump through a page of
// thunks just below it to the real one. Later moves only rewrite the thunks.

const vdsoName = "[vdso]"

// proxied lists the functions that read the kernel's data, in the order of their thunks. Only ever append.
var proxied = []struct {
	name string
	nr   uint32 // the system call that does the same
}{
	{"clock_gettime", unix.SYS_CLOCK_GETTIME}, {"clock_getres", unix.SYS_CLOCK_GETRES}, {"gettimeofday", unix.SYS_GETTIMEOFDAY},
	{"time", unix.SYS_TIME}, {"getcpu", unix.SYS_GETCPU}, {"getrandom", unix.SYS_GETRANDOM},
}

const (
	thunkMagic = "forkyard vDSO thunks"
	thunkSize  = 32
)

func isKernelArea(m *tracee.Mapping) bool {
	return m.Inode == 0 && slices.Contains([]string{vdsoName, "[vvar]", "[vvar_vclock]"}, m.Path)
}

// hostVDSO describes this kernel's. Its code is no part of the build's identity, as the kernel patches that for
// the processor.
var hostVDSO = sync.OnceValue(func() *state.VDSO {
	v := &state.VDSO{Functions: map[string]uint32{}}
	maps, _ := tracee.ReadMaps(os.Getpid())
	sum := sha256.New()
	for _, m := range maps {
		if !isKernelArea(&m) {
			continue
		}
		_, _ = fmt.Fprintln(sum, m.Path, m.Size())
		image := make([]byte, m.Size())
		if m.Path != vdsoName || tracee.ReadMemory(os.Getpid(), m.Start, image) != nil {
			continue
		}
		file, err := elf.NewFile(bytes.NewReader(image))
		if err != nil {
			continue
		}
		for _, section := range file.Sections {
			if section.Type == elf.SHT_DYNSYM || section.Type == elf.SHT_NOTE {
				data, _ := section.Data()
				sum.Write(data)
			}
		}
		symbols, _ := file.DynamicSymbols()
		for _, symbol := range symbols {
			if name, ok := strings.CutPrefix(symbol.Name, "__vdso_"); ok {
				v.Functions[name] = uint32(symbol.Value)
			}
		}
	}
	v.Build = fmt.Sprintf("%x", sum.Sum(nil)[:6])
	return v
})

// clockSite is that of this kernel's vDSO, if it has one.
var clockSite = sync.OnceValue(func() *stubs.ClockSite {
	maps, _ := tracee.ReadMaps(os.Getpid())
	for _, m := range maps {
		if m.Path != vdsoName {
			continue
		}
		if image := make([]byte, m.Size()); tracee.ReadMemory(os.Getpid(), m.Start, image) == nil {
			return stubs.FindClockSite(image)
		}
	}
	return nil
})

// parkedKernelAreas returns places for them just below the scratch, where no process has anything.
func (r *restorer) parkedKernelAreas(scratch uint64) (parked map[string]span, low uint64) {
	parked, low = map[string]span{}, scratch
	for _, m := range slices.Backward(r.initKernel) { // they lie end to end
		low -= m.Size()
		parked[m.Path] = span{Start: low, End: low + m.Size()}
	}
	return parked, low
}

// clearAddressSpace appends the calls that park the kernel's areas, and unmap all else of init but the scratch and the templates.
func (r *restorer) clearAddressSpace(b *tracee.Batch, scratch uint64, parked map[string]span, low uint64) {
	for _, m := range slices.Backward(r.initKernel) {
		moveArea(b, m.Range, parked[m.Path].Start)
	}
	for _, run := range (pages{{End: low}, {Start: scratch + tracee.MaxScratch, End: tracee.UserTop}}).minus(pages{}.add(r.templates)) {
		b.Call(unix.SYS_MUNMAP, run.Start, run.Size())
	}
}

func moveArea(b *tracee.Batch, from span, to uint64) {
	b.Call(unix.SYS_MREMAP, from.Start, from.Size(), from.Size(), unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, to).Label("moving the vDSO")
}

// loadVDSO follows clearAddressSpace and the loading of all other memory.
func (r *restorer) loadVDSO(p *state.Process, t *task, parked map[string]span, low uint64) error {
	memory := p.Memory
	i := slices.IndexFunc(memory.Areas, func(area *state.Area) bool { return area.Kernel == vdsoName })
	if r.state.Vdso.GetBuild() != hostVDSO().Build && i >= 0 {
		r.vdsos[p.Pid] = parked[vdsoName].Start
		return r.proxyVDSO(memory, i, t, parked[vdsoName].Start)
	}
	for _, area := range memory.Areas {
		if from := parked[area.Kernel]; from.Size() == area.End-area.Start {
			moveArea(t.batch, from, area.Start)
		} else if area.Kernel != "" && i >= 0 {
			return corrupt("%.20s has %d bytes", area.Kernel, area.End-area.Start)
		}
	}
	if i >= 0 {
		r.vdsos[p.Pid] = memory.Areas[i].Start
	}
	if low < t.scratch.Addr {
		t.batch.Call(unix.SYS_MUNMAP, low, t.scratch.Addr-low)
	}
	return nil
}

// proxyVDSO makes the program's calls to the vDSO that was memory.Areas[i] reach the one that is now at target.
func (r *restorer) proxyVDSO(memory *state.Memory, i int, t *task, target uint64) error {
	old, own := memory.Areas[i], r.blobs[memory.Own-1]
	const toldVDSO = 33 // AT_SYSINFO_EHDR
	at, image := valueOf(memory.Auxv, toldVDSO)-pageSize, thunks(target)
	magic := make([]byte, len(thunkMagic))
	if at < tracee.UserTop-pageSize && at+pageSize != old.Start {
		if _, err := own.ReadAt(r.ctx, r.options.Reader, magic, int64(at)); err != nil {
			return fmt.Errorf("reading the vDSO's proxy: %w", err)
		}
	}
	if string(magic) != thunkMagic { // there is no proxy yet
		if i == 0 || memory.Areas[i-1].Kernel == "" || memory.Areas[i-1].End != old.Start || old.End-old.Start > 1<<20 {
			return &IncompatibleError{What: "the kernel that it was taken under, as a process has rearranged its vDSO"}
		}
		at, image = old.Start-pageSize, append(image, make([]byte, old.End-old.Start)...)
		if _, err := own.ReadAt(r.ctx, r.options.Reader, image[pageSize:], int64(old.Start)); err != nil {
			return fmt.Errorf("reading the old vDSO: %w", err)
		}
		for slot, function := range proxied {
			const jump, jumpSize = 0xe9, 5
			offset, ok := r.state.Vdso.GetFunctions()[function.name]
			if entry := pageSize + int(offset); ok && entry+jumpSize <= len(image) {
				image[entry] = jump
				le.PutUint32(image[entry+1:], uint32(thunkSize*(1+slot)-entry-jumpSize))
			}
		}
	}
	const flags = unix.MAP_PRIVATE | unix.MAP_ANONYMOUS | unix.MAP_FIXED
	t.batch.Call(unix.SYS_MMAP, at, len(image), unix.PROT_READ|unix.PROT_WRITE, flags, -1, 0)
	if err := t.flush(); err != nil {
		return err
	}
	t.batch.Call(unix.SYS_MPROTECT, at, len(image), unix.PROT_READ|unix.PROT_EXEC)
	return tracee.WriteMemory(t.threads[0].TID, at, image)
}

// thunks returns the page of thunks for a vDSO of this kernel's at target.
func thunks(target uint64) []byte {
	page := make([]byte, pageSize)
	copy(page, thunkMagic)
	for slot, function := range proxied {
		var code []byte
		offset, ok := hostVDSO().Functions[function.name]
		if function.nr == unix.SYS_GETRANDOM {
			// Its caller keeps state in the old kernel's format. One that asks for that format is refused.
			ok, code = false, []byte{
				0x49, 0x83, 0xf8, 0xff, 0x75, 0x08, // cmp r8, -1; jne over the next two
				0x48, 0xc7, 0xc0, 0xda, 0xff, 0xff, 0xff, 0xc3, // mov rax, -ENOSYS; ret
			}
		}
		if ok {
			code = le.AppendUint64([]byte{0xff, 0x25, 0, 0, 0, 0}, target+uint64(offset)) // jmp [rip]
		} else {
			code = append(le.AppendUint32(append(code, 0xb8), function.nr), 0x0f, 0x05, 0xc3) // mov eax, nr; syscall; ret
		}
		copy(page[thunkSize*(1+slot):], code)
	}
	return page
}

// valueOf looks in pairs of words that end with a zero key.
func valueOf(pairs []byte, key uint64) uint64 {
	for ; len(pairs) >= 16 && le.Uint64(pairs) != 0; pairs = pairs[16:] {
		if le.Uint64(pairs) == key {
			return le.Uint64(pairs[8:])
		}
	}
	return 0
}
