package files

import (
	"fmt"
	"strings"

	"golang.org/x/sys/unix"
)

const (
	// metadataPrefix is where E2B keeps a file's metadata, so programs written for it find them.
	metadataPrefix = "user.e2b."
	// ext4 keeps all of a file's attributes in one block.
	maxMetadata = 4 << 10
)

func metadataKeys(list []byte) (keys []string) {
	for name := range strings.SplitSeq(string(list), "\x00") {
		if key, ok := strings.CutPrefix(name, metadataPrefix); ok {
			keys = append(keys, key)
		}
	}
	return keys
}

// setMetadata replaces the metadata of an open file.
func setMetadata(fd int, metadata map[string]string) error {
	list := make([]byte, maxMetadata)
	n, _ := unix.Flistxattr(fd, list)
	for _, key := range metadataKeys(list[:max(n, 0)]) {
		if err := unix.Fremovexattr(fd, metadataPrefix+key); err != nil {
			return err
		}
	}
	for key, value := range metadata {
		if err := unix.Fsetxattr(fd, metadataPrefix+key, []byte(value), 0); err != nil {
			return err
		}
	}
	return nil
}

// metadataOf reads the metadata of an entry of the directory fd, or of fd itself
// if name is empty. It follows no link of the sandbox's, which could lead to the host.
func metadataOf(fd int, name string) (metadata map[string]string) {
	path, list, get := fmt.Sprintf("/proc/self/fd/%d", fd), unix.Listxattr, unix.Getxattr
	if name != "" {
		path, list, get = path+"/"+name, unix.Llistxattr, unix.Lgetxattr
	}
	if n, _ := list(path, nil); n <= 0 {
		return nil
	}
	buf := make([]byte, maxMetadata)
	n, _ := list(path, buf)
	for _, key := range metadataKeys(buf[:max(n, 0)]) {
		if n, err := get(path, metadataPrefix+key, buf); err == nil {
			if metadata == nil {
				metadata = map[string]string{}
			}
			metadata[strings.ToValidUTF8(key, "\uFFFD")] = strings.ToValidUTF8(string(buf[:n]), "\uFFFD")
		}
	}
	return metadata
}
