package images

import (
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// Config says how to start a server.
type Config struct {
	// Dir gets the server's socket.
	Dir string
	// Mounts are directories of the caller's on which file systems of the images may be mounted, or beneath them.
	Mounts []string
	// Mount mounts a file system nowhere, and returns its descriptor.
	Mount func(kind string, options ...string) (int, error)
	// Start starts the server's process. running is called once that has answered, or failed to.
	Start func(*exec.Cmd) (running func(), err error)
}

// A Client is a connection to a server. It is safe for concurrent use.
type Client struct {
	rpc    *rpc.Client
	socket string
	mount  *os.File // nil unless it has started the server
	pid    int
	gone   atomic.Bool
}

// Start returns the client of a new server.
func Start(config Config) (_ *Client, err error) {
	c := &Client{socket: filepath.Join(config.Dir, "images-"+rand.Text())}
	defer func() {
		if err != nil {
			err = errors.Join(fmt.Errorf("start the image server: %w", err), c.Close())
		}
	}()
	removeDeadSockets(config.Dir)
	// Not os.Open, which would make the device non-blocking.
	fd, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	device := os.NewFile(uintptr(fd), "/dev/fuse")
	defer device.Close()
	mount, err := config.Mount("fuse", "source=images", "subtype=images", fmt.Sprint("fd=", fd),
		"rootmode=40700", "user_id=0", "group_id=0", "allow_other", fmt.Sprint("max_read=", longestRequest))
	if err != nil {
		return nil, err
	}
	c.mount = os.NewFile(uintptr(mount), "images")
	listener, err := openSocket(c.socket, func(fd int, address unix.Sockaddr) error {
		return errors.Join(unix.Bind(fd, address), unix.Listen(fd, 16))
	})
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	cmd := exec.Command("/proc/self/exe", config.Mounts...)
	cmd.Args[0], cmd.Stderr, cmd.ExtraFiles = serverName, os.Stderr, []*os.File{device, listener}
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS, Setpgid: true}
	running, err := config.Start(cmd)
	if err != nil {
		return nil, err
	}
	defer running()
	_, _ = device.Close(), listener.Close() // so that its death ends every wait for it
	c.pid = cmd.Process.Pid
	go func() {
		_ = cmd.Wait() // it has said why
		c.gone.Store(true)
		_ = os.Remove(c.socket) // or else the next server does
	}()
	if err := errors.Join(unix.Fstatfs(mount, new(unix.Statfs_t)), c.dial()); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *Client) dial() error {
	conn, err := openSocket(c.socket, unix.Connect)
	if err == nil {
		c.rpc = rpc.NewClient(conn)
	}
	return err
}

