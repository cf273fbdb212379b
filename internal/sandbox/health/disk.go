package health

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/stall"
	"github.com/forkyard/forkyard/internal/store/pagecache"
)

// A sandbox can keep the probe of the disk waiting, but only behind other writes. So a disk is silent when the probe
// waits and its device ends no write at all. Some file systems have no one device, and then only a long wait tells.
// The device's counts say nothing of the image server, as others write to the same device. So its threads are looked at.

const (
	// DiskProbeInterval is how often to call Probe.
	DiskProbeInterval = 250 * time.Millisecond
	// unfitAfter is far longer than a disk that is only busy takes over one block.
	unfitAfter = 30 * time.Second
)

// A Disk is the host's own. It is safe for concurrent use, but that calls of Probe must not overlap.
type Disk struct {
	// WedgedAfter, if it is set before any use, is how long the server that Include names may hang before it is killed.
	WedgedAfter time.Duration

	dir string
	// block is never unmapped, as that would interrupt every core.
	block []byte
	// stats is the file with the device's counts.
	stats string
	// probing is when the probe that is under way began, and slowAt when a slow one last ended. failure is that of the last.
	probing, slowAt atomic.Pointer[time.Time]
	failure         atomic.Pointer[string]
	knock           atomic.Pointer[func(func(int))]
	proxy           filesWatch
	// These are the Monitor's: the counts at its last tick, and when it first saw as many writes.
	last diskCounts
	seen time.Time
	// hung is for how long every tick has found that server silent and idle. The last tick was at lookedAt.
	hung     time.Duration
	lookedAt time.Time
}

// NewDisk returns the disk that has dir.
func NewDisk(dir string) *Disk {
	var st unix.Stat_t
	_ = unix.Stat(dir, &st) // no device has the number zero
	return &Disk{dir: dir, stats: fmt.Sprintf("/sys/dev/block/%d:%d/stat", unix.Major(st.Dev), unix.Minor(st.Dev))}
}

// Include has each probe wait for knock too, which asks a FUSE server that some writes pass through. knock first passes
// that server's process to asking. Include may be called on nil.
func (d *Disk) Include(knock func(asking func(server int))) {
	if d != nil {
		d.knock.Store(&knock)
	}
}

// Probe writes a block and reads it back, past the page cache where it can. A disk that is only full passes.
func (d *Disk) Probe() {
	began := time.Now()
	d.probing.Store(&began)
	defer d.probing.Store(nil)
	if err := d.probe(); err != nil {
		d.failure.Store(new("its disk fails: " + api.FailureOf(err).Message))
	} else {
		d.failure.Store(nil)
	}
	if knock := d.knock.Load(); knock != nil {
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		(*knock)(func(server int) {
			d.proxy.server.Store(int64(server))
			d.proxy.asker.Store(int64(unix.Gettid()))
			d.proxy.asked.Store(new(time.Now()))
		})
		d.proxy.asked.Store(nil)
	}
	if time.Since(began) > stall.LongestProbe {
		d.slowAt.Store(new(time.Now()))
	}
}

// Broken reports whether it has answered with an error. Status.DiskHangs is for one that does not answer.
func (d *Disk) Broken() bool { return d.failure.Load() != nil }

// Problem says why the host is to take no sandboxes, or is "".
func (d *Disk) Problem() string {
	if began := d.probing.Load(); began != nil && time.Since(*began) > unfitAfter {
		return "its disk does not answer"
	}
	if failure := d.failure.Load(); failure != nil {
		return *failure
	}
	return ""
}

func (d *Disk) probe() (err error) {
	if d.block == nil {
		if d.block, err = unix.Mmap(-1, 0, os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err != nil {
			return nil
		}
	}
	for _, direct := range []int{unix.O_DIRECT, 0} {
		if err = writeAndRead(filepath.Join(d.dir, "probe"), direct, d.block); !errors.Is(err, unix.EINVAL) {
			break
		}
	}
	for _, shortage := range []error{unix.ENOSPC, unix.EDQUOT, unix.EMFILE, unix.ENFILE, unix.ENOMEM} {
		if errors.Is(err, shortage) {
			return nil
		}
	}
	return err
}

func writeAndRead(path string, flags int, block []byte) error {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|flags, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(block, 0); err == nil {
		_, err = file.ReadAt(block, 0)
	}
	return errors.Join(err, file.Close())
}

type diskReading struct {
	// failing and silent are for how long it has been so. work is since the last reading.
	failing, silent, work time.Duration
	slow                  bool
}

// diskCounts are of what a device has ended.
type diskCounts struct{ writes, requests, bytes int64 }

func (d *Disk) counts() (_ diskCounts, known bool) {
	const reads, sectorsRead, writes, sectorsWritten, sector = 0, 2, 4, 6, 512
	text, _ := os.ReadFile(d.stats) // not every file system has a device
	fields := strings.Fields(string(text))
	if len(fields) <= sectorsWritten {
		return diskCounts{}, false
	}
	at := func(field int) int64 {
		n, _ := strconv.ParseInt(fields[field], 10, 64)
		return n
	}
	return diskCounts{at(writes), at(reads) + at(writes), sector * (at(sectorsRead) + at(sectorsWritten))}, true
}

// read may be called on nil.
func (d *Disk) read() diskReading {
	r := diskReading{failing: pagecache.FailingFor()}
	if d == nil {
		return r
	}
	counts, known := d.counts()
	r.work = leastSpeed(counts.bytes-d.last.bytes, counts.requests-d.last.requests, stall.DiskRequest)
	if counts.writes != d.last.writes {
		d.seen = time.Now()
	}
	d.last = counts
	var probed time.Duration
	if began := d.probing.Load(); began != nil {
		probed = time.Since(*began)
	}
	slowAt := d.slowAt.Load()
	// Without counts, a sandbox's own writes could not be told from a slow disk.
	r.slow = known && (probed > stall.LongestProbe || slowAt != nil && time.Since(*slowAt) < stall.SlowDiskLife)
	if silent := min(probed, time.Since(d.seen)); known && silent >= stall.LeastDiskSilence {
		r.silent = silent
	} else if !known && probed >= stall.BlindDiskSilence {
		r.silent = probed
	}
	// A server with a thread that runs, wants to, or waits for the device is only busy, which a sandbox can bring about.
	hangs := false
	if asked := d.proxy.asked.Load(); asked != nil && time.Since(*asked) >= stall.LeastDiskSilence {
		if proxy := d.proxy.look("RD"); !proxy.busy {
			r.silent, hangs = max(r.silent, proxy.silent), proxy.silent > 0
		}
	}
	d.killIfWedged(hangs)
	return r
}

// killIfWedged ends every wait for a server that hangs. Time in which this process has not run counts for little, as the server may have stopped with it.
func (d *Disk) killIfWedged(hangs bool) {
	d.hung, d.lookedAt = d.hung+min(time.Since(d.lookedAt), DiskProbeInterval), time.Now()
	if !hangs {
		d.hung = 0
	}
	if d.WedgedAfter > 0 && d.hung > d.WedgedAfter {
		slog.Error("the image server hangs, and is killed", "for", d.hung)
		_ = unix.Kill(int(d.proxy.server.Load()), unix.SIGKILL) // it may have just ended
		d.hung = 0
	}
}
