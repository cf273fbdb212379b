package files

import (
	"errors"
	"path"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
)

// maxLinks is how many the kernel follows in one path.
const maxLinks = 40

// maxSteps bounds the parts of all the paths at which one call looks, as no capture can begin during it. The deepest path takes a quarter.
const maxSteps = 1 << 23

// steps counts those parts.
type steps int

func (s *steps) lookAt(name string) error {
	if len(name) >= unix.PathMax {
		return unix.ENAMETOOLONG
	}
	if *s += steps(strings.Count(name, "/")); *s > maxSteps {
		return api.Errorf(api.LimitExceeded, "one call cannot go through so many very deep paths; use a command")
	}
	return nil
}

// isOffDisk reports whether programs see a clean path on another file system.
func isOffDisk(name string) bool {
	beneath := func(dir string) bool { return strings.HasPrefix(name+"/", dir+"/") }
	return beneath("/proc") || beneath("/sys") || beneath("/dev") && !beneath("/dev/shm")
}

func errOffDisk(name string) error {
	return api.Errorf(api.Invalid, "%s is not on the sandbox's disk; use a command to reach it", name)
}

// openExact fails with ELOOP rather than follow a link.
func (root Root) openExact(name string, flags int) (int, error) {
	return root.openHow(name, flags, 0, unix.RESOLVE_NO_SYMLINKS)
}

// look describes what has a name with no link before it. target is set for a link.
func (root Root) look(name string) (st unix.Stat_t, target string, err error) {
	fd, err := root.openExact(name, unix.O_PATH|unix.O_NOFOLLOW)
	if err != nil {
		return st, "", err
	}
	defer unix.Close(fd)
	if err = unix.Fstat(fd, &st); err != nil || st.Mode&unix.S_IFMT != unix.S_IFLNK {
		return st, "", err
	}
	text := make([]byte, unix.PathMax)
	n, err := unix.Readlinkat(fd, "", text)
	return st, string(text[:max(n, 0)]), err
}

// resolve returns the clean path, with no link in it, that an absolute one leads to. What cannot be looked at is taken
// for a directory. lastFlag is O_NOFOLLOW to leave a link at the end alone.
func (root Root) resolve(name string, lastFlag int, taken *steps) (string, error) {
	done, rest := "/", strings.Split(name, "/")
	for links := 0; len(rest) > 0; {
		next := path.Join(done, rest[0])
		rest = rest[1:]
		if err := taken.lookAt(next); err != nil {
			return "", err
		}
		_, target, _ := root.look(next)
		if target == "" || len(rest) == 0 && lastFlag == unix.O_NOFOLLOW {
			done = next
			continue
		}
		if links++; links > maxLinks {
			return "", unix.ELOOP
		}
		if path.IsAbs(target) {
			done = "/"
		}
		rest = append(strings.Split(target, "/"), rest...)
	}
	return done, nil
}

// checkLinks refuses a path that links lead off the disk. A file call would use a file there that no program can see.
func (root Root) checkLinks(name string, lastFlag int) error {
	fd, err := root.openExact(name, unix.O_PATH|lastFlag)
	if err == nil {
		unix.Close(fd)
	}
	if !errors.Is(err, unix.ELOOP) {
		return nil // the call meets any other failure itself
	}
	resolved, err := root.resolve(name, lastFlag, new(steps))
	if isOffDisk(resolved) {
		return errOffDisk(name + ", which leads to " + resolved + ",")
	}
	return err
}
