// Command forkyard is every role of a Forkyard cluster, and its client.
package main

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/internal/bench"
	"github.com/forkyard/forkyard/internal/cli"
	"github.com/forkyard/forkyard/internal/host/warden"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/version"
)

func main() {
	root := &cobra.Command{
		Use:           "forkyard",
		Short:         "Sandboxes that snapshot, pause, resume and fork in milliseconds",
		Long:          "Sandboxes that snapshot, pause, resume and fork in milliseconds.\n\nThe beginning of an id will do, if nothing else begins so.",
		Version:       version.String(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	cli.AddCommands(root)
	cli.AddGroup(root, "Running a cluster", upCommand(), doctorCommand(), keygenCommand(), backupCommand(), gatewayCommand(), hostCommand(), janitorCommand())
	root.AddCommand(bench.Command(), versionCommand())

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	code := cli.Report(os.Stderr, err)
	if _, refused := errors.AsType[*ledger.OlderRolesError](err); refused {
		code = warden.ExitRefused
	}
	os.Exit(code)
}
