package cache

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/pagecache"
)

// diskGap is what one read of the disk may skip: a request costs as much as that many bytes do.
const diskGap = 32 << 10

// A reader of fewChunks or less that has had only a part of one will probably be back for the rest.
const fewChunks = 3

func borrow(size int64) (buf []byte, free func()) { return pagecache.Borrow(int(size)) }

// Each gives use the chunk of each ref, in any order and only for the length of the call. It makes few reads. The
// chunks are taken to be on their way into memory elsewhere, so what comes from disk leaves nothing in the page cache.
func (c *Cache) Each(ctx context.Context, refs []pack.Ref, use func(i int, data []byte) (partly bool)) error {
	b := &bulk{Cache: c, refs: refs, use: use, done: make([]bool, len(refs))}
	b.readLocal()
	if ctx.Value(passingKey{}) != nil {
		b.readPassing(ctx)
	}
	if missing := b.missing(); len(missing) > 1 && c.Load(ctx, missing) == nil { // a failure shows below
		b.readLocal()
	}
	return b.readRest(ctx)
}

// readRest gives out, one by one, the chunks that have not been.
func (b *bulk) readRest(ctx context.Context) error {
	for i, ref := range b.refs {
		if !b.done[i] {
			data, err := b.Get(ctx, ref)
			if err != nil {
				return err
			}
			b.use(i, data)
		}
	}
	return nil
}

// pending returns, in the order of their locations, the chunks that are still to be given and can be read in bulk.
func (b *bulk) pending() (wanted []int) {
	for i, ref := range b.refs {
		if !b.done[i] && checkRef(ref) == nil && ref.Length <= maxRequest {
			wanted = append(wanted, i)
		}
	}
	slices.SortFunc(wanted, func(i, j int) int {
		return cmp.Or(b.refs[i].Pack.Compare(b.refs[j].Pack), cmp.Compare(b.refs[i].Offset, b.refs[j].Offset))
	})
	return wanted
}

// A bulk is one call of Each.
type bulk struct {
	*Cache
	refs []pack.Ref
	use  func(int, []byte) (partly bool)
	done []bool
}

func (b *bulk) give(i int, data []byte) (partly bool) {
	b.done[i] = true
	return b.use(i, data)
}

// readLocal gives out the chunks that are at hand.
func (b *bulk) readLocal() {
	for i, ref := range b.refs {
		if b.done[i] {
			continue
		}
		if e, ok := b.memory.GetIfPresent(key{Ref: ref}); ok {
			b.memoryHits.Add(1)
			b.give(i, e.data)
		}
	}
	wanted := slices.DeleteFunc(b.pending(), func(i int) bool { return b.flights.find(recordOf(b.refs[i])) != nil })
	for len(wanted) > 0 {
		n := 1
		for n < len(wanted) && b.refs[wanted[n]].Pack == b.refs[wanted[0]].Pack {
			n++
		}
		b.readPack(wanted[:n])
		wanted = wanted[n:]
	}
}

// missing returns the refs of the chunks that have not been given out.
func (b *bulk) missing() (missing []pack.Ref) {
	for i, ref := range b.refs {
		if !b.done[i] {
			missing = append(missing, ref)
		}
	}
	return missing
}

// readPack gives out those of the wanted chunks that the disk has whole. They are in one pack, and in order.
func (b *bulk) readPack(wanted []int) {
	id := b.refs[wanted[0]].Pack
	path := b.mirror.path(id)
	if id.IsScratch() {
		path = b.scratch(id)
	} else if b.mirror.dir == "" {
		return
	}
	f, err := pagecache.Open(path)
	if err != nil {
		return
	}
	defer f.Close()
	if !id.IsScratch() {
		b.mirror.touch(id)
	}
	room, freeRoom := borrow(0)
	defer freeRoom()
	for len(wanted) > 0 {
		s, n := b.nextSpan(wanted, maxRequest)
		buf, free := borrow(pagecache.Room(s.size()))
		records, _ := pagecache.ReadOnce(f, buf, s.from, s.size()) // what is missing is read again, and reported then
		b.giveRecords(wanted[:n], s, records, room)
		free()
		wanted = wanted[n:]
	}
}

// nextSpan returns one read of at most that many bytes, and how many of the first wanted chunks it has. They are in order.
func (b *bulk) nextSpan(wanted []int, most int64) (s span, n int) {
	for s, n = recordOf(b.refs[wanted[0]]), 1; n < len(wanted); n++ {
		next := recordOf(b.refs[wanted[n]])
		if next.pack != s.pack || next.from > s.to+diskGap || next.to-s.from > most {
			break
		}
		s.to = max(s.to, next.to)
	}
	return s, n
}

// giveRecords gives out those of the wanted chunks that are whole in what was read of s.
func (b *bulk) giveRecords(wanted []int, s span, records, room []byte) {
	var data []byte
	for k, i := range wanted {
		if at := recordOf(b.refs[i]); at.to-s.from > int64(len(records)) {
			data = nil
		} else if k == 0 || b.refs[i] != b.refs[wanted[k-1]] {
			data = b.unpack(b.refs[i], records[at.from-s.from:at.to-s.from], room)
		}
		if data != nil && b.give(i, data) && len(b.refs) <= fewChunks && !s.pack.IsScratch() {
			b.memory.Set(key{Ref: b.refs[i]}, entry{data: bytes.Clone(data), weight: len(data)})
		}
	}
}

// unpack returns the chunk in bytes from the disk, or nil. It may use room.
func (b *bulk) unpack(ref pack.Ref, record, room []byte) []byte {
	data, err := chunk.DecodeInto(room, ref.Hash, record)
	if err != nil || ref.Pack.IsScratch() {
		return data
	}
	b.needed.add(ref)
	b.diskHits.Add(1)
	return data
}
