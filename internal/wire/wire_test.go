package wire_test

import (
	"net"
	"net/http"
	"testing"

	"github.com/forkyard/forkyard/internal/wire"
)

func newKeys(t *testing.T) *wire.Keys {
	t.Helper()
	dir := t.TempDir()
	if err := wire.Generate(dir, nil); err != nil {
		t.Fatal(err)
	}
	if err := wire.Generate(dir, nil); err == nil {
		t.Fatal("keys were overwritten")
	}
	keys, err := wire.Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	return keys
}

func TestOnlyMembersGetThrough(t *testing.T) {
	ours := newKeys(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = wire.Serve(t.Context(), listener, ours.Mutual(), http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	}()

	// A stranger that trusts us, so that it is the server that must refuse.
	stranger := wire.NewDialer(ours)
	stranger.HTTP.Transport.(*http.Transport).TLSClientConfig.Certificates = newKeys(t).Mutual().Certificates

	for name, c := range map[string]struct {
		dialer *wire.Dialer
		want   bool
	}{
		"member":   {wire.NewDialer(ours), true},
		"stranger": {stranger, false},
		"no keys":  {wire.NewDialer(nil), false},
	} {
		res, err := c.dialer.HTTP.Get(c.dialer.URL(listener.Addr().String()))
		if err == nil {
			_ = res.Body.Close()
		}
		if got := err == nil && res.StatusCode == http.StatusOK; got != c.want {
			t.Errorf("%s: got through: %v (%v), want %v", name, got, err, c.want)
		}
	}
}
