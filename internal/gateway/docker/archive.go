package docker

import (
	"archive/tar"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"path"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/image"
)

// maxLinks is as in Linux.
const maxLinks = 40

// followLinks returns the path, with no link in it, that one leads to. If that does not exist, it returns it with the error.
func followLinks(r *http.Request, c *container, at string) (string, error) {
	done, rest := "/", strings.Split(at, "/")
	for links := 0; len(rest) > 0; {
		next := path.Join(done, rest[0])
		if rest = rest[1:]; len(next) <= len(done) || next == "/dev" { // of which file calls see only shm
			done = next
			continue
		}
		info, err := c.Stat(r.Context(), next)
		if err != nil {
			return path.Join(next, path.Join(rest...)), err
		} else if info.Mode&unix.S_IFMT != unix.S_IFLNK {
			done = next
			continue
		}
		if links++; links > maxLinks {
			return "", api.Errorf(api.Invalid, "%s: too many levels of symbolic links", at)
		}
		if path.IsAbs(linkOf(info)) {
			done = "/"
		}
		rest = append(strings.Split(linkOf(info), "/"), rest...)
	}
	return done, nil
}

func linkOf(info *api.FileInfo) string { return cmp.Or(string(info.RawLink), info.Link) }

// getArchive also serves HEAD. Docker's paths start at the root, and its entries at the path's last name.
func getArchive(w http.ResponseWriter, r *http.Request, c *container) error {
	given := "/" + strings.TrimPrefix(r.URL.Query().Get("path"), "/")
	name := path.Base(given)
	info, err := c.Stat(r.Context(), given)
	if err != nil {
		return err
	}
	self := &tar.Header{Name: name, Mode: int64(info.Mode), Uid: int(info.Uid), Gid: int(info.Gid), ModTime: info.Modified.AsTime()}
	target := ""
	if info.Mode&unix.S_IFMT == unix.S_IFLNK {
		self.Typeflag, self.Linkname = tar.TypeSymlink, linkOf(info)
		if target, err = followLinks(r, c, given); err != nil && api.KindOf(err) != api.NotFound {
			return err
		}
	}
	stat, _ := json.Marshal(object{"name": name, "size": info.Size, "mode": self.FileInfo().Mode(), "mtime": self.ModTime, "linkTarget": target})
	w.Header().Set("X-Docker-Container-Path-Stat", base64.StdEncoding.EncodeToString(stat))
	w.Header().Set("Content-Type", "application/x-tar")
	if r.Method == http.MethodHead {
		return nil
	}

	out := tar.NewWriter(w)
	if target != "" {
		err = out.WriteHeader(self)
	} else {
		packed, packer := io.Pipe()
		defer packed.Close()
		go func() { packer.CloseWithError(c.ReadArchive(r.Context(), given, packer)) }()
		err = rename(out, packed, cmp.Or(strings.TrimPrefix(name, "/"), "."))
	}
	if err != nil || out.Close() != nil {
		abort(w)
	}
	return nil
}

// rename copies an archive, with name in place of ".".
func rename(out *tar.Writer, packed io.Reader, name string) error {
	// The CLI needs "./" to stay.
	beneath := func(entry string) string { return name + strings.TrimSuffix(path.Clean("/"+entry), "/") }
	err := eachEntry(packed, func(h *tar.Header, content io.Reader) error {
		if h.Name, h.Format = beneath(h.Name), tar.FormatPAX; h.Typeflag == tar.TypeLink {
			h.Linkname = beneath(h.Linkname)
		}
		if err := out.WriteHeader(h); err != nil {
			return err
		}
		_, err := io.Copy(out, content)
		return err
	})
	if err == nil {
		_, err = io.Copy(io.Discard, packed) // a failure may follow the last entry
	}
	return err
}

func eachEntry(packed io.Reader, add client.AddFunc) error {
	for in := tar.NewReader(packed); ; {
		h, err := in.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return api.Errorf(api.Invalid, "reading the archive: %v", err)
		}
		if h.Typeflag != tar.TypeXGlobalHeader {
			if err := add(h, in); err != nil {
				return err
			}
		}
	}
}

func putArchive(w http.ResponseWriter, r *http.Request, c *container) error {
	// Docker follows every link in the path that it is given. Beneath that, the host follows only the image's.
	dir, err := followLinks(r, c, r.URL.Query().Get("path"))
	if err != nil {
		return err
	}
	info, err := c.Stat(r.Context(), dir)
	if err != nil {
		return err
	} else if info.Mode&unix.S_IFMT != unix.S_IFDIR {
		return api.Errorf(api.Invalid, "extraction point is not a directory")
	}
	plain, err := image.Decompress(r.Context(), r.Body)
	if err != nil {
		return err
	}
	defer plain.Close()
	beneath := func(name string) string { return cmp.Or(path.Clean("/" + name)[1:], ".") }
	to := client.Place{Path: dir, User: "0", KeepOwners: true}
	keepsKinds := isOn(r, "noOverwriteDirNonDir")
	err = c.WriteArchive(r.Context(), to, func(add client.AddFunc) error {
		err := eachEntry(plain, func(h *tar.Header, content io.Reader) error {
			switch h.Name = beneath(h.Name); {
			case h.Name == ".": // Docker leaves the directory itself as it is
				return nil
			case h.Typeflag == tar.TypeDir && keepsKinds: // the host always refuses the reverse
				if err := refuseNonDirectory(r, c, path.Join(dir, h.Name)); err != nil {
					return err
				}
			case h.Typeflag == tar.TypeLink:
				h.Linkname = beneath(h.Linkname)
			case h.Typeflag == tar.TypeGNUSparse:
				h.Typeflag = tar.TypeReg
			}
			return add(h, content)
		})
		if err != nil {
			return err
		}
		return image.CheckTrailer(plain) // before the last piece is sent, which is all of a small archive
	})
	if err != nil {
		return err
	}
	return reply(w, http.StatusOK, nil)
}

func refuseNonDirectory(r *http.Request, c *container, at string) error {
	info, err := c.Stat(r.Context(), at)
	if kind := api.KindOf(err); kind == api.NotFound || kind == api.Invalid { // the host judges such a path
		return nil
	} else if err == nil && info.Mode&unix.S_IFMT != unix.S_IFDIR {
		return api.Errorf(api.Invalid, "cannot overwrite non-directory %q with a directory", at)
	}
	return err
}
