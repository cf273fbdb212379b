package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/wire"
	"github.com/forkyard/forkyard/test/clustertest"
)

func TestHostsComeAndGoWithOneToken(t *testing.T) {
	t.Parallel()
	ctx, f := t.Context(), &fleet{t: t, dir: t.TempDir(), binary: must(clustertest.Binary())(t)}
	f.keygen(f.authority())
	for i, role := range []string{"etcd", "gateway", "janitor"} {
		m := &member{name: role, role: role, address: fmt.Sprintf("127.79.%d.%d:17780", os.Getpid()%250, 1+i), stop: func() {}}
		f.members = append(f.members, m)
		t.Cleanup(func() { m.stop() })
	}
	f.restartEach()
	out, err := f.command("keygen", "token", f.authority(), "--etcd", f.members[0].address, "--store", "s3://no-bucket").CombinedOutput()
	if err == nil || !strings.Contains(string(out), "an S3 store is") {
		t.Errorf("a token for a wrong store gives %v: %.200s", err, out)
	}
	token := f.keygen("token", f.authority(), "--etcd", f.members[0].address, "--store", filepath.Join(f.dir, "store"))
	for _, wrong := range []string{token[:len(token)-9], "", "secret"} {
		out, err := f.command("host", "--join", wrong, "--etcd", f.members[0].address, "--dir", t.TempDir()).CombinedOutput()
		if err == nil || !strings.Contains(string(out), "keygen token") || len(out) > 200 {
			t.Errorf("a wrong token gives %v: %s", err, out)
		}
	}

	yard := must(client.New("http://"+f.members[1].address, must(wire.Load(f.authority()))(t).APIKeys[0]))(t)
	defer yard.Close()
	join := func(name, variable string, flags ...string) (leave func()) {
		host := f.command(append([]string{"host", "--name", name, "--dir", filepath.Join(f.dir, name), "--listen", "127.0.0.1:0", "--memory", "2GiB", "--processes", "4096"}, flags...)...)
		var log bytes.Buffer
		host.Env, host.Stderr = append(os.Environ(), "FORKYARD_JOIN="+variable), &log
		check(t, host.Start())
		leave = sync.OnceFunc(func() {
			if err := errors.Join(host.Process.Signal(syscall.SIGTERM), host.Wait()); err != nil {
				t.Errorf("%s: %v\n%s", name, err, &log)
			}
		})
		t.Cleanup(leave)
		isIt := func(m *api.HostStatus) bool { return m.Name == name }
		for deadline := time.Now().Add(2 * time.Minute); !slices.ContainsFunc(must(yard.Status(ctx, true))(t).Hosts, isIt); time.Sleep(50 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s has not joined", name)
			}
		}
		return leave
	}
	leave := join("first", "", "--join", token)
	must(yard.ImportImage(ctx, "tiny", nil, must(layerOf(t, "note", "old").Uncompressed())(t)))(t)
	box := must(yard.Create(ctx, "tiny", client.Options{Queue: time.Minute}))(t)
	check(t, box.Write(ctx, "/note", []byte("unsaved")))
	join("second", token+"\n")
	leave()
	if got := must(box.Read(ctx, "/note"))(t); string(got) != "unsaved" || must(box.Get(ctx))(t).Host != "second" {
		t.Errorf("after its host has left, the sandbox has %q", got)
	}
}
