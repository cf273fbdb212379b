package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
)

func forwardCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "forward ID [LOCAL:]PORT", Short: "Reach a port inside a sandbox through a port on this machine's loopback",
		Args: cobra.ExactArgs(2), ValidArgsFunction: complete(sandboxIDs),
	}
	sandbox := containerFlag(cmd)
	return define(cmd, func(ctx context.Context, s *session, args []string) error {
		local, remote, _ := strings.Cut(args[1], ":")
		port, err := strconv.ParseUint(cmp.Or(remote, local), 10, 16)
		if err != nil {
			return fmt.Errorf("%q names no port", args[1])
		}
		box := sandbox(s, args[0])
		if _, err := box.Get(ctx); err != nil {
			return err
		}
		listener, err := net.Listen("tcp", "127.0.0.1:"+local)
		if err != nil {
			return err
		}
		defer context.AfterFunc(ctx, func() { listener.Close() })()
		if err := s.print(map[string]string{"address": listener.Addr().String()}, row(listener.Addr())); err != nil {
			return err
		}
		for {
			conn, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return nil
			} else if err != nil {
				return err
			}
			go func() {
				if err := box.Relay(ctx, conn.(*net.TCPConn), uint16(port)); err != nil && ctx.Err() == nil {
					s.remark("%v", err)
				}
			}()
		}
	})
}
