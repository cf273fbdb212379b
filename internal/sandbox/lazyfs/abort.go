package lazyfs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// Abort breaks the connections whose devices a process holds, so kill all sandboxes first.
//
// A server that is killed while it gives the kernel a page can wait there for ever: the page is locked by a read that only
// it could have answered, and the connection lasts until it has gone. Unmount ends that too, for whoever has the mounts.
func Abort(pid int) error {
	// Its other threads have no descriptors any more.
	infos, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/fdinfo/*", pid))
	connections := map[string]bool{}
	for _, info := range infos {
		text, _ := os.ReadFile(info) // it may have been closed
		if _, rest, ok := strings.Cut(string(text), "\nfuse_connection:\t"); ok {
			connections[strings.TrimSpace(rest)] = true
		}
	}
	if len(connections) == 0 {
		connections = mountedConnections(pid)
	}
	var errs []error
	for connection := range connections {
		if err := abort(connection); err != nil && !errors.Is(err, unix.ENOENT) {
			errs = append(errs, fmt.Errorf("lazyfs: abort connection %s: %w", connection, err))
		}
	}
	return errors.Join(errs...)
}

// mountedConnections names the connections of the lazyfs mounts that a process can see, by their device numbers.
// It is for kernels before 6.16, where a device does not name its connection.
func mountedConnections(pid int) map[string]bool {
	connections := map[string]bool{}
	tables, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/mountinfo", pid))
	for _, table := range tables {
		text, _ := os.ReadFile(table) // the thread may be gone
		for line := range strings.Lines(string(text)) {
			if strings.Contains(line, " - fuse.lazyfs ") {
				connections[strings.TrimPrefix(strings.Fields(line)[2], "0:")] = true
			}
		}
	}
	return connections
}

func abort(connection string) error {
	context, err := unix.Fsopen("fusectl", unix.FSOPEN_CLOEXEC)
	if err != nil {
		return err
	}
	defer unix.Close(context)
	if err := unix.FsconfigCreate(context); err != nil {
		return err
	}
	control, err := unix.Fsmount(context, unix.FSMOUNT_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(control)
	fd, err := unix.Openat(control, connection+"/abort", unix.O_WRONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	_, err = unix.Write(fd, []byte("1"))
	return err
}
