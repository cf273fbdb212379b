package e2e

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/image"
	"github.com/forkyard/forkyard/internal/ledger/embedded"
	"github.com/forkyard/forkyard/internal/wire"
	"github.com/forkyard/forkyard/test/clustertest"
)

var upgradeFrom = flag.String("upgrade-from", "", "an older forkyard binary, on which the rotation test's cluster starts")

// A fleet is a cluster whose every member has a key for its own role alone, and can be restarted by itself.
type fleet struct {
	t       *testing.T
	dir     string
	members []*member // etcd first
	// binary is what a member runs when it is next started.
	binary string
}

type member struct {
	name, role, address string
	stop                func()
}

func (f *fleet) authority() string { return filepath.Join(f.dir, "authority") }

func (f *fleet) command(args ...string) *exec.Cmd { return exec.Command(f.binary, args...) }

func (f *fleet) keygen(args ...string) string {
	f.t.Helper()
	out, err := f.command(append([]string{"keygen"}, args...)...).CombinedOutput()
	if err != nil {
		f.t.Fatalf("keygen %v: %v\n%s", args, err, out)
	}
	return strings.TrimSpace(string(out))
}

func newFleet(t *testing.T, binary string) *fleet {
	f := &fleet{t: t, dir: t.TempDir(), binary: binary}
	f.keygen(f.authority())
	for i, role := range []string{"etcd", "gateway", "gateway", "janitor", "host", "host"} {
		// Nobody else uses this address of loopback, so the port stays free across a restart.
		address := fmt.Sprintf("127.77.%d.%d:%d", os.Getpid()%250, 1+i, 17780)
		f.members = append(f.members, &member{name: role + strconv.Itoa(i), role: role, address: address, stop: func() {}})
	}
	t.Cleanup(func() {
		for i := range f.members {
			f.members[len(f.members)-1-i].stop()
		}
		if log, _ := os.ReadFile(filepath.Join(f.dir, "log")); t.Failed() {
			t.Logf("%s", log[max(0, len(log)-8000):])
		}
	})
	f.restartEach()
	return f
}

func (f *fleet) restartEach() { f.restart(f.members...) }

// restart issues members new keys and restarts them, one at a time, as docs/operations.md says.
func (f *fleet) restart(members ...*member) {
	for _, m := range members {
		keys := filepath.Join(f.dir, m.name, "keys")
		m.stop()
		f.keygen("issue", f.authority(), keys, "--role", m.role)
		if m.role == "etcd" {
			f.startEtcd(m, keys)
		} else {
			f.startRole(m, keys)
		}
	}
}

func (f *fleet) startEtcd(m *member, keys string) {
	server, err := embedded.Start(f.t.Context(), embedded.Config{
		Dir: filepath.Join(f.dir, m.name, "data"), Listen: m.address,
		Cert: filepath.Join(keys, wire.CertFile), Key: filepath.Join(keys, wire.KeyFile), CA: filepath.Join(keys, wire.CAFile),
	})
	check(f.t, err)
	m.stop = sync.OnceFunc(server.Close)
}

func (f *fleet) startRole(m *member, keys string) {
	args := []string{m.role, "--keys", keys, "--etcd", f.members[0].address, "--listen", m.address}
	if m.role != "gateway" {
		args = append(args, "--name", m.name, "--store", filepath.Join(f.dir, "store"))
	}
	if m.role == "host" {
		args = append(args, "--dir", filepath.Join(f.dir, m.name, "data"), "--memory", "2GiB")
	}
	log, err := os.OpenFile(filepath.Join(f.dir, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	check(f.t, err)
	defer log.Close()
	cmd := f.command(args...)
	cmd.Stderr = log
	check(f.t, cmd.Start())
	m.stop = sync.OnceFunc(func() {
		if err := errors.Join(cmd.Process.Signal(syscall.SIGTERM), cmd.Wait()); err != nil {
			f.t.Errorf("%s: %v", m.name, err)
		}
	})
	for deadline := time.Now().Add(time.Minute); !f.ready(m); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("%s has not started", m.name)
		}
	}
}

func (f *fleet) ready(m *member) bool {
	keys, err := wire.Load(f.authority())
	check(f.t, err)
	through := f.members[1]
	if m.role == "gateway" {
		through = m
	}
	yard, err := client.New("http://"+through.address, keys.APIKeys[0])
	check(f.t, err)
	defer yard.Close()
	status, err := yard.Yard.Status(f.t.Context(), &api.StatusRequest{})
	switch m.role {
	case "janitor":
		return status.GetJanitors() > 0
	case "host":
		return slices.ContainsFunc(status.GetHosts(), func(h *api.HostStatus) bool { return h.Name == m.name && h.Answering })
	}
	return err == nil
}

