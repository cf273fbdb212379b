package pager

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/pagecache"
)

// stopDisk takes every turn to write.
func stopDisk(t *testing.T) (resume func()) {
	t.Helper()
	var turns []func()
	for {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		done, err := pagecache.Writing(ctx)
		if cancel(); err != nil {
			break
		}
		turns = append(turns, done)
	}
	resume = sync.OnceFunc(func() {
		for _, done := range turns {
			done()
		}
	})
	t.Cleanup(resume)
	return resume
}

func (d *testDisk) await(what string, happened func() bool) {
	d.t.Helper()
	for deadline := time.Now().Add(time.Minute); !happened(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			d.t.Fatal("it never happened that", what)
		}
	}
}

func (d *testDisk) drainAndCheck() {
	d.t.Helper()
	d.await("the backlog emptied", func() bool {
		var stat unix.Stat_t
		return unix.Fstat(int(d.backlog.file.Fd()), &stat) == nil && stat.Blocks == 0 && d.backlog.bytes.Load() == 0
	})
	if err := d.check(d.pages); err != nil {
		d.t.Fatal(err)
	}
}

func TestOffloadsGoOnWhileTheDiskStandsStill(t *testing.T) {
	d := newTestDisk(t)
	d.backlog.limit.Store(2 * windowSize)
	resume := stopDisk(t)
	for range 3 {
		d.add(windowPages, 1, pageSize/2)
	}
	if err := d.check(d.pages); err != nil || d.bytes() > 0 {
		t.Fatalf("with %d bytes on the disk, reading gave %v", d.bytes(), err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	random := make([]byte, windowSize)
	_, _ = d.rng.Read(random)
	if _, err := d.write(ctx, random, make([]uint64, windowPages)); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a write beyond the limit gave %v", err)
	}
	resume()
	d.drainAndCheck()
}

// The first write dies while a writer has it in hand. Its place must not go to a later one, which it could overwrite.
func TestALateWriteKeepsItsPlace(t *testing.T) {
	d := newTestDisk(t)
	d.backlog.limit.Store(1 << 30)
	resume := stopDisk(t)
	d.add(bundlePages, 1, pageSize)
	first := d.late[0]
	clear(d.pages)
	d.tidy()
	d.add(bundlePages, 1, pageSize)
	if second := d.late[len(d.late)-1]; overlap(first.Range, second.Range) && !first.over.Load() {
		t.Errorf("two writes are on their way to %v", second.Range)
	}
	resume()
	d.drainAndCheck()
}

func TestPagesOutlastAFailingDisk(t *testing.T) {
	d := newTestDisk(t)
	d.backlog.limit.Store(1 << 30)
	resume := stopDisk(t)
	d.add(windowPages, 1, pageSize/2)
	fd := int(d.file.Fd())
	working, err := unix.Dup(fd)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(working)
	readOnly, err := unix.Open(d.dir, unix.O_RDONLY, 0)
	if err = errors.Join(err, unix.Dup2(readOnly, fd), unix.Close(readOnly)); err != nil {
		t.Fatal(err)
	}
	resume()
	d.await("a write failed", d.backlog.failing.Load)
	if _, err := d.write(t.Context(), make([]byte, pageSize), []uint64{0}); err == nil {
		t.Error("an offload to a failing disk succeeded")
	}
	if err := errors.Join(d.check(d.pages), unix.Dup2(working, fd)); err != nil {
		t.Fatal(err)
	}
	d.drainAndCheck()
}

func TestClosingADiskFreesItsBacklog(t *testing.T) {
	d := newTestDisk(t)
	d.backlog.limit.Store(1 << 30)
	stopDisk(t)
	d.add(windowPages, 1, pageSize/2)
	if d.close(); d.backlog.bytes.Load() != 0 {
		t.Errorf("it still holds %d bytes", d.backlog.bytes.Load())
	}
}

// Pages are read, freed and moved while they pass from the backlog to the disk.
func TestPagesAreRightWhereverTheyAre(t *testing.T) {
	d := newTestDisk(t)
	d.backlog.limit.Store(8 << 20)
	rng := rand.New(d.rng)
	for range 8 {
		resume := stopDisk(t)
		d.add(1+rng.IntN(windowPages), 7, pageSize/2)
		time.AfterFunc(time.Duration(rng.IntN(20))*time.Millisecond, resume)
		for range 8 {
			d.backlog.sparesCores.Store(rng.IntN(2) == 0)
			d.add(1+rng.IntN(windowPages), 7, rng.IntN(pageSize+1))
			if err := d.check(d.pages); err != nil {
				t.Fatal(err)
			}
			for slot := range d.pages {
				if rng.IntN(3) > 0 {
					delete(d.pages, slot)
				}
			}
			d.tidy()
		}
		resume()
		d.drainAndCheck()
	}
}

func TestCoresAreSparedOnlyWhileTheDiskKeepsUp(t *testing.T) {
	d := newTestDisk(t)
	d.backlog.limit.Store(1 << 30)
	d.backlog.sparesCores.Store(true)
	d.await("the disk counted as idle", func() bool { return !pagecache.Busy() })
	d.add(windowPages, 1, pageSize/4)
	if held := d.bytes(); held < windowSize {
		t.Errorf("an idle disk was given only %d bytes", held)
	}
	resume := stopDisk(t)
	d.add(windowPages, 1, pageSize/4)
	if held := d.backlog.bytes.Load(); held == 0 || held > windowSize/3 {
		t.Errorf("%d bytes wait for a disk that has stopped", held)
	}
	resume()
	d.drainAndCheck()
}
