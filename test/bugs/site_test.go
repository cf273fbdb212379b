package bugs

import (
	"bytes"
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger/embedded"
	"github.com/forkyard/forkyard/test/clustertest"
)

// A site is a cluster whose roles a test starts one by one, as an operator does. Its stores are directories.
type site struct {
	*client.Client
	t        *testing.T
	dir, url string
	etcd     *embedded.Server
	roles    map[string]*exec.Cmd
}

// newSite has an etcd and a gateway.
func newSite(t *testing.T) *site {
	s := &site{t: t, dir: t.TempDir(), roles: map[string]*exec.Cmd{}}
	t.Cleanup(func() {
		s.shutDown()
		for _, name := range must(filepath.Glob(s.path("*.log")))(t) {
			if text := must(os.ReadFile(name))(t); t.Failed() {
				t.Logf("%s:\n%s", filepath.Base(name), text[max(len(text)-2000, 0):])
			}
		}
	})
	s.boot()
	return s
}

func (s *site) path(name string) string { return filepath.Join(s.dir, name) }

func (s *site) boot() {
	s.etcd = must(embedded.Start(s.t.Context(), embedded.Config{Dir: s.path("etcd"), NoSync: true}))(s.t)
	s.startGateway("gateway")
}

// shutDown ends everything at once, and saves nothing.
func (s *site) shutDown() {
	if s.etcd != nil {
		s.etcd.Close()
		s.etcd = nil
	}
	for name := range s.roles {
		s.end(name, syscall.SIGQUIT)
	}
}

func (s *site) start(name string, args ...string) {
	role := exec.Command(must(clustertest.Binary())(s.t), slices.Concat(args[:1], []string{"--listen", "127.0.0.1:0"}, args[1:])...)
	if !slices.Contains(args, "--etcd") {
		role.Args = append(role.Args, "--etcd", s.etcd.Endpoints()[0])
	}
	log := must(os.Create(s.path(name + ".log")))(s.t)
	defer log.Close()
	role.Stderr = log
	check(s.t, role.Start())
	s.roles[name] = role
}

func (s *site) end(name string, signal syscall.Signal) {
	_ = s.roles[name].Process.Signal(signal)
	_ = s.roles[name].Wait()
	delete(s.roles, name)
}

// startGateway also gives the site a client of that gateway.
func (s *site) startGateway(name string) {
	s.start(name, "gateway")
	var ready [][]byte
	eventually(s.t, "the gateway is ready", func() bool {
		ready = regexp.MustCompile(`gateway is ready.*address=(\S+) `).FindSubmatch(must(os.ReadFile(s.path(name + ".log")))(s.t))
		return ready != nil
	})
	s.url = "http://" + string(ready[1])
	yard := must(client.New(s.url, "", client.WithPatience(time.Minute), client.AcceptInterrupted()))(s.t)
	s.t.Cleanup(func() { yard.Close() })
	s.Client = yard
}

func (s *site) status() *api.StatusResponse { return must(s.Status(s.t.Context(), true))(s.t) }

func (s *site) startJanitor(store string) {
	s.start("janitor", "janitor", "--name", "janitor", "--store", s.path(store))
}

// startHost returns once the host has joined.
func (s *site) startHost(name, store string, flags ...string) {
	s.start(name, append([]string{"host", "--name", name, "--dir", s.path(name), "--store", s.path(store), "--memory", "1GiB", "--cache", "256MiB"}, flags...)...)
	eventually(s.t, name+" has joined", func() bool {
		return bytes.Contains(must(os.ReadFile(s.path(name+".log")))(s.t), []byte("host is ready")) &&
			slices.ContainsFunc(s.status().Hosts, func(h *api.HostStatus) bool { return h.Name == name && h.State == "live" })
	})
}

func (s *site) awaitProblem(pattern string) {
	s.t.Helper()
	eventually(s.t, "status says "+pattern, func() bool { return slices.ContainsFunc(s.status().Problems, regexp.MustCompile(pattern).MatchString) })
}

// run runs a command of the CLI.
func (s *site) run(args ...string) (string, error) {
	cmd := exec.CommandContext(s.t.Context(), must(clustertest.Binary())(s.t), args...)
	cmd.Env = append(os.Environ(), "FORKYARD_URL="+s.url, "FORKYARD_API_KEY=")
	out, err := cmd.CombinedOutput()
	s.t.Logf("forkyard %v: %s", args, out)
	return string(out), err
}

// importBare imports the image "bare", which has no programs.
func (s *site) importBare(ctx context.Context) error {
	_, err := s.ImportImage(ctx, "bare", nil, bytes.NewReader(tarOf(s.t, map[string][]byte{"state": nil})))
	return err
}

// withState returns a new sandbox that has that in /state.
func (s *site) withState(state string, options ...client.Options) *client.Sandbox {
	box := must(s.Create(s.t.Context(), "bare", options...))(s.t)
	check(s.t, box.Write(s.t.Context(), "/state", []byte(state)))
	return box
}

func (s *site) wantState(box *client.Sandbox, want string) {
	s.t.Helper()
	if got, err := box.Read(s.t.Context(), "/state"); string(got) != want {
		s.t.Errorf("it has %.40q, %v, and not %.40q", got, err, want)
	}
}

// copyDir replaces one of the site's directories with a copy of another, which must not be in use.
func (s *site) copyDir(from, to string) {
	check(s.t, os.RemoveAll(s.path(to)))
	check(s.t, exec.Command("cp", "-a", s.path(from), s.path(to)).Run())
}
