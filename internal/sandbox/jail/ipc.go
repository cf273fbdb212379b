package jail

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// RemoveIPC removes the jail's System V objects. A segment that is attached lasts until it no longer is.
func (j *Jail) RemoveIPC() error {
	return j.inNamespace("ipc", unix.CLONE_NEWIPC, func() error {
		for kind, control := range map[string]uintptr{"shm": unix.SYS_SHMCTL, "msg": unix.SYS_MSGCTL, "sem": unix.SYS_SEMCTL} {
			table, err := os.ReadFile("/proc/sysvipc/" + kind) // of this thread's namespace
			if err != nil {
				return err
			}
			for line := range strings.Lines(string(table)) {
				id, err := strconv.Atoi(strings.Fields(line)[1])
				if err != nil {
					continue // the heading
				}
				// IPC_RMID is zero, whichever argument is the command.
				if _, _, errno := unix.Syscall(control, uintptr(id), unix.IPC_RMID, unix.IPC_RMID); errno != 0 && !errors.Is(errno, unix.EINVAL) && !errors.Is(errno, unix.EIDRM) {
					return fmt.Errorf("remove %s %d: %w", kind, id, errno)
				}
			}
		}
		return nil
	})
}
