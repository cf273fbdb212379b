package stubs

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// A Process is one whose threads are all stopped. Its methods work whatever the memory's protection.
type Process interface {
	ReadMemory(address uint64, p []byte) error
	WriteMemory(address uint64, p []byte) error
	// MapPage maps that much private, executable memory near some code, or fails with ErrNoRoom. There is a system call
	// instruction at syscallAt.
	MapPage(size, near, syscallAt uint64) (uint64, error)
	// MoveThreads gives every place where a thread will carry on to move, and has the thread carry on at the result.
	MoveThreads(move func(address uint64) uint64) error
}

// ErrNoRoom says that a process has no room for a page of stubs.
var ErrNoRoom = errors.New("there is no room for a page near its code")

// Reach is how far from its code a page may lie. That leaves as much again for the data that the code refers to.
const Reach = 1 << 30

// maxProcessSites bounds the work for a process that maps a file many times.
const maxProcessSites = 2 * maxSites

// Code is an executable mapping of a file that has been searched.
type Code struct {
	Start, End uint64
	Offset     uint64
	Shared     bool
	*Findings
}

// An Obstacle keeps some of a process's calls from being translated.
type Obstacle struct {
	Code Code
	Why  string
}

// Redirect gives a stub to every site that has none, and returns all pages that the process's sites lead to. If some
// site cannot have one, it does what it can for the others, and returns the first obstacle too.
func Redirect(process Process, code []Code, disk Disk) ([]*Page, *Obstacle, error) {
	r := &redirection{process: process, disk: disk, pages: map[uint64]*Page{}, short: map[*Page][]byte{}}
	var obstacle *Obstacle
	sites := 0
	for _, c := range code {
		why := c.Obstacle
		for _, site := range c.sitesWithin() {
			if site.handlesErrors() || site.announces() {
				continue
			}
			if sites++; sites > maxProcessSites {
				why = fmt.Sprintf("the process has over %d system calls that may be stat", maxProcessSites)
				break
			}
			err := r.plan(site, c)
			switch refusal, refused := errors.AsType[*siteError](err); {
			case refused && !site.isSpared() && callSet(site.Calls).namesFiles():
				why = refusal.Error()
			case !refused && err != nil:
				return nil, nil, err
			}
		}
		if why != "" && obstacle == nil {
			obstacle = &Obstacle{c, why}
		}
	}
	if err := r.apply(); err != nil {
		return nil, nil, err
	}
	var pages []*Page
	for _, page := range r.pages {
		pages = append(pages, page)
	}
	slices.SortFunc(pages, func(a, b *Page) int { return cmp.Compare(a.Address, b.Address) })
	return pages, obstacle, nil
}

func (c Code) sitesWithin() []*Site {
	within := func(sites []*Site) []*Site {
		first, _ := slices.BinarySearchFunc(sites, c.Offset, byOffset)
		last, _ := slices.BinarySearchFunc(sites, c.Offset+c.End-c.Start, byOffset)
		return sites[first:last]
	}
	return slices.Concat(within(c.Sites), within(c.LaterSites))
}

func byOffset(site *Site, offset uint64) int { return cmp.Compare(site.Offset, offset) }

// Validate checks Findings that come from a snapshot.
func (f *Findings) Validate() error {
	for later, sites := range [][]*Site{f.GetSites(), f.GetLaterSites()} {
		var end uint64
		for _, site := range sites {
			size := uint64(len(site.GetCode()))
			if size > maxSiteCode || uint64(site.GetCall())+syscallLength > size || site.Replaced < jumpLength || uint64(site.Replaced) > size ||
				site.Offset < end || site.Offset > 1<<62 || site.Sequel != nil && later == 0 {
				return errors.New("a malformed call site")
			}
			end = site.end()
		}
	}
	return nil
}

// A siteError is why one site cannot be redirected.
type siteError struct {
	site *Site
	why  string
}

func (e *siteError) Error() string {
	return fmt.Sprintf("the system call at offset %#x: %s", e.site.Offset+uint64(e.site.Call), e.why)
}

type redirection struct {
	process Process
	disk    Disk
	pages   map[uint64]*Page
	short   map[*Page][]byte // see readShort
	// fresh are the pages that have been mapped just now, with what they are to hold.
	fresh  []*assembler
	placed []placement
	// edits are made before any jump leads to a stub.
	edits []Write
}

// A placement is a site of the process and its stub.
type placement struct {
	*Site
	*stub
	page              *Page
	original, address uint64
	fresh             bool
}

