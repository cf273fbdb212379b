package cli

import (
	"context"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/api"
)

func dockerHostCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "docker-host", Short: "Print the DOCKER_HOST with which Docker's clients use this cluster", Args: cobra.NoArgs}
	return define(cmd, func(_ context.Context, s *session, _ []string) error {
		first, _, _ := strings.Cut(os.Getenv("FORKYARD_URL"), ",")
		host := api.DockerHost(first, os.Getenv("FORKYARD_API_KEY"))
		return s.print(host, row(host))
	})
}
