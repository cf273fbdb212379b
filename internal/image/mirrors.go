package image

import (
	"strings"

	"github.com/google/go-containerregistry/pkg/name"
)

// IsReference reports whether an image that the cluster lacks is to be looked for in a registry: its name begins with one, or
// Docker Hub has a mirror. Otherwise a mistyped name of the cluster's own would start a stranger's image.
func (r Registries) IsReference(image string) bool {
	ref, err := name.ParseReference(image)
	if err != nil || image == BaseName {
		return false
	}
	_, isMirrored := r.mirrored(ref)
	return isMirrored || namesRegistry(image)
}

func namesRegistry(image string) bool {
	ref, err := name.ParseReference(image, name.WithDefaultRegistry(""))
	return err == nil && ref.Context().RegistryStr() != ""
}

// parseMirror returns the registry that an entry of Registries.Mirrors is for, and what stands before a repository's name in its place.
func parseMirror(entry string) (registry, prefix string, ok bool) {
	from, to, _ := strings.Cut(entry, "=")
	parsed, err := name.NewRegistry(from, name.StrictValidation)
	prefix = strings.TrimSuffix(to, "/") + "/"
	return parsed.RegistryStr(), prefix, err == nil && !strings.Contains(to, "://") && namesRegistry(prefix+"any")
}

func (r Registries) mirrored(ref name.Reference) (name.Reference, bool) {
	for _, entry := range r.Mirrors {
		if registry, prefix, _ := parseMirror(entry); strings.EqualFold(registry, ref.Context().RegistryStr()) {
			_, rest, _ := strings.Cut(ref.Name(), "/")
			mirrored, err := name.ParseReference(prefix + rest)
			return mirrored, err == nil
		}
	}
	return nil, false
}
