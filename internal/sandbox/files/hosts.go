package files

import (
	"errors"
	"io"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/egress"
)

// NameServices adds those of names to /etc/hosts that it lacks.
func (root Root) NameServices(names []string) error {
	const hosts, mostRead = "/etc/hosts", 1 << 20
	var old []byte
	if f, err := root.openRegular(hosts, unix.O_RDONLY); err == nil {
		old, err = io.ReadAll(io.LimitReader(f, mostRead))
		if err := errors.Join(err, f.Close()); err != nil {
			return fileError(hosts, err)
		}
	}
	var lines string
	for _, name := range names {
		if line := egress.ServiceAddr.String() + "\t" + name + "\n"; !strings.Contains("\n"+string(old), "\n"+line) {
			lines += line
		}
	}
	if lines == "" {
		return nil
	}
	if len(old) > 0 && old[len(old)-1] != '\n' {
		lines = "\n" + lines
	}
	f, err := root.Create(hosts, unix.O_APPEND, rootUser)
	if err != nil {
		return fileError(hosts, err)
	}
	_, err = f.WriteString(lines)
	return fileError(hosts, errors.Join(err, f.Close()))
}
