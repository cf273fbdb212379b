package wire

import (
	"context"
	"crypto/tls"
	"net"
	"syscall"
)

type socketKey struct{}

func withSocket(ctx context.Context, c net.Conn) context.Context {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	return context.WithValue(ctx, socketKey{}, c)
}

// PeerSocket returns the one on which a call to Serve has come, or nil.
func PeerSocket(ctx context.Context) syscall.Conn {
	socket, _ := ctx.Value(socketKey{}).(syscall.Conn)
	return socket
}
