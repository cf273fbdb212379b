package files

import (
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"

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
	accounts, err := root.readTable("/etc/passwd", 6)
	if err != nil {
		return User{}, err
	}
	groups, err := root.readTable("/etc/group", 4)
	if err != nil {
		return User{}, err
	}
	name, group, hasGroup := strings.Cut(spec, ":")
	u, uid, gid := User{Name: name, Home: "/"}, name, "0"
	if i := slices.IndexFunc(accounts, func(f []string) bool { return f[0] == name || f[2] == name }); i >= 0 {
		u.Name, uid, gid, u.Home = accounts[i][0], accounts[i][2], accounts[i][3], accounts[i][5]
	}
	if hasGroup {
		gid = group
	}
	for _, f := range groups {
		if hasGroup && f[0] == group {
			gid = f[2]
		}
		if id, ok := parseID(f[2]); ok && !hasGroup && slices.Contains(strings.Split(f[3], ","), u.Name) {
			u.Groups = append(u.Groups, id)
		}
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

// readTable returns the lines of a file like /etc/passwd that have enough fields.
func (root Root) readTable(name string, fields int) (table [][]string, err error) {
	f, err := root.openRegular(name, unix.O_RDONLY)
	if errors.Is(err, unix.ENOENT) {
		return nil, nil
	} else if err != nil {
		return nil, fileError(name, err)
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, 1<<20))
	for line := range strings.SplitSeq(strings.ToValidUTF8(string(text), "?"), "\n") {
		if row := strings.Split(line, ":"); len(row) >= fields {
			table = append(table, row)
		}
	}
	return table, fileError(name, err)
}
