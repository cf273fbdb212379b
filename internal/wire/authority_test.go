package wire_test

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/internal/wire"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newAuthority(t *testing.T) (dir string) {
	dir = t.TempDir()
	check(t, wire.Generate(dir, []string{"gw.example.org"}))
	return dir
}

func issue(t *testing.T, authority string, role wire.Role, names ...string) *wire.Keys {
	t.Helper()
	a, err := wire.OpenAuthority(authority)
	check(t, err)
	dir := t.TempDir()
	check(t, a.Issue(dir, []wire.Role{role}, names))
	if _, err := os.Stat(filepath.Join(dir, wire.AuthorityFile)); err == nil {
		t.Fatal("a machine was given the authority's key")
	}
	keys, err := wire.Load(dir)
	check(t, err)
	check(t, keys.Check(role))
	return keys
}

// serve answers the gateways and janitors that keys trusts, and returns its address.
func serve(t *testing.T, keys *wire.Keys) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	handler := keys.Admit(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), wire.Gateway, wire.Janitor)
	go func() { _ = wire.Serve(t.Context(), listener, keys.Mutual(), handler) }()
	return listener.Addr().String()
}

func getsThrough(from *wire.Keys, address string) bool {
	dialer := wire.NewDialer(from)
	res, err := dialer.HTTP.Get(dialer.URL(address))
	return err == nil && res.Body.Close() == nil && res.StatusCode == http.StatusOK
}

func TestAHostsKeyActsAsNoOtherRole(t *testing.T) {
	authority := newAuthority(t)
	host := issue(t, authority, wire.Host)
	address := serve(t, host)
	for role, want := range map[wire.Role]bool{wire.Gateway: true, wire.Janitor: true, wire.Host: false, wire.Etcd: false} {
		if got := getsThrough(issue(t, authority, role), address); got != want {
			t.Errorf("a %s got through: %v", role, got)
		}
	}
	if len(host.APIKeys) > 0 || host.Check(wire.Gateway) == nil {
		t.Error("it could run a gateway")
	}
	caller := issue(t, authority, wire.Janitor)
	if wire.TryHandshake(t.Context(), address, caller.ToEtcd()) == nil {
		t.Error("it passed for etcd")
	}
	public := caller.Mutual()
	public.ServerName = "localhost"
	if wire.TryHandshake(t.Context(), address, public) == nil {
		t.Error("it passed for a gateway")
	}
	public.ServerName = "late.example.org"
	check(t, wire.TryHandshake(t.Context(), serve(t, issue(t, authority, wire.Gateway, "late.example.org")), public))
}

func TestMachinesOneStepApartAcceptEachOther(t *testing.T) {
	authority := newAuthority(t)
	first := issue(t, authority, wire.Janitor)
	before := first
	for _, step := range []wire.RotationStep{wire.TrustNew, wire.UseNew, wire.DropOld} {
		a, err := wire.OpenAuthority(authority)
		check(t, err)
		check(t, a.Rotate(step))
		if a.Rotate(step) == nil {
			t.Fatalf("%s was taken twice", step)
		}
		after := issue(t, authority, wire.Janitor)
		if !getsThrough(before, serve(t, after)) || !getsThrough(after, serve(t, before)) {
			t.Fatalf("%s cuts machines off", step)
		}
		before = after
	}
	// The old key trusts the new authority here, so that it is the server that must refuse.
	stolen := before.Mutual()
	stolen.Certificates = first.Mutual().Certificates
	if wire.TryHandshake(t.Context(), serve(t, before), stolen) == nil {
		t.Error("the old key is still accepted")
	}
	own, err := wire.Load(authority)
	check(t, err)
	check(t, own.Public().Certificates[0].Leaf.VerifyHostname("gw.example.org"))
}

func TestErrorsOfTLSNameTheirCause(t *testing.T) {
	ours := issue(t, newAuthority(t), wire.Janitor)
	theirs := issue(t, newAuthority(t), wire.Janitor)
	plain := httptest.NewServer(nil)
	defer plain.Close()
	unknown := ours.Mutual()
	unknown.Certificates = theirs.Mutual().Certificates
	for want, c := range map[string]struct {
		address string
		config  *tls.Config
	}{
		"unknown authority":       {serve(t, theirs), ours.Mutual()},
		"refuses our certificate": {serve(t, ours), unknown},
		"does not speak TLS":      {plain.Listener.Addr().String(), ours.Mutual()},
	} {
		if err := wire.TryHandshake(t.Context(), c.address, c.config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	plain.Close()
	check(t, wire.TryHandshake(t.Context(), plain.Listener.Addr().String(), ours.Mutual())) // an outage
}

func TestGenerateReplacesNobodyElsesKeys(t *testing.T) {
	for _, name := range []string{wire.CAFile, wire.CertFile, wire.KeyFile, wire.AuthorityFile} {
		dir := t.TempDir()
		check(t, os.WriteFile(filepath.Join(dir, name), []byte("mine"), 0o600))
		err := wire.Generate(dir, nil)
		if kept, _ := os.ReadFile(filepath.Join(dir, name)); err == nil || string(kept) != "mine" {
			t.Errorf("%s begins with %.10q after a Generate that gave %v", name, kept, err)
		}
	}
	cutShort := t.TempDir()
	check(t, wire.Generate(cutShort, nil))
	check(t, os.Remove(filepath.Join(cutShort, wire.APIKeyFile)))
	check(t, wire.Generate(cutShort, nil))
}
