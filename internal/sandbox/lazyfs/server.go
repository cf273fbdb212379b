package lazyfs

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/rpc"
	"os"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/lazyfs/procstat"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

type server struct {
	ctx      context.Context // ends with the server
	chunks   *cache.Cache
	ranked   rankedTables
	volumes  [volumeCount]*filesystem
	upcalls  chan Upcall
	clientID atomic.Int64 // the client's pid
	proxyID  atomic.Int64 // see Client.AddProxy

	fillsTemporaries atomic.Bool // see skip.go
	toldOverlays     sync.Map    // the device numbers that the client has had in an Upcall
	announcesAll     atomic.Bool // see Client.AnnounceFirstTries

	lastToken atomic.Uint64
	verdicts  sync.Map // of chan unix.Errno, by token
	// Pieces are warmed a few at a time: those that a program is on its way to, the rest, and those of small files.
	wantedSlots, idleSlots, fileSlots chan struct{}

	usageTexts sync.Map // of chan []byte, by token
	damage     sync.Map // of damage, by the client's thread

	lookups, listings, reads, readBytes, warmedBytes, retries atomic.Int64
}

// Serve answers the kernel on the devices from Mount, and a Client on control,
// until the client hangs up or ctx ends. The process should then exit.
func Serve(ctx context.Context, devices []*os.File, control io.ReadWriteCloser, chunks *cache.Cache) error {
	if len(devices) != Devices {
		return fmt.Errorf("lazyfs: got %d devices, need %d", len(devices), Devices)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	s := &server{
		ctx:         ctx,
		chunks:      chunks,
		ranked:      newRankedTables(),
		upcalls:     make(chan Upcall, 256),
		wantedSlots: make(chan struct{}, max(warmPieces, runtime.NumCPU()/2)),
		fileSlots:   make(chan struct{}, max(fillWidth, runtime.NumCPU()/2)),
		idleSlots:   make(chan struct{}, max(2, runtime.NumCPU()/4)),
	}
	for v, device := range devices[:volumeCount] {
		fs := newFilesystem(s, volume(v))
		if err := fs.connect(device); err != nil {
			return fmt.Errorf("lazyfs: %w", err)
		}
		s.volumes[v] = fs
		go func() {
			fs.kernel.Serve()
			cancel(errors.New("lazyfs: unmounted"))
		}()
	}
	stats, err := s.connectStats(devices[volumeCount])
	if err != nil {
		return fmt.Errorf("lazyfs: %w", err)
	}
	go stats.Serve()
	calls := rpc.NewServer()
	if err := calls.RegisterName("Control", &controller{s}); err != nil {
		return err
	}
	go calls.ServeConn(hangup{control, func() { cancel(io.EOF) }})
	<-ctx.Done()
	if err := context.Cause(ctx); !errors.Is(err, io.EOF) && !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

func (fs *filesystem) connect(device *os.File) error {
	// go-fuse closes the descriptor that it is given.
	fd, err := unix.FcntlInt(device.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	fs.kernel, err = fuse.NewServer(fs, fmt.Sprint("/dev/fd/", fd), &fuse.MountOptions{
		// The kernel silently drops readahead once three quarters of this are in flight.
		MaxBackground:            4096,
		MaxWrite:                 maxRead,
		EnableSymlinkCaching:     true,
		ExplicitDataCacheControl: true,
		EnableAcl:                fs.volume == xattrVolume,
		IDMappedMount:            true,
		DisableSplice:            true,
		// Overlayfs finds the original of a copied file by its node id, even after the kernel has dropped it.
		ExtraCapabilities:    fuse.CAP_EXPORT_SUPPORT,
		DisabledCapabilities: fuse.CAP_PASSTHROUGH,
		Logger:               slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
		// The default answers EIO, which a program could take for a result.
		PanicHandler: func(v any) fuse.Status { panic(v) },
	})
	return err
}

func (s *server) connectStats(device *os.File) (*fuse.Server, error) {
	fd, err := unix.FcntlInt(device.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	return fuse.NewServer(procstat.New(s.askUsage), fmt.Sprint("/dev/fd/", fd), &fuse.MountOptions{
		MaxWrite:      snapshot.PageSize,
		DisableSplice: true,
		Logger:        slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	})
}

// hangup calls done when the other end is gone. net/rpc would wait for its calls first.
type hangup struct {
	io.ReadWriteCloser
	done func()
}

func (h hangup) Read(p []byte) (int, error) {
	n, err := h.ReadWriteCloser.Read(p)
	if err != nil {
		h.done()
	}
	return n, err
}
