package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/forkyard/forkyard/internal/backup"
	"github.com/forkyard/forkyard/internal/local"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/wire"
)

func backupCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "backup DIR", Short: "Copy a running cluster's etcd and store into a directory, and check the copy", Args: cobra.ExactArgs(1),
		Long: `Copy everything that the cluster has saved into DIR, while it runs, and check every chunk of the copy.
If DIR has an earlier backup, only what is new is copied, and that backup stays whole until this one replaces it.

Give it a janitor's --etcd, --store and --keys. For 'forkyard up', it is enough to source the env file.
docs/backup.md has the steps of a restore.`,
	}
	var f roleFlags
	flags := cmd.Flags()
	flags.StringSliceVar(&f.etcd, "etcd", nil, "etcd's URLs (default $FORKYARD_ETCD)")
	f.etcdAccess.add(flags)
	flags.StringVar(&f.keyDir, "keys", "", "a janitor's directory from 'forkyard keygen issue'")
	flags.StringVar(&f.store, "store", "", storeUsage+" (default $FORKYARD_STORE)")
	// Off by default, as doctor's is.
	asJSON := flags.Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if err := f.findCluster(flags); err != nil {
			return err
		}
		if err := f.etcdAccess.load(); err != nil {
			return err
		}
		keys, err := f.loadKeys(flags, wire.Janitor)
		if err != nil {
			return err
		}
		limitHeap()
		config := backup.Config{Dir: args[0], Etcd: f.ledgerConfig(keys), Progress: cmd.ErrOrStderr()}
		if config.Store, err = blob.Open(cmd.Context(), f.store); err != nil {
			return err
		}
		report, err := backup.Run(cmd.Context(), config)
		if err != nil {
			return err
		}
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(report)
		}
		_, err = fmt.Fprintf(cmd.OutOrStdout(), "Backed up cluster %s to %s, and checked it: %d images, snapshots and sandboxes in %s, of which %s was new\n",
			report.Cluster, args[0], report.Roots, humanize.IBytes(report.Bytes), humanize.IBytes(report.CopiedBytes))
		return err
	}
	return cmd
}

// findCluster fills in --etcd and --store from the environment: a role's variables, or else those of `up`.
func (f *roleFlags) findCluster(flags *pflag.FlagSet) error {
	if endpoints := os.Getenv("FORKYARD_ETCD"); len(f.etcd) == 0 && endpoints != "" {
		f.etcd = strings.Split(endpoints, ",")
	}
	if dir := os.Getenv(local.DirVariable); len(f.etcd) == 0 && dir != "" {
		access, err := local.ReadAccess(dir)
		if err != nil {
			return err
		}
		f.store = cmp.Or(f.store, access.Store)
		if err := flags.Parse(access.Flags); err != nil {
			return err
		}
	}
	f.store = cmp.Or(f.store, os.Getenv("FORKYARD_STORE"))
	if len(f.etcd) == 0 || f.store == "" {
		return errors.New("give --etcd and --store, or source the env file of `forkyard up`")
	}
	return nil
}
