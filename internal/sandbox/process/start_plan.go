package process

import (
	"errors"
	"slices"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// planStart returns nil for a call that is not a program's first, and for a program that needs no stubs. Every exec
// waits for it, so it reads no text from /proc.
func (s *Sandbox) planStart(n *notice, searcher *searcher) (*detour, error) {
	const oneThread = 3 // links
	tid := int(n.tid)
	var threads unix.Stat_t
	if err := unix.Stat(tracee.Path(tid, "task"), &threads); err != nil || threads.Nlink != oneThread {
		return nil, err
	}
	maps, err := tracee.Open(tid, "maps", unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer unix.Close(maps)
	code, err := searcher.codeIn(tracee.Path(tid, ""), maps)
	i := slices.IndexFunc(code, func(c stubs.Code) bool { return c.Start < n.ip && n.ip < c.End })
	if i < 0 { // the call comes from a stub
		return nil, err
	}
	caller := code[i]
	disk, err := s.mountedDisk()
	if err != nil {
		return nil, err
	}
	var pages, jumps []stubs.Write
	var giveBack []func()
	for _, c := range withoutLoader(code, caller) {
		template, err := templateOf(c)
		switch {
		case err != nil:
			return nil, err
		case template == nil:
			continue
		case c == caller && !template.Keeps(n.ip-c.Start):
			return nil, errors.New("its call would have to move")
		}
		address, err := roomBelow(maps, c.Start, template.Size(), pages)
		if err != nil {
			return nil, err
		}
		plan, err := template.Place(c.Start, address, s.shownDevice(), disk, func(parts []stubs.Write) error { return readParts(tid, parts) })
		if err != nil {
			return nil, err
		}
		pages, jumps = append(pages, plan[0]), append(jumps, plan[1:]...)
		giveBack = append(giveBack, func() { template.GiveBack(plan) })
	}
	if pages == nil {
		return nil, nil //nolint:nilnil // see above
	}
	// The pages come first, so that no jump is written if they could not be mapped.
	d := &detour{call: call{nr: int(n.nr), args: n.args, ip: n.ip}, code: stubs.Detour(n.nr, n.args, pages), plan: append(pages, jumps...)}
	d.giveBack = giveBack
	for _, w := range d.plan {
		d.weight += len(w.Data)
	}
	if d.original = make([]byte, len(d.code)); n.ip+uint64(len(d.code)) > caller.End {
		return nil, errors.New("no room for a detour")
	}
	return d, nil
}

func (s *Sandbox) shownDevice() uint64 {
	if s.formerDevice.Load() {
		return stubs.FormerDevice
	}
	return stubs.ConstantDevice
}

// withoutLoader leaves out the file that makes the call if it has loaded a library. It has noted that library's real
// numbers, and would load it a second time. A capture gives it stubs that keep them.
func withoutLoader(code []stubs.Code, caller stubs.Code) []stubs.Code {
	const programAndLoader = 2
	files := map[*stubs.Findings]bool{}
	for _, c := range code {
		files[c.Findings] = true
	}
	if len(files) <= programAndLoader {
		return code
	}
	return slices.DeleteFunc(code, func(c stubs.Code) bool { return c.Findings == caller.Findings })
}

// templates are the host's, by mappings that start at zero. Findings that came in a snapshot are still one sandbox's own.
var templates = otter.Must(&otter.Options[stubs.Code, *stubs.Template]{
	MaximumWeight: 32 << 20,
	Weigher:       func(c stubs.Code, t *stubs.Template) uint32 { return uint32(2*weightOf(c.Findings)) + uint32(t.Size()) },
})

// templateOf returns nil for code that needs no stubs.
func templateOf(c stubs.Code) (*stubs.Template, error) {
	if c.Sites == nil && c.LaterSites == nil && c.Obstacle == "" {
		return nil, nil //nolint:nilnil // most files
	}
	c.Start, c.End = 0, c.End-c.Start
	template, known := templates.GetIfPresent(c)
	if !known {
		var err error
		if template, err = stubs.NewTemplate(c); err != nil {
			return nil, err
		}
		templates.Set(c, template)
	}
	if template.Size() == 0 {
		template = nil
	}
	return template, nil
}

// roomBelow is roomNear for a program that is starting, whose code lies in a few tight groups. It takes the top of the
// first gap that is wide enough, from half of stubs.Reach below the code.
func roomBelow(maps int, code, size uint64, planned []stubs.Write) (uint64, error) {
	for from := max(code, shieldAddr+pageSize+stubs.Reach/2) - stubs.Reach/2; from < code; {
		next, err := queryMapping(maps, from)
		if err != nil {
			return 0, err
		}
		top := next.Start
		for _, page := range planned {
			if page.Address > from {
				top = min(top, page.Address)
			}
		}
		if top >= from+size+2*pageSize {
			return top - pageSize - size, nil
		}
		from = next.End
	}
	return 0, stubs.ErrNoRoom
}

// readParts fills them in with one call.
func readParts(tid int, parts []stubs.Write) error {
	const most = 1024
	for parts := range slices.Chunk(parts, most) {
		ours, theirs, size := make([]unix.Iovec, len(parts)), make([]unix.RemoteIovec, len(parts)), 0
		for i, part := range parts {
			ours[i], theirs[i] = unix.Iovec{Base: &part.Data[0], Len: uint64(len(part.Data))}, unix.RemoteIovec{Base: uintptr(part.Address), Len: len(part.Data)}
			size += len(part.Data)
		}
		if n, err := unix.ProcessVMReadv(tid, ours, theirs, 0); n != size {
			return wholly(false, err)
		}
	}
	return nil
}
