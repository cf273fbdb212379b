package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/level"
)

func raiseLevelCommand() *cobra.Command {
	req := &api.RaiseLevelRequest{}
	cmd := &cobra.Command{
		Use: "raise-level", Short: "Finish an upgrade: turn on this build's formats, and shut older builds out for good", Args: cobra.NoArgs,
		Long: "Finish an upgrade: turn on this build's formats, and shut older builds out for good.\n" +
			"Until then builds can be mixed, and the upgrade can be undone. It refuses while a role runs an older build.",
	}
	// Off by default: RaiseLevelRequest.force in api/yard.proto says why.
	cmd.Flags().BoolVar(&req.Force, "force", false, "shut out roles that still run an older build; what such a host has not saved is lost")
	return define(cmd, func(ctx context.Context, s *session, _ []string) error {
		res, err := client.Call(ctx, s.Client, s.Yard.RaiseLevel, req)
		if err != nil {
			return err
		}
		if res.Level < uint32(level.Top) {
			return api.Errorf(api.Incompatible, "the gateway that answered runs an older build, so the cluster is at level %d, and not %d. Upgrade every role first", res.Level, level.Top)
		}
		return s.print(object(res), row(fmt.Sprintf("The cluster is at level %d", res.Level)))
	})
}

// describeLevel is what status says of the level. It is empty if the gateway did not say.
func describeLevel(status *api.StatusResponse) string {
	switch {
	case status.Level == 0:
		return ""
	case status.Level < status.TopLevel:
		return fmt.Sprintf("; level: %d (once every role is upgraded, `forkyard raise-level` raises it to %d)", status.Level, status.TopLevel)
	}
	return fmt.Sprintf("; level: %d", status.Level)
}
