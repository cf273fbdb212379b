package warden

import (
	"errors"
	"os"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
)

// A daemon may start a fifth process, the image server, through which some disks are written back. On cgroup v1 a process at
// a memory limit waits for write-back, so that one has a group beside the host's, with no limit. It also has to outlive its daemon,
// for the next to salvage those disks. It ends by itself with the last of them.

// imagesShare is the part of a host's memory that is kept out of its limit for the image server.
const imagesShare = 256

// imagesGroup makes the group if it is missing.
func imagesGroup(own *cgroup.Group, host string) (*cgroup.Group, error) {
	return own.Child("images-of-" + host)
}

// removeImagesGroup is for a host that has no disks any more.
func removeImagesGroup(own *cgroup.Group, host string) error {
	group, err := imagesGroup(own, host)
	if err != nil {
		return err
	}
	return errors.Join(kill(group, killTimeout), group.Remove())
}

// PlaceImageServer moves a process into the image server's group.
func (d *Daemon) PlaceImageServer(pid int) error {
	own, err := cgroup.Open(os.Getenv(ownVariable))
	if err != nil {
		return err
	}
	group, err := imagesGroup(own, os.Getenv(nameVariable))
	if err != nil {
		return err
	}
	d.images.Store(group)
	return group.Add(pid)
}

// AvoidWriteBack keeps the daemon and lazyfs from waiting for sandboxes' write-back, until undo has succeeded.
func (d *Daemon) AvoidWriteBack() (undo func() error) {
	return d.Whole.AvoidWriteBack(d.Ceiling, d.Services)
}

// Usage is that of all the host's processes.
func (d *Daemon) Usage() (cgroup.Usage, error) {
	usage, err := d.Whole.Usage()
	if images := d.images.Load(); images != nil {
		usage.CPUMicros += images.CPUMicros()
	}
	return usage, err
}
