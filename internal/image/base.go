package image

import (
	"bytes"
	"context"
	"crypto/sha256"
	_ "embed" // for base.sh
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/forkyard/forkyard/api"
)

// BaseName is the name under which clusters publish the base image.
const BaseName = "base"

const (
	defaultPath  = "/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin"
	publicMirror = "http://deb.debian.org/debian"
	defaultSuite = "bookworm"
)

//go:embed base.sh
var baseScript string

// baseRecipe holds the arguments of mmdebstrap that decide what the image contains.
var baseRecipe = []string{
	"--variant=apt",
	"--include=bash,coreutils,grep,git,gcc,libc6-dev,make,python3,python3-pip,python3-venv,python-is-python3," +
		"procps,ca-certificates,sudo,curl,netbase,less,patch",
	"--dpkgopt=path-exclude=/usr/share/doc/*",
	"--dpkgopt=path-include=/usr/share/doc/*/copyright",
	"--dpkgopt=path-exclude=/usr/share/man/*/*",
	"--dpkgopt=path-exclude=/usr/share/info/*",
	"--dpkgopt=path-exclude=/usr/share/locale/*/*",
	"--dpkgopt=force-unsafe-io",
	"--customize-hook=" + baseScript,
}

// Base returns the path of the base image's tar, and its spec. The first call
// on a machine builds it from Debian's packages, into $FORKYARD_CACHE or else
// the user's cache directory. Processes that call meanwhile wait for that build.
func Base(ctx context.Context) (string, *api.Spec, error) {
	dir, err := cacheDir()
	if err != nil {
		return "", nil, err
	}
	recipe := sha256.Sum256([]byte(strings.Join(baseRecipe, "\n")))
	path := filepath.Join(dir, fmt.Sprintf("base-%x.tar", recipe[:6]))
	spec := &api.Spec{Image: BaseName, Env: map[string]string{"PATH": defaultPath, "LANG": "C.UTF-8"}}
	if _, err := os.Stat(path); err == nil {
		return path, spec, nil
	}

	lock, err := lockFile(ctx, filepath.Join(dir, "base.lock"))
	if err != nil {
		return "", nil, err
	}
	defer lock.Close()
	if _, err := os.Stat(path); err != nil {
		if err := buildBase(ctx, path); err != nil {
			return "", nil, fmt.Errorf("building the base image: %w", err)
		}
	}
	return path, spec, nil
}

func cacheDir() (string, error) {
	dir := os.Getenv("FORKYARD_CACHE")
	if dir == "" {
		user, err := os.UserCacheDir()
		if err != nil {
			return "", fmt.Errorf("%w; set FORKYARD_CACHE", err)
		}
		dir = filepath.Join(user, "forkyard")
	}
	return dir, os.MkdirAll(dir, 0o755)
}

// lockFile waits for an exclusive lock on path, which lasts until the file is closed.
func lockFile(ctx context.Context, path string) (*os.File, error) {
	f, err := os.OpenFile(path, os.O_CREATE|os.O_RDWR, 0o644)
	if err != nil {
		return nil, err
	}
	for {
		err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
		if err == nil {
			return f, nil
		}
		if errors.Is(err, syscall.EWOULDBLOCK) {
			err = ctx.Err()
		}
		if err != nil {
			f.Close()
			return nil, fmt.Errorf("locking %s: %w", path, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
}

// buildBase writes the image to path, whole or not at all. The caller holds the lock.
func buildBase(ctx context.Context, path string) error {
	if _, err := exec.LookPath("mmdebstrap"); err != nil {
		return errors.New("mmdebstrap is missing; run `apt-get install mmdebstrap debian-archive-keyring`")
	}
	slog.Info("building the base image from Debian's packages; this happens once", "path", path)
	mirror, suite := debianSource(ctx)
	partial := path + ".partial"
	defer os.Remove(partial)

	args := slices.Concat(baseRecipe, aptProxies(ctx), []string{"--format=tar", suite, partial, "deb " + mirror + " " + suite + " main"})
	cmd := exec.CommandContext(ctx, "mmdebstrap", args...)
	// SOURCE_DATE_EPOCH would clamp the times of Python's sources, and so void their .pyc files.
	cmd.Env = slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "SOURCE_DATE_EPOCH=") })
	cmd.Env = append(cmd.Env, "SUITE="+suite, "PUBLIC_MIRROR="+publicMirror, "PATH="+defaultPath)
	// mmdebstrap unmounts and cleans up when its whole group is interrupted.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGINT) }
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("mmdebstrap: %w\n%s", err, out[max(0, len(out)-2000):])
	}

	f, err := os.Open(partial)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := f.Sync(); err != nil {
		return err
	}
	return os.Rename(partial, path)
}

// debianSource returns the mirror and release that this machine's apt uses,
// or Debian's public mirror on a machine that has none.
func debianSource(ctx context.Context) (mirror, suite string) {
	out, _ := exec.CommandContext(ctx, "apt-get", "indextargets", "--format", "$(REPO_URI) $(CODENAME)",
		"Origin: Debian", "Label: Debian", "Component: main", "Identifier: Packages").Output()
	for line := range bytes.Lines(out) {
		if mirror, suite, ok := strings.Cut(strings.TrimSpace(string(line)), " "); ok && !strings.Contains(suite, "-") {
			return mirror, suite
		}
	}
	return publicMirror, defaultSuite
}

// aptProxies passes on this machine's proxy settings, which mmdebstrap does not read.
func aptProxies(ctx context.Context) (args []string) {
	out, _ := exec.CommandContext(ctx, "apt-config", "dump", "--no-empty", "Acquire::http", "Acquire::https").Output()
	for line := range bytes.Lines(out) {
		args = append(args, "--aptopt="+strings.TrimSpace(string(line)))
	}
	return args
}
