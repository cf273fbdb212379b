package spool

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// stream returns n bytes from offset on of a stream that differs for each seed.
func stream(seed int, offset uint64, n int) []byte {
	data := make([]byte, n)
	for i := range data {
		data[i] = byte((offset + uint64(i)) * uint64(2*seed+3) / 251)
	}
	return data
}

func TestWantedBytesOutlastAFullPool(t *testing.T) {
	const memory = 8 * PieceSize
	p := NewPool(Config{Memory: memory, Disk: 1 << 30, Dir: t.TempDir()})
	defer p.Close()
	var all sync.WaitGroup
	for seed := range 4 {
		all.Go(func() {
			random, b, read := rand.New(rand.NewPCG(uint64(seed), 0)), p.NewBuffer(7), uint64(7)
			for range 300 {
				b.Fill(stream(seed, b.End(), random.IntN(1<<random.IntN(18))))
				if held, _ := p.Held(); held > memory+4*(PieceSize+2*pieceOverhead) {
					t.Errorf("%d bytes are in memory", held)
				}
				if random.IntN(40) == 0 {
					if got := b.Copy(read, b.End()); !bytes.Equal(got, stream(seed, read, int(b.End()-read))) {
						t.Errorf("got other bytes from %d on", read)
					}
					read = b.End()
					b.Want(read)
				}
			}
			b.DropBefore(b.End())
		})
	}
	all.Wait()
	if memory, disk := p.Held(); memory != 0 || disk != 0 {
		t.Errorf("%d and %d bytes are left", memory, disk)
	}
}

func TestTheOldestGoesWhenTheDiskIsFullToo(t *testing.T) {
	refuse := func(uint64) (func(), error) { return nil, errors.New("full") }
	for name, cfg := range map[string]Config{"small": {Disk: 2 * PieceSize}, "refused": {Disk: 1 << 30, AdmitDisk: refuse}} {
		cfg.Memory, cfg.Dir = 4*PieceSize, t.TempDir()
		p := NewPool(cfg)
		older, newer := p.NewBuffer(0), p.NewBuffer(0)
		older.Fill(stream(1, 0, 8*PieceSize))
		newer.Fill(stream(2, 0, 2*PieceSize))
		start := older.Start()
		if start == 0 || older.Read(0) != nil || !bytes.Equal(older.Copy(0, older.End()), stream(1, start, int(older.End()-start))) {
			t.Errorf("%s: the older is wrong from %d on", name, start)
		}
		if !bytes.Equal(newer.Copy(0, newer.End()), stream(2, 0, 2*PieceSize)) {
			t.Errorf("%s: the newer is not whole", name)
		}
		p.Close()
	}
}

func TestDamageOnDiskIsALoss(t *testing.T) {
	p := NewPool(Config{Memory: PieceSize, Disk: 1 << 30, Dir: t.TempDir()})
	defer p.Close()
	b := p.NewBuffer(0)
	b.Fill(stream(1, 0, 4*PieceSize))
	if _, err := p.disk.file.Load().WriteAt([]byte("damage"), 100); err != nil {
		t.Fatal(err)
	}
	if b.Read(0) != nil || b.Start() != PieceSize {
		t.Errorf("damaged bytes were served, and the buffer starts at %d", b.Start())
	}
}

func TestShortStreamsOutlastAFlood(t *testing.T) {
	for name, c := range map[string]struct {
		disk int64
		sent bool
	}{"that is sent": {1 << 30, true}, "that is not": {1 << 30, false}, "with no disk": {0, false}} {
		const memory = 16 * PieceSize
		p := NewPool(Config{Memory: memory, Disk: c.disk, Dir: t.TempDir()})
		result := func() *Buffer {
			b := p.NewBuffer(0)
			b.Fill(stream(1, 0, 100))
			b.Want(b.End())
			return b
		}
		first, flood := result(), p.NewBuffer(0)
		for range 64 {
			if flood.Fill(stream(2, flood.End(), PieceSize)); c.sent {
				flood.Want(flood.End())
			}
		}
		if !bytes.Equal(first.Copy(0, 100), stream(1, 0, 100)) {
			t.Errorf("a flood %s has pushed a short result out", name)
		}
		for range memory / 100 {
			result()
		}
		if held, _ := p.Held(); held > memory+PieceSize || first.Start() == 0 {
			t.Errorf("short results are not bounded: %d bytes are in memory", held)
		}
		p.Close()
	}
}

func TestShortStreamsTakeTheRoomOfAnOldFlood(t *testing.T) {
	const memory, size = 64 * PieceSize, 8 << 10
	p := NewPool(Config{Memory: memory})
	defer p.Close()
	sent := func(n int) *Buffer {
		b := p.NewBuffer(0)
		b.Fill(stream(1, 0, n))
		b.Want(b.End())
		return b
	}
	sent(memory)
	first := sent(size)
	for range memory / 3 / size {
		sent(size)
	}
	if first.Start() != 0 {
		t.Error("a short result was dropped, while an older flood had most of the pool")
	}
}

func TestWhatWasJustSentOutlastsAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memory, disk, size = 8 * PieceSize, 256 * PieceSize, 6 * PieceSize
		p := NewPool(Config{Memory: memory, Disk: disk, Dir: t.TempDir()})
		defer p.Close()
		sent := func(results int) (last *Buffer) {
			for range results {
				last = p.NewBuffer(0)
				last.Fill(stream(1, 0, size))
				last.Want(last.End())
			}
			return last
		}
		old := sent(1)
		time.Sleep(2 * retryTime)
		recent := sent(1)
		if sent(8); old.Start() != size || !bytes.Equal(recent.Copy(0, size), stream(1, 0, size)) {
			t.Errorf("the old result starts at %d, and the recent one at %d", old.Start(), recent.Start())
		}
		sent(32)
		if _, held := p.Held(); held > disk/spareShare+size {
			t.Errorf("%d spare bytes are on disk", held)
		}
		time.Sleep(time.Second) // for the slots to be reclaimed
	})
}