func (f *fleet) client(key string) *client.Client {
	urls := "http://" + f.members[1].address + ",http://" + f.members[2].address
	yard, err := client.New(urls, key, client.WithPatience(2*time.Minute), client.AcceptInterrupted())
	check(f.t, err)
	f.t.Cleanup(yard.Close)
	return yard
}

// expectVersion checks that the cluster's status shows a gateway and a host as running the fleet's present binary.
func (f *fleet) expectVersion(yard *client.Client, gateway, host *member) {
	out, err := f.command("version").Output()
	check(f.t, err)
	want := strings.Fields(string(out))[1]
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		status, err := yard.Status(f.t.Context(), false)
		check(f.t, err)
		isHost := func(h *api.HostStatus) bool { return h.Name == host.name && h.Answering && h.Version == want }
		if status.GatewayVersions[gateway.address] == want && slices.ContainsFunc(status.Hosts, isHost) {
			f.t.Logf("%s and %s run %s; the gateways run %v", gateway.name, host.name, want, status.GatewayVersions)
			return
		}
		if time.Now().After(deadline) {
			f.t.Fatalf("%s and %s are not shown as running %s: %v", gateway.name, host.name, want, status)
		}
	}
}

// One gateway and one host are upgraded, and then every role is restarted three times. Meanwhile sandboxes count in
// their memory, and none may miss or repeat a number. Without -upgrade-from, the upgrade is to the same build.
func TestEveryKeyIsRotatedUnderLoad(t *testing.T) {
	current, err := clustertest.Binary()
	check(t, err)
	older := cmp.Or(*upgradeFrom, current)
	f := newFleet(t, older)
	oldKey, err := os.ReadFile(filepath.Join(f.authority(), wire.APIKeyFile))
	check(t, err)
	var yard atomic.Pointer[client.Client]
	yard.Store(f.client(strings.TrimSpace(string(oldKey))))
	path, spec, err := image.Base(t.Context())
	check(t, err)
	archive, err := os.Open(path)
	check(t, err)
	defer archive.Close()
	_, err = yard.Load().ImportImage(t.Context(), image.BaseName, spec, archive)
	check(t, err)

	const counter = `mkfifo /ask /answer; for ((n = 1; ; n++)); do read </ask; echo $n >/answer; done >/dev/null 2>&1 &`
	loading, finish := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer finish()
	for range 6 {
		box, err := yard.Load().Create(t.Context(), image.BaseName, client.Options{Queue: time.Minute})
		check(t, err)
		_, err = box.Run(t.Context(), counter)
		check(t, err)
		load.Go(func() {
			for n, last := 1, false; !last; n++ {
				last = loading.Err() != nil
				res, err := yard.Load().SandboxAt(box.ID, box.Generation()).Run(t.Context(), "echo >/ask; cat /answer")
				if err != nil || string(res.Stdout) != fmt.Sprintln(n) {
					t.Errorf("call %d gave %+v and %v", n, res, err)
					return
				}
				time.Sleep(10 * time.Millisecond)
			}
		})
	}

	gateway, host, otherHost := f.members[1], f.members[4], f.members[5]
	f.expectVersion(yard.Load(), gateway, host)
	f.binary = current
	f.restart(gateway, host)
	f.expectVersion(yard.Load(), gateway, host)
	// The other host now has every sandbox. Its restart moves them to the new build, and the first rotation moves them back.
	f.binary = older
	f.restart(otherHost)
	f.binary = current

	newKey := f.keygen("api-key", f.authority())
	f.keygen("rotate", f.authority(), "trust-new")
	f.restartEach()
	oldClient := yard.Swap(f.client(newKey))
	f.keygen("rotate", f.authority(), "use-new")
	f.restartEach()
	check(t, os.WriteFile(filepath.Join(f.authority(), wire.APIKeyFile), []byte(newKey+"\n"), 0o600))
	f.keygen("rotate", f.authority(), "drop-old")
	f.restartEach()
	if _, err := oldClient.Status(t.Context(), true); api.KindOf(err) != api.Unauthenticated {
		t.Errorf("the old API key gave %v", err)
	}
}
