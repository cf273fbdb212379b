package builder

import (
	"context"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/image"
)

// Our own API takes a name as it is spelt. To Docker's clients and in a Dockerfile, several spellings are one name.

// ShortName leaves out what Docker takes for granted.
func ShortName(name string) string {
	if rest, ok := strings.CutPrefix(name, "docker.io/"); ok {
		name = strings.TrimPrefix(rest, "library/")
	}
	if tagged, digest, ok := strings.Cut(name, "@"); ok {
		dir, last := path.Split(tagged)
		last, _, _ = strings.Cut(last, ":")
		return dir + last + "@" + digest
	}
	return strings.TrimSuffix(name, ":latest")
}

// WithTag gives a name the tag that Docker would, unless it has one or a digest.
func WithTag(name string) string {
	if strings.ContainsAny(path.Base(name), ":@") {
		return name
	}
	return name + ":latest"
}

// Namesakes returns the images under every spelling of a name. The first was named last, and is the one that the name means.
func Namesakes(ctx context.Context, yard *client.Client, name string) (found []*api.Image, err error) {
	short, names := ShortName(name), []string{name}
	for _, registry := range []string{"", "docker.io/", "docker.io/library/"} {
		names = append(names, registry+short, registry+WithTag(short))
	}
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if one, err := client.Call(ctx, yard, yard.Yard.GetImage, &api.GetRequest{Id: name}); err == nil {
			found = append(found, one)
		} else if api.KindOf(err) != api.NotFound {
			return nil, err
		}
	}
	slices.SortStableFunc(found, func(a, b *api.Image) int { return b.Created.AsTime().Compare(a.Created.AsTime()) })
	return found, nil
}

// From is Image for any spelling of the name.
func (b *Builder) From(ctx context.Context, name string, login *image.Login, log io.Writer) (*api.Image, error) {
	switch found, err := Namesakes(ctx, b.yard, name); {
	case err != nil:
		return nil, err
	case len(found) > 0:
		return found[0], nil
	}
	return b.Image(ctx, name, login, log)
}
