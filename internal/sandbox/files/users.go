package files

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
)

// A User is an account of a sandbox's.
type User struct {
	Name, Home string
	UID, GID   uint32
	Groups     []uint32
}

var rootUser = User{Name: "root", Home: "/root"}

// LookUpUser understands "user" and "user:group", by name or number.
func (root Root) LookUpUser(spec string) (User, error) {
	if spec == "" || spec == "root" || spec == "0" {
		return rootUser, nil
	}
	name, group, hasGroup := strings.Cut(spec, ":")
	u, uid, gid := User{Name: name, Home: "/"}, name, "0"
	err := root.scanTable("/etc/passwd", 6, func(f [][]byte) (more bool) {
		if string(f[0]) != name && string(f[2]) != name {
			return true
		}
		u.Name, uid, gid, u.Home = string(f[0]), string(f[2]), string(f[3]), string(f[5])
		return false
	})
	if err != nil {
		return User{}, err
	}
	if hasGroup {
		gid = group
	}
	err = root.scanTable("/etc/group", 4, func(f [][]byte) (more bool) {
		if hasGroup && string(f[0]) == group {
			gid = string(f[2])
		}
		if !hasGroup && lists(f[3], u.Name) {
			if id, ok := parseID(string(f[2])); ok {
				u.Groups = append(u.Groups, id)
			}
		}
		return true
	})
	if err != nil {
		return User{}, err
	}
	var knownUser, knownGroup bool
	u.UID, knownUser = parseID(uid)
	u.GID, knownGroup = parseID(gid)
	if !knownUser || !knownGroup {
		return User{}, api.Errorf(api.Invalid, "the sandbox has no user %q", spec)
	}
	return u, nil
}

func parseID(s string) (uint32, bool) {
	id, err := strconv.ParseUint(s, 10, 32)
	return uint32(id), err == nil && id < jail.AllIDs
}

// lists reports whether a group's members include a user.
func lists(members []byte, user string) bool {
	for member := range bytes.SplitSeq(members, []byte(",")) {
		if string(member) == user {
			return true
		}
	}
	return false
}

// scanTable passes on the first fields of each line that has that many, in a file like /etc/passwd. They are good until row returns.
func (root Root) scanTable(name string, fields int, row func([][]byte) (more bool)) error {
	const longest = 1 << 20
	f, err := root.openRegular(name, unix.O_RDONLY)
	if errors.Is(err, unix.ENOENT) {
		return nil
	} else if err != nil {
		return fileError(name, err)
	}
	defer f.Close()
	lines, first := bufio.NewScanner(io.LimitReader(f, longest)), make([][]byte, fields)
	lines.Buffer(nil, longest+1)
	for lines.Scan() {
		rest, count := lines.Bytes(), 0
		if !utf8.Valid(rest) {
			rest = bytes.ToValidUTF8(rest, []byte("?"))
		}
		for more := true; more && count < fields; count++ {
			first[count], rest, more = bytes.Cut(rest, []byte(":"))
		}
		if count == fields && !row(first) {
			break
		}
	}
	return fileError(name, lines.Err())
}
