package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	blockSize = 4 << 10
	// inodeSize leaves room for all of overlayfs's attributes. One that needs a block can fail on a full disk, halfway
	// through a copy-up, and a file with several names then shows a wrong count of them.
	inodeSize = 512

	bytesPerInode = 16 << 10
	minInodes     = 128 << 10
	maxInodes     = 16 << 20
)

// dotsFirst is a seed for the hash by which ext4 lists a directory. With it "." and ".." come before all but one name in 400,000,
// as they do once the directory has been restored. So a listing can carry on there. See journal/bugs/listing-loses-its-dots.md.
const dotsFirst = "1b000000-ed5e-0d60-2e2e-2e2e78174e60"

// A shape is all that tells empty upper layers apart.
type shape struct {
	size   int64  // for the sandbox's use
	inodes uint64 // new files get numbers up to this
	clones bool   // its image is served, and so can share blocks
}

// shapeFor leaves room for new files' numbers above taken. Unused inodes cost
// nothing, since their tables are holes.
func shapeFor(size int64, taken uint64) shape {
	const unit = 1 << 20
	s := shape{size: (size + unit - 1) / unit * unit}
	s.inodes = min(max(uint64(s.size)/bytesPerInode, minInodes), maxInodes)
	for room := s.inodes / 2; taken < maxInodes && s.inodes < taken+room; {
		s.inodes *= 2
	}
	return s
}

// extentReserve is the room, beyond its size, that a layer keeps for extent trees. ext4 takes their blocks only when it
// writes data back, and drops the data if it finds none. A file needs one from its fifth extent on, so writing back in
// the order of offsets never takes more than a fifth of the size. See ErrExhausted for other orders.
func (s shape) extentReserve() int64 { return s.size / 4 }

// A template is an empty ext4, held as the few blocks that are not zero.
type template struct {
	shape shape
	size  int64
	runs  []run
}

type run struct {
	offset int64
	data   []byte
}

func mkfsPath() (string, error) {
	for _, name := range []string{"mkfs.ext4", "/usr/sbin/mkfs.ext4", "/sbin/mkfs.ext4"} {
		if path, err := exec.LookPath(name); err == nil {
			return path, nil
		}
	}
	return "", errors.New("mkfs.ext4 is missing: install e2fsprogs")
}

// children is held for reading while a child process may have our descriptors.
var children sync.RWMutex

// AwaitChildren is for one who has just closed a file that it wrote. Until its exec, a child has all of this process's
// descriptors, and a file that is open for writing cannot be run.
func AwaitChildren() {
	children.Lock()
	defer children.Unlock()
}

// startChild is cmd.Start. That returns as the child closes its descriptors, so it alone is too soon to let go.
// The caller may call closed once it has heard from the child.
func startChild(cmd *exec.Cmd) (closed func(), err error) {
	const longestClosing = time.Second
	children.RLock()
	closed = sync.OnceFunc(children.RUnlock)
	if err := cmd.Start(); err != nil {
		closed()
		return closed, err
	}
	time.AfterFunc(longestClosing, closed)
	return closed, nil
}

// runChild is cmd.CombinedOutput.
func runChild(cmd *exec.Cmd) ([]byte, error) {
	var output bytes.Buffer
	cmd.Stdout, cmd.Stderr = &output, &output
	closed, err := startChild(cmd)
	if err != nil {
		return nil, err
	}
	defer closed()
	err = cmd.Wait()
	return output.Bytes(), err
}

func format(dir string, s shape) (*template, error) {
	mkfs, err := mkfsPath()
	if err != nil {
		return nil, err
	}
	// Besides inode tables, ext4 takes bitmaps.
	size := s.size + s.extentReserve() + int64(s.inodes)*inodeSize
	size += size/8192 + 256<<10
	image, err := newImage(dir, size/blockSize*blockSize)
	if err != nil {
		return nil, err
	}
	defer func() { _ = image.Close() }()
	// Features are all named, so that the host's mke2fs.conf makes no difference.
	cmd := exec.Command(mkfs, "-q", "-F", "-m", "0",
		"-b", strconv.Itoa(blockSize), "-I", strconv.Itoa(inodeSize), "-N", strconv.FormatUint(s.inodes, 10),
		"-O", "none,extent,flex_bg,uninit_bg,sparse_super,sparse_super2,dir_index,dir_nlink,filetype,ext_attr,extra_isize,large_file,huge_file",
		"-E", "lazy_itable_init=1,nodiscard,num_backup_sb=0,hash_seed="+dotsFirst,
		fdPath(3))
	cmd.ExtraFiles = []*os.File{image}
	if output, err := runChild(cmd); err != nil {
		return nil, fmt.Errorf("mkfs.ext4: %w: %s", err, bytes.TrimSpace(output))
	}

	t := &template{shape: s, size: size / blockSize * blockSize}
	zeros := make([]byte, blockSize)
	err = dataRanges(int(image.Fd()), t.size, blockSize, func(start, end int64) error {
		for at := start; at < end; at += blockSize {
			block := make([]byte, blockSize)
			if _, err := image.ReadAt(block, at); err != nil {
				return err
			}
			switch last := len(t.runs) - 1; {
			case bytes.Equal(block, zeros):
			case last >= 0 && t.runs[last].offset+int64(len(t.runs[last].data)) == at:
				t.runs[last].data = append(t.runs[last].data, block...)
			default:
				t.runs = append(t.runs, run{at, block})
			}
		}
		return nil
	})
	return t, err
}

// inodeTables returns where the first inode table begins. Before it lie the superblock, the groups' descriptors and their bitmaps.
func (t *template) inodeTables() int64 {
	const inDescriptor = 8 // bg_inode_table_lo; the first descriptor follows the superblock's block
	return int64(binary.LittleEndian.Uint32(t.runs[0].data[blockSize+inDescriptor:])) * blockSize
}

// copyTo returns a new image of t in dir.
func (t *template) copyTo(dir string) (*os.File, error) {
	image, err := newImage(dir, t.size)
	if err != nil {
		return nil, err
	}
	for _, r := range t.runs {
		if _, err := image.WriteAt(r.data, r.offset); err != nil {
			return nil, errors.Join(err, image.Close())
		}
	}
	return image, nil
}

// newImage returns a sparse file that has no name.
func newImage(dir string, size int64) (*os.File, error) {
	image, err := os.OpenFile(dir, os.O_RDWR|unix.O_TMPFILE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := image.Truncate(size); err != nil {
		return nil, errors.Join(err, image.Close())
	}
	return image, nil
}

// dataRanges calls fn, in order, for ranges that cover all of a file but its
// holes. They start and end at multiples of align, or at size.
func dataRanges(fd int, size, align int64, fn func(start, end int64) error) error {
	for end := int64(0); end < size; {
		start, err := unix.Seek(fd, end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) || err == nil && start >= size {
			return nil
		} else if err != nil {
			return err
		}
		if end, err = unix.Seek(fd, start, unix.SEEK_HOLE); err != nil {
			return err
		}
		end = min((end+align-1)/align*align, size)
		if err := fn(start/align*align, end); err != nil {
			return err
		}
	}
	return nil
}
