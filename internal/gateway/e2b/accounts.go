package e2b

import (
	"cmp"
	"context"
	"path"
	"strconv"
	"strings"

	"github.com/forkyard/forkyard/api"
)

// defaultUser is whom E2B acts as, in an image that has such a user and names no other.
const defaultUser = "user"

// accounts are the rows of a sandbox's /etc/passwd and /etc/group, by name and by number.
type accounts struct{ users, groups map[string]account }

type account struct{ name, home string }

func (g *guest) readAccounts(ctx context.Context, file string) (map[string]account, error) {
	data, err := g.readSmall(ctx, file, 256<<10)
	if kind := api.KindOf(g.explain(ctx, err)); err != nil && kind != api.NotFound && kind != api.Invalid {
		return nil, err
	}
	rows := map[string]account{}
	for line := range strings.Lines(string(data)) {
		if fields := append(strings.Split(line, ":"), "", "", "", "", ""); fields[2] != "" {
			for _, key := range []string{fields[0], fields[2]} {
				rows[key] = cmp.Or(rows[key], account{fields[0], fields[5]})
			}
		}
	}
	return rows, nil
}

// knownAccounts reads the files again if what is cached is not enough.
func (g *guest) knownAccounts(ctx context.Context, enough func(*accounts) bool) (known *accounts, err error) {
	if known = g.accounts.Load(); known != nil && enough(known) {
		return known, nil
	}
	known = &accounts{}
	if known.users, err = g.readAccounts(ctx, "/etc/passwd"); err != nil {
		return nil, err
	}
	if known.groups, err = g.readAccounts(ctx, "/etc/group"); err != nil {
		return nil, err
	}
	g.accounts.Store(known)
	return known, nil
}

// actor is whom a request acts as, and where.
type actor struct{ user, home, workdir string }

func (g *guest) actor(ctx context.Context) (actor, error) {
	user := cmp.Or(g.username, g.spec.User)
	name, _, _ := strings.Cut(user, ":")
	_, notNumber := strconv.Atoi(name)
	exists := func(a *accounts) bool {
		return name == "" || name == "root" || notNumber == nil || a.users[name].name != ""
	}
	known, err := g.knownAccounts(ctx, exists)
	if err != nil {
		return actor{}, err
	}
	if !exists(known) {
		return actor{}, api.Errorf(api.Unauthenticated, "invalid username: '%s'", name)
	}
	if user == "" {
		user = cmp.Or(known.users[defaultUser].name, "0")
		name = user
	}
	home := cmp.Or(known.users[name].home, "/")
	return actor{user, home, cmp.Or(g.spec.Workdir, home)}, nil
}

// resolve makes a path absolute.
func (a actor) resolve(name string) string {
	switch {
	case path.IsAbs(name):
		return path.Clean(name)
	case name == "~" || strings.HasPrefix(name, "~/"):
		return path.Join(a.home, name[1:])
	}
	return path.Join(a.workdir, name)
}
