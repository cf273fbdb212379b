package wire

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"time"
)

// Misconfigured explains an error of TLS that no retry can cure. It returns nil for any other, such as an outage's.
func Misconfigured(err error) error {
	if failed, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return fmt.Errorf("its certificate is not accepted: %w", failed.Err)
	}
	if _, ok := errors.AsType[tls.RecordHeaderError](err); ok || errors.Is(err, http.ErrSchemeMismatch) {
		return errors.New("it does not speak TLS")
	}
	if alert, ok := errors.AsType[*net.OpError](err); ok && alert.Op == "remote error" && strings.Contains(alert.Err.Error(), "certificate") {
		return fmt.Errorf("it refuses our certificate: %w", alert.Err)
	}
	return nil
}

// TryHandshake returns what Misconfigured says of a connection to address. So it returns nil if nothing answers there.
func TryHandshake(ctx context.Context, address string, config *tls.Config) error {
	const patience = time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	config = config.Clone()
	config.NextProtos = []string{"h2"}
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
	if err != nil {
		return Misconfigured(err)
	}
	defer conn.Close()
	// In TLS 1.3 a server judges our certificate after our side of the handshake is over.
	if err := conn.SetReadDeadline(time.Now().Add(patience)); err != nil {
		return nil
	}
	_, err = conn.Read(make([]byte, 1))
	return Misconfigured(err)
}
