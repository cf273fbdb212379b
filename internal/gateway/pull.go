package gateway

import (
	"context"
	"regexp"
	"strings"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/image"
	"github.com/forkyard/forkyard/internal/ledger"
)

// maxLogin leaves room for the key of a service account, which some registries take as a password.
const maxLogin = 16 << 10

var manifestForm = regexp.MustCompile(`^(sha256:[0-9a-f]{64})?$`)

func checkManifest(digest string) error {
	if !manifestForm.MatchString(digest) {
		return invalid("a manifest's digest is sha256: and 64 hexadecimal digits")
	}
	return nil
}

// PullImage implements Yard.
func (g *Gateway) PullImage(ctx context.Context, req *api.PullImageRequest) (*api.Image, error) {
	if err := checkImageName(req.Reference); err != nil {
		return nil, err
	}
	if len(req.Username)+len(req.Password) > maxLogin {
		return nil, invalid("a login has at most %d bytes", maxLogin)
	}
	if found, err := g.GetImage(ctx, &api.GetRequest{Id: req.Reference}); api.KindOf(err) != api.NotFound {
		return found, err
	}
	return g.pulls.Await(ctx, req.Reference, image.Login{Username: req.Username, Password: req.Password})
}

// imageToStart is image, which first pulls one that is missing if its name is a reference.
func (g *Gateway) imageToStart(ctx context.Context, name string) (*ledger.Image, error) {
	record, err := g.image(ctx, name)
	switch {
	case api.KindOf(err) != api.NotFound || checkImageName(name) != nil:
	case g.builder.Registries.IsReference(name):
		if _, err = g.pulls.Await(ctx, name, image.Login{}); err == nil {
			return g.image(ctx, name)
		}
	case strings.ContainsAny(name, ":/"):
		err = api.Errorf(api.NotFound, "there is no image %q; if it is Docker Hub's, pull it first, or put docker.io/ before it", name)
	}
	return record, err
}
