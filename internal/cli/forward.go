package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/forkyard/forkyard/api"
)

func forwardCommand() *cobra.Command {
	return define(&cobra.Command{
		Use: "forward ID [LOCAL:]PORT", Short: "Reach a port inside a sandbox through a port on this machine's loopback",
		Args: cobra.ExactArgs(2), ValidArgsFunction: complete(sandboxIDs),
	}, func(ctx context.Context, s *session, args []string) error {
		local, remote, _ := strings.Cut(args[1], ":")
		port, err := strconv.ParseUint(cmp.Or(remote, local), 10, 16)
		if err != nil {
			return fmt.Errorf("%q names no port", args[1])
		}
		box := s.Sandbox(args[0])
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
				if err := s.relay(ctx, conn, &api.DialRequest{Target: box.Target(), Port: uint32(port)}); err != nil && ctx.Err() == nil {
					s.remark("%v", err)
				}
			}()
		}
	})
}

func (s *session) relay(ctx context.Context, conn net.Conn, first *api.DialRequest) error {
	defer conn.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := s.Guest.Dial(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = stream.CloseResponse() }()
	go func() {
		defer func() { _ = stream.CloseRequest() }()
		buf := make([]byte, 64<<10)
		for req := first; stream.Send(req) == nil; {
			n, err := conn.Read(buf)
			if err != nil {
				return
			}
			req = &api.DialRequest{Data: buf[:n]}
		}
	}()
	for {
		res, err := stream.Receive()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if _, err := conn.Write(res.Data); err != nil {
			return err
		}
	}
}
