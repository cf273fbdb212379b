package tracee

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// maxProcFile bounds what a hostile process can make us read: smaps of 65,530 mappings with ordinary paths fits.
const maxProcFile = 80 << 20

// Path returns the path of a file under /proc/pid.
func Path(pid int, name string) string { return "/proc/" + strconv.Itoa(pid) + "/" + name }

func procError(pid int, name string, err error) error {
	if errors.Is(err, unix.ESRCH) || errors.Is(err, unix.ENOENT) {
		return fmt.Errorf("%s: %w (%w)", Path(pid, name), ErrGone, err)
	}
	return fmt.Errorf("%s: %w", Path(pid, name), err)
}

// Open opens a file under /proc/pid. Like the other readers here, it reports a missing one as ErrGone.
func Open(pid int, name string, flags int) (int, error) {
	fd, err := unix.Open(Path(pid, name), flags|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, procError(pid, name, err)
	}
	return fd, nil
}

// ReadFile reads a file under /proc/pid, without the cost of an os.File.
func ReadFile(pid int, name string) (string, error) {
	fd, err := Open(pid, name, unix.O_RDONLY)
	if err != nil {
		return "", err
	}
	defer unix.Close(fd)
	var text strings.Builder
	var buf [8192]byte
	for text.Len() < maxProcFile {
		n, err := unix.Read(fd, buf[:])
		switch {
		case errors.Is(err, unix.EINTR):
		case err != nil:
			return "", procError(pid, name, err)
		case n == 0:
			return text.String(), nil
		default:
			text.Write(buf[:n])
		}
	}
	return "", procError(pid, name, unix.EFBIG)
}

// Readlink reads a link under /proc/pid.
func Readlink(pid int, name string) (string, error) {
	var buf [unix.PathMax + 16]byte
	n, err := unix.Readlink(Path(pid, name), buf[:])
	if err != nil {
		return "", procError(pid, name, err)
	}
	return string(buf[:n]), nil
}

// BorrowFD returns a descriptor of ours, for the caller to close, for one of a thread's.
func BorrowFD(tid, number int) (int, error) {
	pidfd, err := unix.PidfdOpen(tid, unix.PIDFD_THREAD) // the leader may have exited
	if err != nil {
		return -1, fmt.Errorf("pidfd of %d: %w", tid, err)
	}
	defer unix.Close(pidfd)
	ours, err := unix.PidfdGetfd(pidfd, number, 0)
	if err != nil {
		return -1, fmt.Errorf("taking descriptor %d of %d: %w", number, tid, err)
	}
	return ours, nil
}

// ListNumbers returns the numeric names in a directory under /proc/pid, such as "fd" or "task", in order.
func ListNumbers(pid int, dir string) ([]int, error) {
	fd, err := Open(pid, dir, unix.O_RDONLY|unix.O_DIRECTORY)
	if err != nil {
		return nil, err
	}
	defer unix.Close(fd)
	var numbers []int
	var buf [8192]byte
	for {
		n, err := unix.ReadDirent(fd, buf[:])
		if err != nil {
			return nil, procError(pid, dir, err)
		}
		if n == 0 {
			slices.Sort(numbers)
			return numbers, nil
		}
		_, _, names := unix.ParseDirent(buf[:n], -1, nil)
		for _, name := range names {
			if number, err := strconv.Atoi(name); err == nil {
				numbers = append(numbers, number)
			}
		}
	}
}

// Fields is the text of a file with lines of "key: value", such as status or fdinfo/N.
type Fields string

// ReadFields reads such a file under /proc/pid.
func ReadFields(pid int, name string) (Fields, error) {
	text, err := ReadFile(pid, name)
	return Fields(text), err
}

// All returns the value of every line with the key.
func (f Fields) All(key string) (values []string) {
	for line := range strings.Lines(string(f)) {
		if len(line) > len(key) && line[len(key)] == ':' && strings.HasPrefix(line, key) {
			values = append(values, strings.TrimSpace(line[len(key)+1:]))
		}
	}
	return values
}

// Get returns the value of the first line with the key, or "".
func (f Fields) Get(key string) string {
	rest, ok := strings.CutPrefix(string(f), key+":")
	if !ok {
		_, rest, _ = strings.Cut(string(f), "\n"+key+":")
	}
	line, _, _ := strings.Cut(rest, "\n")
	return strings.TrimSpace(line)
}

// Uints returns the numbers that a value starts with.
func (f Fields) Uints(key string, base int) (numbers []uint64) {
	for word := range strings.FieldsSeq(f.Get(key)) {
		n, err := strconv.ParseUint(word, base, 64)
		if err != nil {
			break
		}
		numbers = append(numbers, n)
	}
	return numbers
}

// Uint returns the last of Uints, or zero. For NSpid and its like, that is the id inside the sandbox.
func (f Fields) Uint(key string, base int) uint64 {
	numbers := f.Uints(key, base)
	if len(numbers) == 0 {
		return 0
	}
	return numbers[len(numbers)-1]
}

// Stat is /proc/pid/stat.
type Stat struct {
	Comm  string
	State byte
	rest  []string
}

// ReadStat reads the stat of one thread.
func ReadStat(tid int) (Stat, error) { return readStat(tid, "task/"+strconv.Itoa(tid)+"/stat") }

// ReadProcessStat reads the stat of a process, whose times are those of all its threads.
func ReadProcessStat(pid int) (Stat, error) { return readStat(pid, "stat") }

func readStat(tid int, name string) (Stat, error) {
	text, err := ReadFile(tid, name)
	if err != nil {
		return Stat{}, err
	}
	open, end := strings.IndexByte(text, '('), strings.LastIndexByte(text, ')')
	rest := strings.Fields(text[end+1:])
	if open < 0 || end < open || len(rest) < 50 {
		return Stat{}, fmt.Errorf("%s is malformed", Path(tid, "stat"))
	}
	return Stat{Comm: text[open+1 : end], State: rest[0][0], rest: rest}, nil
}

// Field returns a numeric field, numbered from 4 to 52 as in proc_pid_stat(5).
func (s Stat) Field(n int) int64 {
	if v, err := strconv.ParseInt(s.rest[n-3], 10, 64); err == nil {
		return v
	}
	v, _ := strconv.ParseUint(s.rest[n-3], 10, 64)
	return int64(v)
}
