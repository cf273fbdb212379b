package process

import (
	"slices"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// An open for writing changes an inherited file's ctime. To hide that and no real change, the copy's ctime must be noted
// before anybody can write. So we make the call with the sandbox stopped, and wait until a change would get another ctime.

// ctimeBefore returns zero unless the thread is opening a small file without truncating it.
func (s *Sandbox) ctimeBefore(up CopyUp) int64 {
	c := observe(up.TID).call
	if s.edition() == stubs.First || up.Size > 16<<20 || c.nr != unix.SYS_OPENAT || c.args[2]&unix.O_TRUNC != 0 {
		return 0
	}
	file := s.fileBeingCopied(up.TID, up.Ino)
	if file == nil {
		return 0
	}
	defer file.Close()
	var st unix.Stat_t
	_ = unix.Fstat(int(file.Fd()), &st) // then it is zero
	return st.Ctim.Nano()
}

func (s *Sandbox) noteCtime(t *thread, ino uint64, before int64) {
	var st unix.Stat_t
	if before == 0 || int64(t.Regs.Rax) < 0 || unix.Stat(tracee.Path(t.TID, "fd/"+strconv.Itoa(int(t.Regs.Rax))), &st) != nil {
		return
	}
	for readClock(unix.CLOCK_REALTIME_COARSE) <= st.Ctim.Nano() { // Linux 6.12 has no finer stamps
		time.Sleep(200 * time.Microsecond)
	}
	disk, _ := s.mountedDisk() // it is known
	disk.Ctimes = append(slices.Clone(disk.Ctimes), stubs.Ctime{Inode: uint32(ino), Copy: st.Ctim.Nano(), Shown: before})
	disk.Ctimes = disk.Ctimes[max(len(disk.Ctimes)-stubs.MaxCtimes, 0):]
	s.mounted.Store(&disk)
}
