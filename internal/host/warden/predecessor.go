package warden

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"
)

// A Lineage ends with its warden. So a daemon also leaves its incarnation in the host's directory, for the first daemon of the next warden.
// The directory may have been copied or moved to another machine meanwhile, so the note says where that incarnation ran.

const noteName = "incarnation"

// A place is where an incarnation runs.
type place struct {
	// Machine is the firmware's id of the machine, if it has one, and Boot the kernel's id of this boot.
	Machine, Boot string
	// Device and Inode are those of the directory that the warden has locked.
	Device, Inode uint64
	Address       string
}

type note struct {
	Incarnation string
	place
}

func placeOf(dir, address string) (place, error) {
	var stat unix.Stat_t
	err := unix.Stat(dir, &stat)
	boot, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	machine, _ := os.ReadFile("/sys/class/dmi/id/product_uuid") // some virtual machines have none
	return place{strings.TrimSpace(string(machine)), strings.TrimSpace(string(boot)), stat.Dev, stat.Ino, address}, errors.Join(err, bootErr)
}

// follows reports whether a warden that has started at p proves that one at earlier has ended.
func (p place) follows(earlier place) bool {
	if p.Boot == earlier.Boot {
		return p.Device == earlier.Device && p.Inode == earlier.Inode // it holds the same lock
	}
	// Some firmware gives many machines one id, so that alone is not enough.
	return p.Machine != "" && p.Machine == earlier.Machine && p.Inode == earlier.Inode && p.Address == earlier.Address
}

// TakePredecessor returns the incarnation that was last noted in dir if its warden is known to have ended, and otherwise "".
// The kernel has then killed its sandboxes, or does so within Grace.
func TakePredecessor(dir, address string) string {
	path := filepath.Join(dir, noteName)
	text, err := os.ReadFile(path)
	if err != nil {
		return ""
	}
	defer os.Remove(path)
	var last note
	here, err := placeOf(dir, address)
	if errors.Join(err, json.Unmarshal(text, &last)) != nil || !here.follows(last.place) {
		return ""
	}
	return last.Incarnation
}

// NoteIncarnation is for TakePredecessor. It does not wait for the disk: without a note, the lease is waited out.
func NoteIncarnation(dir, address, incarnation string) error {
	here, err := placeOf(dir, address)
	if err != nil {
		return err
	}
	text, err := json.Marshal(note{incarnation, here})
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, noteName), text, 0o600)
}