// openSocket goes through the path's directory, as an address has room for only a short one.
func openSocket(path string, use func(fd int, address unix.Sockaddr) error) (*os.File, error) {
	dir, err := unix.Open(filepath.Dir(path), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(dir)
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	if err := use(fd, &unix.SockaddrUnix{Name: fmt.Sprintf("/proc/self/fd/%d/%s", dir, filepath.Base(path))}); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return os.NewFile(uintptr(fd), path), nil
}

// removeDeadSockets removes those of servers that have outlived their clients, and ended since.
func removeDeadSockets(dir string) {
	entries, _ := os.ReadDir(dir) // they only take a name
	for _, entry := range entries {
		if path := filepath.Join(dir, entry.Name()); entry.Type() == os.ModeSocket {
			if conn, err := openSocket(path, unix.Connect); err == nil {
				_ = conn.Close()
			} else if errors.Is(err, unix.ECONNREFUSED) {
				_ = os.Remove(path)
			}
		}
	}
}

// PID is the server's process.
func (c *Client) PID() int { return c.pid }

// Gone reports whether the server has ended. Every request of its images then fails.
func (c *Client) Gone() bool { return c.gone.Load() }

// Knock returns once the server has answered a request of the kernel, or has ended.
func (c *Client) Knock() {
	_ = c.withMount(func(mount int) error { return unix.Fstatfs(mount, new(unix.Statfs_t)) }) // any answer will do
}

// withMount fails once the client is closed.
func (c *Client) withMount(use func(mount int) error) error {
	raw, err := c.mount.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Control(func(fd uintptr) { err = use(int(fd)) })
	return errors.Join(closed, err)
}

// Close lets the server end once its images have been released.
func (c *Client) Close() (err error) {
	if c.rpc != nil {
		if err = c.rpc.Close(); errors.Is(err, rpc.ErrShutdown) {
			err = nil
		}
	}
	if c.mount != nil {
		err = errors.Join(err, c.mount.Close())
	}
	return err
}

// An Image is one that a server has. It is good until the file that Serve returned, and any loop device on that, is closed.
type Image struct {
	client *Client
	id     uint64
}

// Serve returns a file with the contents of real, which only the server may use from then on.
func (c *Client) Serve(real *os.File) (*os.File, *Image, error) {
	im := &Image{client: c}
	if err := im.call("Add", Request{Path: pathOf(int(real.Fd()))}, &im.id); err != nil {
		return nil, nil, err
	}
	var fd int
	err := c.withMount(func(mount int) (err error) {
		fd, err = unix.Openat(mount, strconv.FormatUint(im.id, 10), unix.O_RDWR|unix.O_CLOEXEC, 0)
		return err
	})
	if err != nil {
		return nil, nil, errors.Join(fmt.Errorf("open a served image: %w", err), im.call("Remove", Request{}, &struct{}{}))
	}
	return os.NewFile(uintptr(fd), "image"), im, nil
}

// An Address lets another process find an Image.
type Address struct {
	Socket string
	ID     uint64
}

// Address is good while the image is.
func (im *Image) Address() Address { return Address{im.client.socket, im.id} }

// Dial returns the image at an address, and the client to close after its use.
func Dial(address Address) (*Image, *Client, error) {
	c := &Client{socket: address.Socket}
	if err := c.dial(); err != nil {
		return nil, nil, fmt.Errorf("reach the image server: %w", err)
	}
	return &Image{c, address.ID}, c, nil
}

// Share has extents read from a file that never changes, and calls prepare. Writes to them are ignored until that
// returns. If it fails, they are the image's own again. One image must have one Share at a time.
func (im *Image) Share(original int, note []byte, extents []Extent, prepare func() error) error {
	if err := im.call("Share", Request{Path: pathOf(original), Note: note, Extents: extents}, &struct{}{}); err != nil {
		return err
	}
	err := prepare()
	return errors.Join(err, im.call("Settle", Request{Keep: err == nil}, &struct{}{}))
}

// Unchanged takes the extents of a file, and answers for a part of them at a time. It knows nothing of writes that are still in the page cache.
func (im *Image) Unchanged(extents []Extent) iter.Seq2[Unchanged, error] {
	const mostAsked = 1 << 30 // bounds the server's answer
	return func(yield func(Unchanged, error) bool) {
		var asked []Extent
		room := int64(mostAsked)
		for i, e := range extents {
			for e.Length > 0 {
				part := e.within(e.At, e.At+room)
				asked, room, e = append(asked, part), room-part.Length, e.within(part.end(), e.end())
				if room > 0 && i < len(extents)-1 {
					continue
				}
				var u Unchanged
				if err := im.call("Unchanged", Request{Extents: asked}, &u); !yield(u, err) {
					return
				}
				asked, room = nil, mostAsked
			}
		}
	}
}

// GiveUp makes every read of a shared block fail, also those that are waiting.
func (im *Image) GiveUp() {
	_ = im.call("GiveUp", Request{}, &struct{}{}) // without the server they fail too
}

// IsReader reports whether a thread is the server's, and is reading an original for this image.
func (im *Image) IsReader(thread int) (is bool) {
	return im.call("IsReader", Request{Thread: thread}, &is) == nil && is
}

// Gone is that of its client.
func (im *Image) Gone() bool { return im.client.Gone() }

func (im *Image) call(method string, r Request, reply any) error {
	r.Image = im.id
	if err := im.client.rpc.Call("Images."+method, r, reply); err != nil {
		return fmt.Errorf("image server: %s: %w", method, err)
	}
	return nil
}

func pathOf(fd int) string { return fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), fd) }
