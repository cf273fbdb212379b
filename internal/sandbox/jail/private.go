package jail

import (
	"context"
	"crypto/rand"
	"errors"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// MakePrivate sees to it that each path, in a sticky directory, is a regular file that only the user and root can use.
// One of the user's own keeps its bytes. Whatever another has put there gives way to an empty one.
func (j *Jail) MakePrivate(ctx context.Context, uid, gid uint32, paths ...string) error {
	root, err := tracee.Open(j.pid, "root", unix.O_PATH)
	if err != nil {
		return err
	}
	defer unix.Close(root)
	for _, path := range paths {
		err := j.closeToOthers(root, path, uid)
		for tries := 0; errors.Is(err, ErrNotPrivate) && tries < 8; tries++ {
			if err = j.replaceFile(ctx, path, uid, gid); err == nil {
				err = j.closeToOthers(root, path, uid)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// ErrNotPrivate says that the jail's programs have kept MakePrivate from its work.
var ErrNotPrivate = errors.New("another program keeps taking its file's name")

func (j *Jail) closeToOthers(root int, path string, uid uint32) error {
	fd, err := tracee.OpenConfined(root, path, &unix.OpenHow{
		Flags: unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_SYMLINKS,
	})
	if errors.Is(err, unix.ENOENT) {
		return ErrNotPrivate
	} else if err != nil {
		return err
	}
	defer unix.Close(fd)
	var st unix.Stat_t
	if err := unix.Fstat(fd, &st); err != nil {
		return err
	}
	// Anybody can link to a file that they may write.
	if st.Mode&unix.S_IFMT != unix.S_IFREG || st.Uid != uint32(j.firstID)+uid || st.Nlink > 1 && st.Mode&0o022 != 0 {
		return ErrNotPrivate
	}
	return unix.Chmod("/proc/self/fd/"+strconv.Itoa(fd), 0o600)
}

// replaceFile leaves no moment in which the name is free.
func (j *Jail) replaceFile(ctx context.Context, path string, uid, gid uint32) error {
	t, fresh := j.factory.newTable(), path+"."+rand.Text()
	t.call(StepMakeFile, unix.SYS_MKNOD, fresh, unix.S_IFREG|0o600)
	t.call(StepMakeFile, unix.SYS_LCHOWN, fresh, uid, gid)
	t.call(StepMakeFile, unix.SYS_LINK, fresh, path).tolerate(unix.EEXIST)
	t.call(StepMakeFile, unix.SYS_RENAMEAT2, unix.AT_FDCWD, fresh, unix.AT_FDCWD, path, unix.RENAME_EXCHANGE).tolerate(unix.ENOENT)
	t.call(StepMakeFile, unix.SYS_UNLINK, fresh).tolerate(unix.ENOENT, unix.EISDIR)
	_, err := j.run(ctx, t, nil)
	return err
}

// Resize sets the size of a file that MakePrivate has made.
func (j *Jail) Resize(ctx context.Context, path string, size int) error {
	t := j.factory.newTable()
	t.call(StepMakeFile, unix.SYS_TRUNCATE, path, size)
	_, err := j.run(ctx, t, nil)
	return err
}

// StepMakeFile is the What of MakePrivate's CallError.
const StepMakeFile = "make a file"
