// Command forkyard is every role of a Forkyard cluster, and its client.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/internal/bench"
	"github.com/forkyard/forkyard/internal/cli"
	"github.com/forkyard/forkyard/internal/version"
)

func main() {
	root := &cobra.Command{
		Use:           "forkyard",
		Short:         "Sandboxes that snapshot, pause, resume and fork in milliseconds",
		Version:       version.String(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.AddCommand(cli.Commands()...)
	root.AddCommand(bench.Command(), upCommand(), keygenCommand(), doctorCommand(), versionCommand(), gatewayCommand(), hostCommand(), janitorCommand())

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	os.Exit(cli.Report(os.Stderr, err))
}
