package image

import (
	"archive/tar"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// xattrRecord prefixes the PAX records that hold extended attributes.
const xattrRecord = "SCHILY.xattr."

// writeDir archives the files under root, with their owners, hard links and extended attributes.
func writeDir(w *tar.Writer, root string) error {
	root, err := filepath.EvalSymlinks(root)
	if err != nil {
		return err
	}
	firstName := map[[2]uint64]string{} // by device and inode
	return filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.Mode()&(fs.ModeSocket|fs.ModeDevice) != 0 {
			return err
		}
		h, err := headerOf(path, info)
		if err != nil {
			return err
		}
		if h.Name, err = filepath.Rel(root, path); err != nil {
			return err
		}
		if st := info.Sys().(*syscall.Stat_t); st.Nlink > 1 && !info.IsDir() {
			inode := [2]uint64{st.Dev, st.Ino}
			if first, ok := firstName[inode]; ok {
				h.Typeflag, h.Linkname, h.Size = tar.TypeLink, first, 0
			} else {
				firstName[inode] = h.Name
			}
		}
		if err := w.WriteHeader(h); err != nil || h.Typeflag != tar.TypeReg {
			return err
		}
		f, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
		if err != nil {
			return err
		}
		defer f.Close()
		if _, err := io.CopyN(w, f, h.Size); err != nil {
			return fmt.Errorf("reading %s: %w", path, err)
		}
		return nil
	})
}

func headerOf(path string, info fs.FileInfo) (h *tar.Header, err error) {
	var link string
	if info.Mode()&fs.ModeSymlink != 0 {
		if link, err = os.Readlink(path); err != nil {
			return nil, err
		}
	}
	if h, err = tar.FileInfoHeader(info, link); err != nil {
		return nil, err
	}
	h.Format, h.PAXRecords = tar.FormatPAX, map[string]string{}
	if n, _ := unix.Llistxattr(path, nil); n <= 0 {
		return h, nil // it has none, or its file system has no such thing
	}
	buf := make([]byte, 64<<10) // the kernel's limit on the list, and on each value
	n, err := unix.Llistxattr(path, buf)
	if err != nil {
		return nil, fmt.Errorf("listing attributes of %s: %w", path, err)
	}
	for _, key := range strings.FieldsFunc(string(buf[:n]), func(r rune) bool { return r == 0 }) {
		if n, err = unix.Lgetxattr(path, key, buf); err != nil {
			return nil, fmt.Errorf("reading attribute %s of %s: %w", key, path, err)
		}
		h.PAXRecords[xattrRecord+key] = string(buf[:n])
	}
	return h, nil
}
