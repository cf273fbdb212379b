package warden

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
)

const (
	ceilingVariable  = "FORKYARD_CEILING_CGROUP"
	wholeVariable    = "FORKYARD_HOST_CGROUP"
	servicesVariable = "FORKYARD_SERVICES_CGROUP"
	ownVariable      = "FORKYARD_WARDEN_CGROUP"
	nameVariable     = "FORKYARD_HOST_CGROUP_NAME"
	firstInherited   = 3
)

// Daemon is what the warden hands to the daemon.
type Daemon struct {
	// Control is the daemon's connection to lazyfs.
	Control  *os.File
	Fence    *Fence
	Keeper   *Keeper
	Lineage  Lineage
	Listener net.Listener
	// Ceiling holds the sandboxes, Services the host's own processes, and Whole both.
	Ceiling, Services, Whole *cgroup.Group

	images atomic.Pointer[cgroup.Group] // nil until it is needed
}

// InheritDaemon takes over what the warden handed to this process.
func InheritDaemon() (*Daemon, error) {
	files := inherit(5)
	defer files[3].Close()
	defer files[2].Close()
	d := &Daemon{Control: files[0], Keeper: &Keeper{}}
	var errs [7]error
	d.Ceiling, errs[0] = cgroup.Open(os.Getenv(ceilingVariable))
	d.Whole, errs[1] = cgroup.Open(os.Getenv(wholeVariable))
	d.Services, errs[4] = cgroup.Open(os.Getenv(servicesVariable))
	d.Listener, errs[2] = net.FileListener(files[2])
	d.Keeper.warden, errs[5] = unixConn(files[3])
	errs[3] = dieWith(firstInherited + len(files))
	d.Lineage, errs[6] = inheritLineage(firstInherited + len(files) + 1)
	if err := errors.Join(errs[:]...); err != nil {
		return nil, fmt.Errorf("only `forkyard host` can start a daemon: %w", err)
	}
	d.Fence = newFence(files[1], files[4])
	return d, nil
}

// InheritFiles returns lazyfs's connection to the daemon, and its n FUSE devices.
func InheritFiles(n int) (control *os.File, devices []*os.File) {
	files := inherit(1 + n)
	return files[0], files[1:]
}

func inherit(n int) (files []*os.File) {
	for fd := firstInherited; fd < firstInherited+n; fd++ {
		files = append(files, inheritOne(fd))
	}
	return files
}

func inheritOne(fd int) *os.File {
	unix.CloseOnExec(fd)
	return os.NewFile(uintptr(fd), "inherited")
}
