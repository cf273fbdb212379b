package disk_test

import (
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// TestRandomGenerations changes a disk at random, and checks after every few
// changes that a child is just like it. Now and then the child takes over.
func TestRandomGenerations(t *testing.T) {
	for _, withXattrs := range []bool{false, true} {
		t.Run(fmt.Sprint("xattrs=", withXattrs), func(t *testing.T) {
			t.Parallel()
			seed := rand.Uint64()
			t.Log("seed", seed)
			m := &monkey{rand.New(rand.NewPCG(seed, 0)), newHost(t).attach(snapshot.Tree{}), withXattrs}
			m.box.write("usr/local/a", "local")
			m.box.write("usr/a/a", "system")
			m.box.write("etc/a", "local")
			for range 60 {
				for range 1 + m.IntN(40) {
					m.step()
				}
				if m.IntN(3) == 0 {
					before := m.box.list()
					m.box.dropInodes()
					compare(t, before, m.box.list())
					m.box.dropInodes()
					m.box.capture()
				}
				child := m.box.fork()
				if m.IntN(4) == 0 {
					child, m.box = m.box, child
				}
				child.close()
			}
		})
	}
}

type monkey struct {
	*rand.Rand
	box        *box
	withXattrs bool
}

func (m *monkey) bytes(n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(m.Uint32()), byte(m.Uint32())}).Read(b)
	return b
}

func (m *monkey) length() int { return m.IntN([]int{10, 5000, 5000, 200_000, 1_500_000}[m.IntN(5)]) }

// step does one thing. Many are impossible, and their errors are of no interest.
func (m *monkey) step() {
	var dirs, files, others []string
	check(fs.WalkDir(os.DirFS(m.box.path("")), ".", func(name string, e fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case name == repository:
			return fs.SkipDir
		case e.IsDir():
			dirs = append(dirs, name)
		case e.Type().IsRegular():
			files = append(files, name)
		default:
			others = append(others, name)
		}
		return err
	}))
	pick := func(lists ...[]string) string {
		list := lists[m.IntN(len(lists))]
		if len(list) == 0 {
			return m.box.path("missing/missing")
		}
		return m.box.path(list[m.IntN(len(list))])
	}
	// Few names, so that new things often land where old ones are or were. Some start layers in lazyfs.
	fresh := path.Join(pick(dirs), []string{"a", "b", "etc", "local", "usr"}[m.IntN(5)])
	anything := pick(dirs, files, files, others)
	open := func(name string, flags int, use func(fd int)) {
		if fd, err := unix.Open(name, flags|unix.O_RDWR|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0o644); err == nil {
			use(fd)
			check(unix.Close(fd))
		}
	}
	switch m.IntN(24) {
	case 0, 1, 2:
		_ = unix.Mkdir(fresh, 0o755)
	case 3, 4, 5, 6:
		open(fresh, unix.O_CREAT|unix.O_EXCL, func(fd int) { must(unix.Write(fd, m.bytes(m.length()))) })
	case 7, 8:
		open(pick(files), unix.O_TRUNC*m.IntN(2), func(fd int) { must(unix.Pwrite(fd, m.bytes(m.IntN(9000)), int64(m.length()))) })
	case 9:
		_ = unix.Truncate(pick(files), int64(m.length()))
	case 10:
		mode := []uint32{0, unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE, unix.FALLOC_FL_ZERO_RANGE}[m.IntN(3)]
		open(pick(files), 0, func(fd int) { _ = unix.Fallocate(fd, mode, int64(m.length()), int64(m.length())) })
	case 11, 12, 13:
		_ = unix.Link(pick(files, files, others), fresh)
	case 14, 15:
		_ = unix.Rename(anything, fresh)
	case 16:
		_ = unix.Renameat2(unix.AT_FDCWD, anything, unix.AT_FDCWD, pick(dirs, files), uint(m.IntN(2)*unix.RENAME_EXCHANGE))
	case 17:
		_ = unix.Unlink(pick(files, others))
	case 18:
		if m.IntN(3) == 0 && len(dirs) > 1 {
			doomed := pick(dirs[1:])
			check(os.RemoveAll(doomed), unix.Mkdir(doomed, 0o700))
		}
	case 19:
		_ = unix.Symlink("/nowhere/at/all", fresh)
	case 20:
		_ = unix.Mknod(fresh, []uint32{unix.S_IFIFO, unix.S_IFSOCK, unix.S_IFCHR, unix.S_IFBLK}[m.IntN(4)]|0o600, int(unix.Mkdev(300, 70000)))
	case 21:
		_ = unix.Lchown(anything, m.IntN(65536), m.IntN(65536))
		_ = unix.Chmod(pick(dirs, files), m.Uint32N(0o10000))
	case 22:
		when := func() unix.Timespec { return unix.Timespec{Sec: m.Int64N(1<<33) - 1<<30, Nsec: m.Int64N(1e9)} }
		_ = unix.UtimesNanoAt(unix.AT_FDCWD, anything, []unix.Timespec{when(), when()}, unix.AT_SYMLINK_NOFOLLOW)
	case 23:
		if m.withXattrs {
			_ = unix.Lsetxattr(anything, fmt.Sprint("user.", m.IntN(2)), m.bytes(m.IntN(400)), 0)
			_ = unix.Lremovexattr(pick(dirs, files), "user.0")
		}
	}
}
