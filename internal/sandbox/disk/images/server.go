package images

import (
	"errors"
	"fmt"
	"net"
	"net/rpc"
	"os"
	"runtime"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// serverName, as a process's first argument, makes any program that has this package the server. Its other arguments are
// mounts that it must let go of. It inherits the FUSE device, and then the socket that it listens on.
const serverName = "forkyard-images"

const inheritedDevice, inheritedSocket = 3, 4

// init takes over before the rest of the program has taken any memory.
func init() {
	if len(os.Args) == 0 || os.Args[0] != serverName {
		return
	}
	if err := serve(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, serverName+":", err)
		os.Exit(1)
	}
	os.Exit(0)
}

type server struct {
	device  int
	workers workers
	readers *originalReaders
	ended   chan error

	mu     sync.Mutex
	images map[uint64]*image // by node id
	lastID uint64
}

// serve returns once the kernel has unmounted the images.
func serve(mounts []string) error {
	// This process has a copy of its client's mounts. Those of file systems on its own images would never end.
	for _, mount := range mounts {
		if err := unix.Unmount(mount, unix.MNT_DETACH); err != nil {
			return fmt.Errorf("unmount %s: %w", mount, err)
		}
	}
	// A worker that blocks keeps its processor for a while, and must not hold up the others.
	runtime.GOMAXPROCS(2 * mostIdleWorkers)
	// With this the kernel never makes it wait for write-back, even at a limit that is not the host's. It takes CAP_SYS_RESOURCE.
	_, _, _ = syscall.AllThreadsSyscall6(unix.SYS_PRCTL, unix.PR_SET_IO_FLUSHER, 1, 0, 0, 0, 0)
	listener, err := net.FileListener(os.NewFile(inheritedSocket, "control"))
	if err != nil {
		return err
	}
	s := &server{device: inheritedDevice, ended: make(chan error, mostWorkers), images: map[uint64]*image{}, lastID: fuse.FUSE_ROOT_ID}
	if s.readers, err = newOriginalReaders(); err != nil {
		return err
	}
	calls := rpc.NewServer()
	if err := calls.RegisterName("Images", &controller{s}); err != nil {
		return err
	}
	go calls.Accept(listener)
	s.workers.mu.Lock()
	s.addWorkerLocked()
	s.workers.mu.Unlock()
	if err := <-s.ended; !errors.Is(err, unix.ENODEV) {
		return err
	}
	return nil
}

func (s *server) image(id uint64) *image {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.images[id]
}

func (s *server) remove(id uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if im := s.images[id]; im != nil {
		im.close()
		delete(s.images, id)
	}
}

// A Request has the arguments of any call. It is exported only for net/rpc: both ends are the same binary.
type Request struct {
	Image uint64
	// Path leads to a descriptor of the client.
	Path    string
	Note    []byte
	Extents []Extent
	Keep    bool
	Thread  int
}

// controller has the methods that a Client calls.
type controller struct{ *server }

func (c *controller) Add(r Request, id *uint64) error {
	file, err := unix.Open(r.Path, unix.O_RDWR|unix.O_DIRECT|unix.O_CLOEXEC, 0)
	if errors.Is(err, unix.EINVAL) { // its file system has no direct I/O
		file, err = unix.Open(r.Path, unix.O_RDWR|unix.O_CLOEXEC, 0)
	}
	if err != nil {
		return err
	}
	var st unix.Stat_t
	if err := unix.Fstat(file, &st); err != nil {
		return errors.Join(err, unix.Close(file))
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastID++
	*id, c.images[c.lastID] = c.lastID, newImage(file, st.Size)
	return nil
}

func (c *controller) Remove(r Request, _ *struct{}) error {
	c.remove(r.Image)
	return nil
}

func (c *controller) with(r Request, use func(*image) error) error {
	if im := c.image(r.Image); im != nil {
		return use(im)
	}
	return os.ErrClosed
}

func (c *controller) Share(r Request, _ *struct{}) error {
	return c.with(r, func(im *image) error {
		o, err := openOriginal(r.Path, r.Note)
		if err == nil {
			if err = im.share(o, r.Extents); err != nil {
				o.close()
			}
		}
		return err
	})
}

func (c *controller) Settle(r Request, _ *struct{}) error {
	return c.with(r, func(im *image) error { im.settle(r.Keep); return nil })
}

func (c *controller) Unchanged(r Request, u *Unchanged) error {
	return c.with(r, func(im *image) error { *u = im.unchanged(r.Extents); return nil })
}

func (c *controller) GiveUp(r Request, _ *struct{}) error {
	return c.with(r, func(im *image) error { im.giveUp(); return nil })
}

func (c *controller) IsReader(r Request, is *bool) error {
	return c.with(r, func(im *image) error {
		reading, _ := c.readers.images.Load(r.Thread)
		*is = reading == im
		return nil
	})
}
