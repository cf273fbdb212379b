package image

import (
	"bytes"
	"fmt"
	"os"

	"github.com/docker/cli/cli/config"
	"github.com/docker/cli/cli/config/configfile"
	"github.com/google/go-containerregistry/pkg/authn"
	"github.com/google/go-containerregistry/pkg/name"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

func (r Registries) keychain() (authn.Keychain, error) {
	if r.Logins == "" {
		return authn.DefaultKeychain, nil
	}
	text, err := os.ReadFile(r.Logins)
	if err != nil {
		return nil, fmt.Errorf("--registry-logins: %w", err)
	}
	file, err := config.LoadFromReader(transform.NewReader(bytes.NewReader(text), unicode.BOMOverride(unicode.UTF8.NewDecoder())))
	if err != nil { // it may quote a password
		return nil, fmt.Errorf("--registry-logins: %s is not like the config.json that `docker login` writes", r.Logins)
	}
	return loginFile{file}, nil
}

type loginFile struct{ *configfile.ConfigFile }

func (f loginFile) Resolve(target authn.Resource) (authn.Authenticator, error) {
	registry := target.RegistryStr()
	if registry == name.DefaultRegistry {
		registry = authn.DefaultAuthKey
	}
	found, err := f.GetAuthConfig(registry)
	login := authn.AuthConfig{Username: found.Username, Password: found.Password, IdentityToken: found.IdentityToken, RegistryToken: found.RegistryToken}
	if login == (authn.AuthConfig{}) {
		return authn.Anonymous, err
	}
	return authn.FromConfig(login), err
}
