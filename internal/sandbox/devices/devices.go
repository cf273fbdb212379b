// Package devices lists what a sandbox has in /dev.
//
// That is a directory of the sandbox's disk, so that programs can add to it, as a syslog daemon adds /dev/log, and a
// capture keeps what they add. No device can be opened on the disk, so a jail mounts each over an empty file.
// journal/dev-and-ids.md has the alternatives.
package devices

import "golang.org/x/sys/unix"

// Numbers has the character devices, by name.
var Numbers = map[string]uint64{
	"null": unix.Mkdev(1, 3), "zero": unix.Mkdev(1, 5), "full": unix.Mkdev(1, 7),
	"random": unix.Mkdev(1, 8), "urandom": unix.Mkdev(1, 9), "tty": unix.Mkdev(5, 0),
}

// Links has the targets of the symbolic links, by name.
var Links = map[string]string{
	"fd": "/proc/self/fd", "stdin": "/proc/self/fd/0", "stdout": "/proc/self/fd/1", "stderr": "/proc/self/fd/2",
	"ptmx": "pts/ptmx",
}

// MemoryDir is a tmpfs. /dev/shm is on the disk, so that forks share its files, but glibc before 2.34 keeps semaphores
// and shared memory only on a tmpfs. It takes the first that /proc/mounts lists, and this must be that.
const MemoryDir = "/dev/" + memoryName

const memoryName = ".shm"

// Directories has the modes of the directories, by name. Each is a mount point.
var Directories = map[string]uint32{"pts": 0o755, "shm": 0o1777, memoryName: 0o755}

// IsMountPoint reports whether a jail mounts something on that name in /dev.
func IsMountPoint(name string) bool { return Numbers[name] != 0 || Directories[name] != 0 }
