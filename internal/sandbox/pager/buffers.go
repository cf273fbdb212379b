package pager

import (
	"sync"

	"github.com/forkyard/forkyard/internal/store/pagecache"
)

// A list has room for a number for each page of a window.
type list = [windowPages]uint64

// Each return of a process's memory needs these for every window. See journal/host-cpu.md.
var (
	lists        = poolOf[list]()
	portionLists = poolOf[[4]list]()
	slotLists    = poolOf[[windowPages]slotRead]()
	pageLists    = poolOf[[windowPages]pageRead]()
)

func poolOf[T any]() *sync.Pool { return &sync.Pool{New: func() any { return new(T) }} }

// borrow returns room for that many pages. giveBack must be called, once.
func borrow(pages int) (data []byte, giveBack func()) { return pagecache.Borrow(pages * pageSize) }

// pageOf returns the i'th page of a buffer.
func pageOf(data []byte, i int) []byte { return data[i*pageSize:][:pageSize] }
