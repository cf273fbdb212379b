package pager

import "github.com/forkyard/forkyard/internal/store/pagecache"

// borrow returns room for that many pages. giveBack must be called, once.
func borrow(pages int) (data []byte, giveBack func()) { return pagecache.Borrow(pages * pageSize) }

// pageOf returns the i'th page of a buffer.
func pageOf(data []byte, i int) []byte { return data[i*pageSize:][:pageSize] }
