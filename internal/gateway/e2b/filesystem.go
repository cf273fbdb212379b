package e2b

import (
	"cmp"
	"context"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/quota"
)

// maxListed bounds the files of one listing or watch.
const maxListed = 100_000

// answers bounds a gateway's memory for listings and watches. A sandbox chooses the length of every name, link and attribute.
var answers = &quota.Pool{What: "memory for one listing", Size: 256 << 20, Most: 192 << 20, Patience: 20 * time.Second}

// About what these take, beside their text.
const bytesPerInfo, bytesPerEntry, bytesPerEvent, bytesPerSighting = 256, 768, 400, 128

// holdText charges an object of an answer, which has these strings. JSON writes some bytes as six, and its buffer is copied.
func (g *guest) holdText(ctx context.Context, bytes int, texts ...string) error {
	const copies = 4
	for _, text := range texts {
		for _, r := range text {
			if r < ' ' || r > '~' || strings.ContainsRune(`<>&"\`, r) {
				bytes += 5 * copies
			}
			bytes += copies
		}
	}
	return g.memory.Take(ctx, int64(bytes))
}

type pathRequest struct {
	Path, Source, Destination string
	Depth                     int
}

func isDir(info *api.FileInfo) bool  { return info.GetMode()&syscall.S_IFMT == syscall.S_IFDIR }
func isLink(info *api.FileInfo) bool { return info.GetMode()&syscall.S_IFMT == syscall.S_IFLNK }

// follow returns where the link at name finally leads. A dangling link has no info. The path is not clean, as ".." may follow a link.
func (g *guest) follow(ctx context.Context, name string, info *api.FileInfo) (_ string, _ *api.FileInfo, err error) {
	for hops := 0; isLink(info) && hops < 40; hops++ {
		dir, _ := path.Split(strings.TrimRight(name, "/"))
		if name = dir + info.Link; path.IsAbs(info.Link) {
			name = info.Link
		}
		info, err = g.box.Stat(ctx, name)
	}
	if kind := api.KindOf(err); kind == api.Invalid || kind == api.NotFound {
		err = g.checkExists(ctx)
	}
	return name, info, err
}

// checkExists tells a file that is not found from a sandbox that is not. It needs no etcd.
func (g *guest) checkExists(ctx context.Context) error {
	_, err := g.box.Stat(ctx, "/")
	return err
}

// entry describes a file as envd does: a link has the type and mode of its target.
func (g *guest) entry(ctx context.Context, name string, info *api.FileInfo) (object, error) {
	uid, gid := strconv.Itoa(int(info.Uid)), strconv.Itoa(int(info.Gid))
	owner, group := cmp.Or(g.known.users[uid].name, uid), cmp.Or(g.known.groups[gid].name, gid)
	texts := []string{name, path.Base(name), owner, group}
	target, final, err := g.follow(ctx, name, info)
	if err != nil {
		return nil, err
	}
	entry := object{
		"name": path.Base(name), "path": name, "size": strconv.FormatUint(info.Size, 10), "modifiedTime": info.Modified.AsTime(),
		"owner": owner, "group": group,
		"type": "FILE_TYPE_FILE", "mode": cmp.Or(final, info).Mode & 0o777,
	}
	if len(info.Metadata) > 0 {
		entry["metadata"] = info.Metadata
	}
	for key, value := range info.Metadata {
		texts = append(texts, key, value)
	}
	if isDir(final) {
		entry["type"] = "FILE_TYPE_DIRECTORY"
	} else if final == nil || isLink(final) {
		entry["type"] = "FILE_TYPE_SYMLINK"
	}
	mode := fs.FileMode(info.Mode).Perm()
	if isDir(info) {
		mode |= fs.ModeDir
	} else if isLink(info) {
		mode, entry["symlinkTarget"] = mode|fs.ModeSymlink, path.Clean(target)
		texts = append(texts, target)
	}
	entry["permissions"] = mode.String()
	return entry, g.holdText(ctx, bytesPerEntry, texts...)
}

func (g *guest) entryAt(ctx context.Context, name string) (object, error) {
	info, err := g.box.Stat(ctx, name)
	if err != nil {
		return nil, err
	}
	entry, err := g.entry(ctx, name, info)
	return object{"entry": entry}, err
}

func (g *guest) stat(ctx context.Context, req *pathRequest) (object, error) {
	who, err := g.actor(ctx)
	if err != nil {
		return nil, err
	}
	name := who.resolve(req.Path)
	info, err := g.box.StatResult(ctx, name)
	if err != nil {
		return nil, err
	}
	entry, err := g.entry(ctx, name, info)
	return object{"entry": entry}, err
}

func (g *guest) mkdirAs(ctx context.Context, who actor, name string) error {
	_, err := client.Call(ctx, g.yard, g.yard.Guest.MakeDir, &api.PathRequest{Target: g.box.Target(), Path: name, User: who.user})
	if api.KindOf(err) == api.AlreadyExists {
		return nil
	}
	return err
}

func (g *guest) makeDir(ctx context.Context, req *pathRequest) (object, error) {
	who, err := g.actor(ctx)
	if err != nil {
		return nil, err
	}
	name := who.resolve(req.Path)
	if _, err := g.directory(ctx, name); err == nil {
		return nil, api.Errorf(api.AlreadyExists, "directory already exists: %s", name)
	} else if api.KindOf(err) != api.NotFound {
		return nil, err
	}
	if err := g.mkdirAs(ctx, who, name); err != nil {
		return nil, err
	}
	return g.entryAt(ctx, name)
}

func (g *guest) move(ctx context.Context, req *pathRequest) (object, error) {
	who, err := g.actor(ctx)
	if err != nil {
		return nil, err
	}
	from, to := who.resolve(req.Source), who.resolve(req.Destination)
	if err := g.mkdirAs(ctx, who, path.Dir(to)); err != nil {
		return nil, err
	}
	if err := g.rename(ctx, g.box, from, to); err != nil {
		return nil, err
	}
	return g.entryAt(ctx, to)
}

func (h *Handler) rename(ctx context.Context, box *client.Sandbox, from, to string) error {
	_, err := client.Call(ctx, h.yard, h.yard.Guest.Move, &api.MoveRequest{Target: box.Target(), From: from, To: to})
	return err
}

func (g *guest) remove(ctx context.Context, req *pathRequest) (object, error) {
	who, err := g.actor(ctx)
	if err != nil {
		return nil, err
	}
	if err := g.explain(ctx, g.box.Remove(ctx, who.resolve(req.Path))); api.KindOf(err) != api.NotFound {
		return nil, err
	}
	return nil, nil
}

// directory returns the directory that name leads to.
func (g *guest) directory(ctx context.Context, name string) (string, error) {
	info, err := g.box.Stat(ctx, name)
	if err != nil {
		return "", err
	}
	dir, info, err := g.follow(ctx, name, info)
	if err != nil {
		return "", err
	}
	if !isDir(info) {
		return "", invalid("path is not a directory: %s", name)
	}
	if slices.Contains(strings.Split(dir, "/"), "..") { // cleaning it might name another
		return name, nil
	}
	return path.Clean(dir), nil
}

// notOnDisk are the directories that only a command can list.
var notOnDisk = []string{"/dev", "/proc", "/sys"}

// walk appends what is in dir, to the given depth and parents first, naming each by its path below root.
func (g *guest) walk(ctx context.Context, found []*api.FileInfo, root, dir string, depth int) ([]*api.FileInfo, error) {
	infos, err := g.box.ListDir(ctx, path.Join(root, dir))
	if dir != "" && (api.KindOf(err) == api.NotFound || isReplaced(err)) {
		return found, g.checkExists(ctx) // it was removed meanwhile
	}
	if len(found)+len(infos) > maxListed {
		err = invalid("%s holds more than %d files", root, maxListed)
	}
	if err != nil {
		return nil, err
	}
	size := 0
	for _, info := range infos {
		size += bytesPerInfo + len(dir) + proto.Size(info) + 64*len(info.Metadata)
	}
	err = g.memory.Take(ctx, int64(size))
	slices.SortFunc(infos, func(a, b *api.FileInfo) int { return strings.Compare(a.Name, b.Name) })
	for i := 0; i < len(infos) && err == nil; i++ {
		info := infos[i]
		info.Name = path.Join(dir, info.Name)
		if found = append(found, info); isDir(info) && depth > 1 && !slices.Contains(notOnDisk, path.Join(root, info.Name)) {
			found, err = g.walk(ctx, found, root, info.Name, depth-1)
		}
	}
	return found, err
}

// isReplaced reports whether a listing has met a file, or a link that leads nowhere, in the place of a directory.
func isReplaced(err error) bool {
	why := api.FailureOf(err).GetMessage()
	return strings.HasSuffix(why, syscall.ENOTDIR.Error()) || strings.HasSuffix(why, syscall.ELOOP.Error())
}

func (g *guest) listDir(ctx context.Context, req *pathRequest) (object, error) {
	who, err := g.actor(ctx)
	if err != nil {
		return nil, err
	}
	name := who.resolve(req.Path)
	if _, err := g.box.StatResult(ctx, name); err != nil {
		return nil, err
	}
	dir, err := g.directory(ctx, name)
	if err != nil {
		return nil, err
	}
	infos, err := g.walk(ctx, nil, dir, "", req.Depth)
	entries := make([]object, len(infos))
	for i := 0; i < len(infos) && err == nil; i++ {
		entries[i], err = g.entry(ctx, path.Join(name, infos[i].Name), infos[i])
	}
	return object{"entries": entries}, err
}
