package bench

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/bench/projects"
)

func realCommand() *cobra.Command {
	var flags common
	var config projects.Config
	cmd := &cobra.Command{Use: "real", Short: "Five real projects, each beside the same calls in a container on this machine"}
	flags.register(cmd)
	cmd.Flags().IntVar(&config.Group, "group", 16, "rollouts of each project")
	cmd.Flags().StringSliceVar(&config.Projects, "projects", projects.Names(), "which to run")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		yard, err := client.FromEnv(client.UncheckedKeys())
		if err != nil {
			return err
		}
		defer yard.Close()
		ctx, stop := signal.NotifyContext(cmd.Context(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		config.Seed = flags.seed
		conditions, err := watchConditions(flags.disk)
		if err != nil {
			return err
		}
		report, err := projects.Run(ctx, yard, config)
		if err != nil {
			return err
		}
		report.Conditions = conditions()
		return show(cmd, flags.json, report, report.String())
	}
	return cmd
}
