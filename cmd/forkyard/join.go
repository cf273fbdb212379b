package main

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/wire"
)

// joinPrefix starts a token, and gives its form a version.
const joinPrefix = "fyjoin1_"

// A joinToken is all that a host needs to be part of a cluster.
type joinToken struct {
	CA, Cert, Key string
	Etcd          []string
	Store         string
}

func tokenCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "token DIR", Short: "Print a secret with which any number of hosts can --join", Args: cobra.ExactArgs(1)}
	var token joinToken
	cmd.Flags().StringSliceVar(&token.Etcd, "etcd", nil, "etcd's URLs")
	cmd.Flags().StringVar(&token.Store, "store", "", storeUsage+" (default $FORKYARD_STORE)")
	return withAuthority(cmd, func(a *wire.Authority, _ []string) error {
		if token.Store = cmp.Or(token.Store, os.Getenv("FORKYARD_STORE")); token.Store == "" || len(token.Etcd) == 0 {
			return errors.New("give --etcd and --store")
		}
		if err := blob.CheckURL(token.Store); err != nil {
			return err
		}
		dir, err := os.MkdirTemp("", "forkyard-token-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(dir)
		if err := a.Issue(dir, []wire.Role{wire.Host}, nil); err != nil {
			return err
		}
		for name, text := range map[string]*string{wire.CAFile: &token.CA, wire.CertFile: &token.Cert, wire.KeyFile: &token.Key} {
			data, err := os.ReadFile(filepath.Join(dir, name))
			if err != nil {
				return err
			}
			*text = string(data)
		}
		data, err := json.Marshal(token)
		if err == nil {
			_, err = fmt.Fprintln(cmd.OutOrStdout(), joinPrefix+base64.RawURLEncoding.EncodeToString(data))
		}
		return err
	})
}

// loadKeys returns the keys of --keys or --join, or nil. A token also fills in the flags that were not given.
func (f *roleFlags) loadKeys(flags *pflag.FlagSet, role wire.Role) (keys *wire.Keys, err error) {
	if role == wire.Host && f.keyDir == "" && !flags.Changed("etcd") { // so that the hosts of `up` and `doctor` stay in their own cluster
		f.join = cmp.Or(f.join, os.Getenv("FORKYARD_JOIN"))
	}
	source := "--keys " + f.keyDir
	switch {
	case f.join != "" && f.keyDir != "":
		return nil, errors.New("give either --join or --keys")
	case f.join != "" || flags.Changed("join"):
		source = "--join"
		keys, err = f.useToken(flags)
	case f.keyDir != "":
		keys, err = wire.Load(f.keyDir)
	default:
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	if err := keys.Check(role); err != nil {
		return nil, fmt.Errorf("%s: %w", source, err)
	}
	return keys, nil
}

func (f *roleFlags) useToken(flags *pflag.FlagSet) (*wire.Keys, error) {
	errDamaged := errors.New("the token of --join is cut short or damaged; `forkyard keygen token` makes one") // it quotes none of the secret
	var token joinToken
	text, ok := strings.CutPrefix(strings.TrimSpace(f.join), joinPrefix)
	if data, err := base64.RawURLEncoding.DecodeString(text); !ok || err != nil || json.Unmarshal(data, &token) != nil {
		return nil, errDamaged
	}
	keys, err := wire.ParseKeys([]byte(token.CA), []byte(token.Cert), []byte(token.Key))
	if err != nil {
		return nil, errDamaged
	}
	if !flags.Changed("listen") {
		f.listen = strings.Replace(f.listen, "127.0.0.1", "0.0.0.0", 1)
	}
	if f.store = cmp.Or(f.store, token.Store); !flags.Changed("etcd") {
		f.etcd = token.Etcd
	}
	return keys, nil
}
