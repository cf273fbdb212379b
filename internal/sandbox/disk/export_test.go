package disk

import (
	"context"
	"errors"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// Break has ext4 act as it does after a failed write of metadata.
func (d *Disk) Break() error { return d.upper.tune("trigger_fs_error", 1) }

// QueueLength returns how many requests the disk's device takes at once.
func (d *Disk) QueueLength() ([]byte, error) {
	d.upper.queue.mu.Lock()
	defer d.upper.queue.mu.Unlock()
	return os.ReadFile("/sys/block/" + d.upper.device + "/queue/nr_requests")
}

// RestoreQueue does what closing does to the device, which here stays ours to look at.
func (d *Disk) RestoreQueue() { d.upper.queue.restore() }

// IsServed reports whether the disk's image can share blocks.
func (d *Disk) IsServed() bool { return d.upper.served != nil }

// Layer identifies the disk's upper layer.
func (d *Disk) Layer() any { return d.upper }

// Image is the file behind the disk's upper layer.
func (d *Disk) Image() *os.File { return d.upper.image }

// Sync writes the upper layer out to its image.
func (d *Disk) Sync() error {
	root, err := os.Open(d.upper.path(""))
	if err != nil {
		return err
	}
	defer root.Close()
	return unix.Syncfs(int(root.Fd()))
}

// Settle waits until the pool has nothing more to do. Nothing else may use it meanwhile.
func (p *Pool) Settle() { p.background.Wait() }

// DropReserve lets any write take the blocks that are kept for extents.
func (d *Disk) DropReserve() error { return d.upper.tune("reserved_clusters", 0) }

// KernelLog reads records from fd as it would from /dev/kmsg.
func KernelLog(fd int) func(time.Time) ([]string, bool) { return (&kernelLog{fd: fd}).drain }

// KernelLogOpenedAt is KernelLog for a log that has records already.
func KernelLogOpenedAt(fd int, now time.Time, uptime time.Duration) func(time.Time) ([]string, bool) {
	k := &kernelLog{fd: fd}
	k.skipPast(now, uptime)
	return k.drain
}

// CloneAs makes a file of the upper layer a clone of original, which has data.
func (d *Disk) CloneAs(ctx context.Context, name, original string, data snapshot.Blob) error {
	file, err := os.Create(d.upper.path(name))
	if err != nil {
		return err
	}
	defer file.Close()
	return d.clone(ctx, d.upper, name, int(file.Fd()), data, func() (int, error) { return unix.Open(original, unix.O_PATH|unix.O_CLOEXEC, 0) })
}

// AfterALimitedDevice offers the pool a new device with a limit on dirty pages and a short queue, as a daemon that dies leaves one.
// It returns a setting of the next layer's device. Others take the lowest that is free, so this one has a high number.
func (d *Disk) AfterALimitedDevice(setting string) (value []byte, err error) {
	control, err := unix.Open("/dev/loop-control", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer closeFD(control)
	number := 1<<15 + os.Getpid()%(1<<14)
	if err := unix.IoctlSetInt(control, unix.LOOP_CTL_ADD, number); err != nil && !errors.Is(err, unix.EEXIST) {
		return nil, err
	}
	left := &upper{device: "loop" + strconv.Itoa(number)}
	defer func() {
		left.limitDirty(false)
		_ = unix.IoctlSetInt(control, unix.LOOP_CTL_REMOVE, number) // or else it is one more free device
	}()
	left.limitDirty(true)
	if err := os.WriteFile("/sys/block/"+left.device+"/queue/nr_requests", []byte(shortQueue["nr_requests"]), 0); err != nil {
		return nil, err
	}
	for len(leftLoops) > 0 {
		<-leftLoops
	}
	leftLoops <- left.device
	next, err := d.pool.newUpper(d.upper.template)
	if err != nil {
		return nil, err
	}
	value, err = os.ReadFile("/sys/block/" + next.device + "/" + setting)
	return value, errors.Join(err, next.close())
}
