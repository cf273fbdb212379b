package e2e

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger/embedded"
	"github.com/forkyard/forkyard/internal/wire"
	"github.com/forkyard/forkyard/test/clustertest"
)

func TestAnEtcdWithItsOwnAuthorityAndUsers(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	defer cancel()
	dir, binary := t.TempDir(), must(clustertest.Binary())(t)
	in := func(names ...string) string { return filepath.Join(dir, filepath.Join(names...)) }
	run := func(args ...string) ([]byte, error) {
		return exec.CommandContext(ctx, binary, args...).CombinedOutput()
	}
	await := func(what string, holds func() bool) {
		for ; !holds(); time.Sleep(50 * time.Millisecond) {
			if ctx.Err() != nil {
				t.Fatalf("it never happened that %s", what)
			}
		}
	}

	must(run("keygen", in("theirs")))(t)
	must(run("keygen", in("strangers")))(t)
	must(run("keygen", "issue", in("theirs"), in("etcd"), "--role", "etcd", "--names", "127.0.0.1"))(t)
	must(run("keygen", "issue", in("theirs"), in("caller"), "--role", "janitor"))(t)
	server := must(embedded.Start(ctx, embedded.Config{
		Dir: in("data"), NoSync: true, Cert: in("etcd", wire.CertFile), Key: in("etcd", wire.KeyFile), CA: in("etcd", wire.CAFile),
	}))(t)
	t.Cleanup(server.Close)
	connect := func() *clientv3.Client {
		admin := must(clientv3.New(clientv3.Config{
			Endpoints: server.Endpoints(), TLS: must(wire.Load(in("caller")))(t).ToEtcd(), Username: "root", Password: "first", Logger: zap.NewNop(),
		}))(t)
		t.Cleanup(func() { admin.Close() })
		return admin
	}
	admin := connect()
	for _, name := range []string{"root", "yard", "reader"} {
		must(admin.UserAdd(ctx, name, "first"))(t)
		must(admin.RoleAdd(ctx, name))(t)
		must(admin.UserGrantRole(ctx, name, name))(t)
	}
	must(admin.RoleGrantPermission(ctx, "yard", "fy/", "fy0", clientv3.PermissionType(clientv3.PermReadWrite)))(t)
	must(admin.RoleGrantPermission(ctx, "reader", "fy/", "fy0", clientv3.PermissionType(clientv3.PermRead)))(t)
	must(admin.AuthEnable(ctx))(t)
	check(t, os.WriteFile(in("password"), []byte("first\n"), 0o600))

	flags := []string{
		"--listen", "127.0.0.1:0", "--etcd", server.Endpoints()[0],
		"--etcd-ca", in("caller", wire.CAFile), "--etcd-cert", in("caller", wire.CertFile), "--etcd-key", in("caller", wire.KeyFile),
		"--etcd-user", "yard", "--etcd-password-file", in("password"),
	}
	for said, wrong := range map[string][]string{
		"permission denied":           {"--etcd-user=", "--etcd-password-file="}, // the certificate's name is no user's
		"authentication failed":       {"--etcd-user=nobody"},
		"readwrite on the prefix fy/": {"--etcd-user=reader"},
		"no such file":                {"--etcd-password-file", in("missing")},
		"unknown authority":           {"--etcd-ca", in("strangers", wire.CAFile)},
		"give both":                   {"--etcd-key="},
	} {
		if out, err := run(slices.Concat([]string{"gateway"}, flags, wrong)...); err == nil || !strings.Contains(string(out), said) {
			t.Errorf("with %v a gateway ends with %v: %s", wrong, err, out)
		}
	}

	start := func(role string, stop syscall.Signal, more ...string) {
		cmd := exec.Command(binary, slices.Concat([]string{role}, flags, more)...)
		cmd.Stderr = must(os.Create(in(role + ".log")))(t)
		check(t, cmd.Start())
		t.Cleanup(func() {
			cmd.Process.Signal(stop)
			if cmd.Wait(); t.Failed() {
				t.Logf("%s", must(os.ReadFile(in(role+".log")))(t))
			}
		})
	}
	start("gateway", syscall.SIGKILL)
	start("janitor", syscall.SIGKILL, "--store", in("store"))
	start("host", syscall.SIGTERM, "--store", in("store"), "--dir", in("host"), "--memory", "2GiB", "--processes", "4096")
	var ready [][]byte
	await("the gateway was ready", func() bool {
		ready = regexp.MustCompile(`is ready" address=(\S+) `).FindSubmatch(must(os.ReadFile(in("gateway.log")))(t))
		return ready != nil
	})
	yard := must(client.New("http://"+string(ready[1]), ""))(t)
	defer yard.Close()
	await("the status had a host, and said that history is not compacted", func() bool {
		status := must(yard.Status(ctx, true))(t)
		return len(status.Hosts) > 0 && strings.Contains(status.String(), "give its user the role root")
	})
	must(yard.ImportImage(ctx, "tiny", nil, must(layerOf(t, "note", "old").Uncompressed())(t)))(t)
	box := must(yard.Create(ctx, "tiny", client.Options{Queue: time.Minute}))(t)
	check(t, box.Write(ctx, "/note", []byte("new")))

	backUp := slices.Concat([]string{"backup", in("backup"), "--store", in("store")}, flags[2:])
	if out, err := run(backUp...); err == nil || !strings.Contains(string(out), "permission denied") {
		t.Errorf("without the role root a backup ends with %v: %s", err, out)
	}
	if out, err := run(append(backUp, "--etcd-user=root", "--etcd-password-file", in("password"))...); err != nil {
		t.Errorf("a backup ends with %v: %s", err, out)
	}

	// A new password ends every login.
	check(t, os.WriteFile(in("password"), []byte("second"), 0o600))
	must(connect().UserChangePassword(ctx, "yard", "second"))(t)
	child := must(must(box.Snapshot(ctx))(t).Fork(ctx, 1))(t)[0]
	if got := must(child.Read(ctx, "/note"))(t); string(got) != "new" {
		t.Errorf("the fork has %q", got)
	}
}

func TestUpOnAnEtcdWithItsOwnAuthority(t *testing.T) {
	t.Parallel()
	keys := filepath.Join(t.TempDir(), "theirs")
	check(t, wire.Generate(keys, nil))
	ca, cert, key := filepath.Join(keys, wire.CAFile), filepath.Join(keys, wire.CertFile), filepath.Join(keys, wire.KeyFile)
	server := must(embedded.Start(t.Context(), embedded.Config{Dir: t.TempDir(), NoSync: true, Cert: cert, Key: key, CA: ca}))(t)
	t.Cleanup(server.Close)
	yard := clustertest.Start(t, "--hosts", "1", "--host-memory", "3GiB",
		"--etcd", server.Endpoints()[0], "--etcd-ca", ca, "--etcd-cert", cert, "--etcd-key", key)
	must(yard.Create(t.Context(), "base"))(t)
}
