package projects

import (
	"context"
	"crypto/sha256"
	_ "embed" // for the recipe
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/image"
)

//go:embed recipe.sh
var recipe string

// rootFS is the image, as a directory beside the base image's tar.
type rootFS struct {
	name, dir string
	spec      *api.Spec
}

// buildRoot builds the image, unless this machine has it.
func buildRoot(ctx context.Context) (*rootFS, error) {
	base, spec, err := image.Base(ctx)
	if err != nil {
		return nil, err
	}
	name := fmt.Sprintf("real-%.6x", sha256.Sum256([]byte(filepath.Base(base)+recipe)))
	root := &rootFS{name: name, dir: filepath.Join(filepath.Dir(base), name), spec: &api.Spec{Env: spec.Env}}
	if _, err := os.Stat(root.dir); err == nil {
		return root, nil
	}
	slog.Info("building the projects from their registries; this happens once", "path", root.dir)
	partial, err := os.MkdirTemp(filepath.Dir(base), name+".partial")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(partial)
	// It borrows this machine's name servers and authorities, and keeps neither.
	build := isolated(ctx, 0, `tar -xf "$1"
		`+mountSystem+`mount --bind -o ro /etc/resolv.conf etc/resolv.conf
		cp /etc/ssl/certs/ca-certificates.crt dev/authorities
		export {SSL_CERT_FILE,PIP_CERT,NODE_EXTRA_CA_CERTS,CARGO_HTTP_CAINFO}=/dev/authorities
		exec chroot . bash -c "$2"`, base, recipe)
	build.Dir, build.Env = partial, root.env()
	if out, err := build.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("building the projects: %w\n%s", err, out[max(0, len(out)-2000):])
	}
	if err := os.Rename(partial, root.dir); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	return root, nil
}

func (r *rootFS) env() []string {
	env := []string{"HOME=/root"}
	for name, value := range r.spec.Env {
		env = append(env, name+"="+value)
	}
	return env
}

// publish imports the image, unless the cluster has it.
func (r *rootFS) publish(ctx context.Context, yard *client.Client) error {
	if _, err := client.Call(ctx, yard, yard.Yard.GetImage, &api.GetRequest{Id: r.name}); api.KindOf(err) != api.NotFound {
		return err
	}
	slog.Info("importing", "image", r.name)
	tar := exec.CommandContext(ctx, "tar", "--numeric-owner", "--sort=name", "-cC", r.dir, ".")
	stream, err := tar.StdoutPipe()
	if err != nil {
		return err
	}
	if err := tar.Start(); err != nil {
		return err
	}
	_, err = yard.ImportImage(ctx, r.name, r.spec, stream)
	return errors.Join(err, stream.Close(), tar.Wait())
}
