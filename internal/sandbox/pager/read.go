package pager

import (
	"context"
	"errors"
	"fmt"
	"io"
)

// read copies some pages of a piece into data, end to end. None of them may be resident.
func (g *Group) read(ctx context.Context, p piece, addrs []uint64, data []byte) error {
	room := slotLists.Get().(*[windowPages]slotRead)
	defer slotLists.Put(room)
	fromDisk, err := g.readAllButSlots(ctx, p, addrs, data, room[:0])
	if err != nil {
		return err
	}
	return g.disk.read(ctx, fromDisk)
}

// A portion is some of the pages of a read: where each is in its blob, and its index in the read.
type portion struct{ origins, indexes []uint64 }

func (p *portion) add(origin uint64, index int) {
	p.origins, p.indexes = append(p.origins, origin), append(p.indexes, uint64(index))
}

// readAllButSlots is read that appends to fromDisk what is left to read from there.
func (g *Group) readAllButSlots(ctx context.Context, p piece, addrs []uint64, data []byte, fromDisk []slotRead) ([]slotRead, error) {
	room := portionLists.Get().(*[4]list)
	defer portionLists.Put(room)
	fromBase, fromOwn := portion{room[0][:0], room[1][:0]}, portion{room[2][:0], room[3][:0]}
	for i, addr := range addrs {
		switch e := p.leaf.at(addr); e.kind() {
		case inBase, asDelta:
			fromBase.add(p.origin(addr), i)
		case inOwnBlob:
			fromOwn.add(p.origin(addr), i)
		case onDisk:
			fromDisk = append(fromDisk, slotRead{e.value(), pageOf(data, i)})
		default:
			n, err := p.segment.File.ReadAt(pageOf(data, i), int64(p.fileOffset(addr)))
			if err != nil && !errors.Is(err, io.EOF) {
				return nil, fmt.Errorf("reading a program's data: %w", err)
			}
			clear(pageOf(data, i)[n:])
		}
	}
	var evicted portion
	if len(fromBase.origins) > 0 {
		p.base.base.view(fromBase.origins, func(k int, page []byte) {
			if i := int(fromBase.indexes[k]); copy(pageOf(data, i), page) == 0 {
				evicted.add(fromBase.origins[k], i)
			}
		})
	}
	if err := errors.Join(g.scatter(ctx, p.base, evicted, data), g.scatter(ctx, p.own, fromOwn, data)); err != nil {
		return nil, err
	}
	for _, i := range fromBase.indexes {
		if e := p.leaf.at(addrs[i]); e.kind() == asDelta {
			applyDelta(pageOf(data, int(i)), p.leaf.delta(e))
		}
	}
	return fromDisk, nil
}

// scatter reads pages from a blob, and puts each in its place.
func (g *Group) scatter(ctx context.Context, source *Source, wanted portion, data []byte) error {
	if len(wanted.origins) == 0 {
		return nil
	}
	return g.pager.readBlob(ctx, source.Blob, wanted.origins, func(k int) []byte { return pageOf(data, int(wanted.indexes[k])) })
}
