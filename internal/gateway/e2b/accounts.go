package e2b

import (
	"bytes"
	"cmp"
	"context"
	"path"
	"strconv"
	"strings"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// defaultUser is whom E2B acts as, in an image that has such a user and names no other.
const defaultUser = "user"

// mostLabels is how many a sandbox can have.
const mostLabels = 32

// accounts are the rows of a sandbox's /etc/passwd and /etc/group, by name and by number.
type accounts struct{ users, groups map[string]account }

type account struct{ name, home string }

// Longer names and directories are passed over. These are the limits of glibc and Linux.
const maxAccountName, maxPath = 256, 4096

// maxCachedAccounts is in bytes.
const maxCachedAccounts = 128 << 20

const bytesPerAccount = 96

func (a *accounts) bytes() uint32 {
	size := bytesPerAccount
	for _, rows := range []map[string]account{a.users, a.groups} {
		for key, row := range rows {
			size += bytesPerAccount + len(key) + len(row.name) + len(row.home)
		}
	}
	return uint32(size)
}

func (g *guest) readAccounts(ctx context.Context, file string) (map[string]account, error) {
	data, err := g.readSmall(ctx, file, 256<<10)
	if kind := api.KindOf(g.explain(ctx, err)); err != nil && kind != api.NotFound && kind != api.Invalid {
		return nil, err
	}
	if err := g.memory.Take(ctx, int64(2*bytesPerAccount*bytes.Count(data, []byte("\n")))); err != nil {
		return nil, err
	}
	rows := map[string]account{}
	for line := range strings.Lines(string(data)) {
		fields := append(strings.SplitN(line, ":", 7), "", "", "", "", "")
		name, id, home := fields[0], fields[2], fields[5]
		if id == "" || len(name) > maxAccountName || len(home) > maxPath {
			continue
		}
		row := account{strings.Clone(name), strings.Clone(home)} // a part would keep the whole file
		for _, key := range []string{row.name, strings.Clone(id)} {
			rows[key] = cmp.Or(rows[key], row)
		}
	}
	return rows, nil
}

// knownAccounts reads the files again if what is cached is not enough.
func (g *guest) knownAccounts(ctx context.Context, enough func(*accounts) bool) (known *accounts, err error) {
	if known, _ = g.accounts.GetIfPresent(g.guestFacts); known != nil && enough(known) {
		return known, nil
	}
	if known, err = g.loadAccounts(ctx); err == nil {
		g.accounts.Set(g.guestFacts, known)
	}
	return known, err
}

func (g *guest) loadAccounts(ctx context.Context) (known *accounts, err error) {
	known = &accounts{}
	if known.users, err = g.readAccounts(ctx, "/etc/passwd"); err != nil {
		return nil, err
	}
	known.groups, err = g.readAccounts(ctx, "/etc/group")
	return known, err
}

// settleDefaultUser labels a new sandbox that lacks the default user, and its forks inherit the label.
// Otherwise a command that made the account would change whom later commands run as, but only where the accounts were read afresh.
func (h *Handler) settleDefaultUser(ctx context.Context, box *api.Sandbox) (*api.Sandbox, error) {
	if box.Spec.GetUser() != "" || box.Labels[labelNoUser] != "" || len(box.Labels) >= mostLabels {
		return box, nil
	}
	g := &guest{Handler: h, box: h.sandbox(box.Id), memory: answers.Open()}
	defer g.memory.Close()
	known, err := g.loadAccounts(ctx)
	if err == nil && known.users[defaultUser].name == "" {
		update := &api.UpdateRequest{Target: g.box.Target(), Labels: map[string]string{labelNoUser: "1"}}
		box, err = client.Call(ctx, h.yard, h.yard.Yard.Update, update)
	}
	if err != nil {
		return nil, err
	}
	h.accounts.Set(h.remember(box), known) // for its first command
	return box, nil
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
	g.known = known
	if user == "" {
		user = "0"
		if !g.noUser && known.users[defaultUser].name != "" {
			user = defaultUser
		}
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