// plan finds a site's stub, or makes room for one.
func (r *redirection) plan(site *Site, c Code) error {
	original := c.Start + site.Offset - c.Offset
	if c.Shared {
		return &siteError{site, "it is in a shared mapping"}
	}
	if original+uint64(len(site.Code)) > c.End {
		return &siteError{site, "it lies across the end of a mapping"}
	}
	present := make([]byte, len(site.Code))
	if err := r.process.ReadMemory(original, present); err != nil {
		return err
	}
	if !bytes.Equal(present, site.Code) {
		return r.recognise(site, original, present)
	}
	call := original + uint64(site.Call)
	if site.isSpared() {
		return nil
	}
	if site.Sequel != nil {
		call = c.Start + site.Sequel.CallOffset - c.Offset
		if err := r.prepareSequel(site, c, call); err != nil {
			return err
		}
	}
	for isNew := false; ; isNew = true {
		if n := len(r.fresh); n > 0 && max(r.fresh[n-1].address, original)-min(r.fresh[n-1].address, original) < Reach {
			text := r.fresh[n-1]
			page := r.pages[text.address]
			s, err := assemble(site, original, page, text.here())
			if err != nil {
				return &siteError{site, err.Error()}
			}
			if uint64(len(text.code)+len(s.code)) < Second.size() {
				r.placed = append(r.placed, placement{site, s, page, original, text.here(), true})
				text.emit(s.code...)
				return nil
			}
		}
		if isNew {
			return &siteError{site, "its stub is too large"}
		}
		address, err := r.process.MapPage(Second.size(), original, call)
		if errors.Is(err, ErrNoRoom) {
			return &siteError{site, err.Error()}
		} else if err != nil {
			return err
		}
		r.pages[address] = &Page{Address: address, BirthDevice: r.disk.Device, HighestInode: r.disk.HighestInode, Edition: uint32(Second)}
		r.fresh = append(r.fresh, &assembler{address: address, code: append(Header(r.pages[address], r.disk, Used{}), Second.sharedCode()...)})
	}
}

// recognise checks that a site which differs from its file leads to a stub of ours.
func (r *redirection) recognise(site *Site, original uint64, present []byte) error {
	changed := &siteError{site, "its code has been changed, as by a debugger"}
	address := original + jumpLength + signed32(present[1:])
	if !bytes.Equal(present, patched(site, original, address)) {
		return changed
	}
	page := r.pageOf(address)
	if page == nil {
		return changed
	}
	p := placement{Site: site, page: page, original: original, address: address}
	if code := r.readShort(page); code != nil {
		p.stub = &stub{repeated: p.repeatedIn(code)}
	}
	r.placed = append(r.placed, p)
	return nil
}

// pageOf returns the page that holds a stub, or nil.
func (r *redirection) pageOf(stub uint64) *Page {
	for start := stub &^ (memoryPage - 1); stub-start < Second.size(); start -= memoryPage {
		if known := r.pages[start]; known != nil && known.holds(stub) {
			return known
		}
		header := make([]byte, usedAt)
		if r.process.ReadMemory(start, header) != nil {
			return nil
		}
		for _, edition := range []Edition{First, Second} {
			page := &Page{Address: start, BirthDevice: le.Uint64(header[deviceBirthAt:]), HighestInode: le.Uint32(header[highestInodeAt:]), Edition: uint32(edition)}
			if !bytes.HasPrefix(header, []byte(edition.magic())) || !page.holds(stub) {
				continue
			}
			r.pages[start] = page
			return page
		}
	}
	return nil
}

// patched returns a site's code once it leads to a stub.
func patched(site *Site, original, address uint64) []byte {
	const breakpoint = 0xcc
	a := &assembler{address: original}
	a.emitRelative(address, jumpOpcode)
	a.emit(bytes.Repeat([]byte{breakpoint}, int(site.Replaced)-jumpLength)...)
	return append(a.code, site.Code[site.Replaced:]...)
}

// apply writes the stubs, moves the threads, and only then writes the jumps.
func (r *redirection) apply() error {
	if len(r.placed) == 0 {
		return nil
	}
	for _, page := range r.fresh {
		if err := r.process.WriteMemory(page.address, page.code); err != nil {
			return err
		}
	}
	if err := r.process.MoveThreads(r.move); err != nil {
		return err
	}
	for _, e := range r.edits {
		if err := r.process.WriteMemory(e.Address, e.Data); err != nil {
			return err
		}
	}
	for _, p := range r.placed {
		if !p.fresh {
			continue
		}
		if err := r.process.WriteMemory(p.original, patched(p.Site, p.original, p.address)[:p.Replaced]); err != nil {
			return err
		}
	}
	return nil
}

// move returns where a thread that would have carried on at an address must do so.
func (r *redirection) move(address uint64) uint64 {
	for i := range r.placed {
		p := &r.placed[i]
		offset := address - p.original
		switch {
		case offset == 0: // the jump is there, and a call that ends here restarts outside the site
		case p.fresh && p.Sequel != nil:
			if offset < uint64(p.Replaced) {
				return p.movedCall + offset
			}
		case p.fresh && offset < uint64(len(p.Code)) && offset <= uint64(p.Call):
			return p.address + offset
		// A thread that waits in the call is just past it, and the kernel will take it back into the jump.
		case p.fresh && (offset < uint64(p.Replaced) || p.Replaced > p.Call && offset == uint64(p.Call)+syscallLength):
			return p.movedCall + offset - uint64(p.Call)
		case !p.fresh && p.page.holds(address):
			// It may hold an answer about this mount, which it would translate as one about the next.
			for _, call := range p.repeatedAround(address) {
				if call.start <= address && address < call.end {
					return call.start
				}
			}
		}
	}
	return address
}

// repeatedAround returns stretches of a stub that was there before, among them any that holds the address.
func (p *placement) repeatedAround(address uint64) (repeated []extent) {
	if Edition(p.page.Edition) == Second {
		for _, e := range routines.repeated {
			repeated = append(repeated, extent{p.page.Address + e.start, p.page.Address + e.end})
		}
		return repeated
	}
	if address <= p.address {
		return nil
	}
	if p.stub == nil {
		known, _ := assemble(p.Site, p.original, p.page, p.address) // if that fails, it is no stub of ours
		p.stub = cmp.Or(known, new(stub))
	}
	return p.repeated
}
