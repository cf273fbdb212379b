package cli

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/gateway/docker"
)

func dockerHostCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "docker-host", Short: "Print the DOCKER_HOST with which Docker's clients use this cluster", Args: cobra.NoArgs}
	proxy := cmd.Flags().Uint16("proxy", 0, "print that of the docker-proxy on this `PORT`")
	return define(cmd, func(_ context.Context, s *session, _ []string) error {
		first, _, _ := strings.Cut(os.Getenv("FORKYARD_URL"), ",")
		if *proxy != 0 {
			first = fmt.Sprint("http://127.0.0.1:", *proxy)
		}
		host := api.DockerHost(first, os.Getenv("FORKYARD_API_KEY"))
		return s.print(host, row(host))
	})
}

func dockerProxyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "docker-proxy", Short: "Serve Docker's clients from this machine, so that -p publishes ports here", Args: cobra.NoArgs,
		Long: "Pass Docker's API on to the cluster, and publish the ports of the containers that are started through it on this machine.\n" +
			"It prints its DOCKER_HOST, and runs until it is interrupted. The ports close with it.",
		Example: "  forkyard docker-proxy --port 2375 &\n  export DOCKER_HOST=$(forkyard docker-host --proxy 2375)",
	}
	port := cmd.Flags().Uint16("port", 0, "the port on this machine's loopback (any free one by default)")
	return define(cmd, func(ctx context.Context, s *session, _ []string) error {
		first, _, _ := strings.Cut(os.Getenv("FORKYARD_URL"), ",")
		gateway, err := url.Parse(first)
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", *port))
		if err != nil {
			return err
		}
		host := api.DockerHost("http://"+listener.Addr().String(), os.Getenv("FORKYARD_API_KEY"))
		if err := s.print(host, row(host)); err != nil {
			return err
		}
		server := &http.Server{Handler: docker.NewProxy(ctx, s.Client, gateway), ReadHeaderTimeout: time.Minute}
		defer context.AfterFunc(ctx, func() { _ = server.Close() })()
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
}
