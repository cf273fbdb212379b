// Command slowdisk serves one file through FUSE, at the speed of a cloud's disk. A loop device on it is such a disk. Unlike
// a cap on a cgroup, it also slows the kernel's write-back and a file system's journal.
//
//	slowdisk BACKING MOUNTPOINT
//
// Both must be existing files. It prints a line once it is mounted, and starts with no cap. Each line of its input sets
// the cap: MiB/s of writes, MiB/s of reads, and the MiB that can be written in a burst, which starts full and refills at the
// speed of writes. Zero is no cap. It unmounts when its input ends.
package main

import (
	"bufio"
	"fmt"
	"log"
	"os"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/scripts/internal/throttle"
)

// largestRequest is what the kernel sends at most.
const largestRequest = 1 << 20

type disk struct {
	fuse.RawFileSystem
	fd            int
	size          uint64
	reads, writes atomic.Pointer[throttle.Throttle]
}

func (d *disk) setCap(writeMiB, readMiB, burstMiB float64) {
	d.writes.Swap(throttle.New(writeMiB, burstMiB)).Lift()
	d.reads.Swap(throttle.New(readMiB, 0)).Lift()
}

func (d *disk) GetAttr(_ <-chan struct{}, _ *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.Mode, out.Size, out.Nlink, out.AttrValid = syscall.S_IFREG|0o600, d.size, 1, 1<<30
	return fuse.OK
}

// SetAttr accepts the changes of times that follow writes.
func (d *disk) SetAttr(cancel <-chan struct{}, _ *fuse.SetAttrIn, out *fuse.AttrOut) fuse.Status {
	return d.GetAttr(cancel, nil, out)
}

func (d *disk) Open(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.OpenFlags = fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PARALLEL_DIRECT_WRITES
	return fuse.OK
}

func (d *disk) Read(_ <-chan struct{}, in *fuse.ReadIn, buf []byte) (fuse.ReadResult, fuse.Status) {
	d.reads.Load().Book(int64(in.Size)).Wait()
	n, err := unix.Pread(d.fd, buf[:in.Size], int64(in.Offset))
	return fuse.ReadResultData(buf[:max(n, 0)]), fuse.ToStatus(err)
}

func (d *disk) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	d.writes.Load().Book(int64(len(data))).Wait()
	n, err := unix.Pwrite(d.fd, data, int64(in.Offset))
	return uint32(max(n, 0)), fuse.ToStatus(err)
}

func (d *disk) Fsync(<-chan struct{}, *fuse.FsyncIn) fuse.Status {
	return fuse.ToStatus(unix.Fdatasync(d.fd))
}

func (d *disk) Fallocate(_ <-chan struct{}, in *fuse.FallocateIn) fuse.Status {
	return fuse.ToStatus(unix.Fallocate(d.fd, in.Mode, int64(in.Offset), int64(in.Length)))
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: slowdisk BACKING MOUNTPOINT")
	}
	backing, err := os.OpenFile(os.Args[1], os.O_RDWR|unix.O_DIRECT, 0)
	if err != nil {
		log.Fatal(err)
	}
	info, err := backing.Stat()
	if err != nil {
		log.Fatal(err)
	}
	d := &disk{RawFileSystem: fuse.NewDefaultRawFileSystem(), fd: int(backing.Fd()), size: uint64(info.Size())}
	server, err := fuse.NewServer(d, os.Args[2], &fuse.MountOptions{
		Name: "slowdisk", DirectMountStrict: true, DisableXAttrs: true, DisableSplice: true,
		MaxWrite: largestRequest, MaxBackground: 512, ExtraCapabilities: fuse.CAP_ASYNC_DIO,
	})
	if err != nil {
		log.Fatal(err)
	}
	go server.Serve()
	fmt.Println("mounted")
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		var write, read, burst float64
		if _, err := fmt.Sscan(lines.Text(), &write, &read, &burst); err != nil {
			log.Printf("a cap is three numbers: %v", err)
			continue
		}
		d.setCap(write, read, burst)
	}
	// It serves until its last user has gone, so that no file system on it sees an error.
	d.setCap(0, 0, 0)
	if err := unix.Unmount(os.Args[2], unix.MNT_DETACH); err != nil {
		log.Fatal(err)
	}
	server.Wait()
	_ = backing.Close() // nothing is read from it again
}
