package attack

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/image"
	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
	"github.com/forkyard/forkyard/test/clustertest"
)

// reaches reports whether box gets an echo from port 7 of addr.
func reaches(t *testing.T, box *client.Sandbox, addr string) bool {
	t.Helper()
	return sh(t, box, "exec 2>/dev/null; (exec 3<>/dev/tcp/"+addr+"/7 && echo echo >&3 && head -1 <&3) || true") == "echo"
}

// isCutOff reports whether box's connection to the outside gets no answer at all.
func isCutOff(t *testing.T, box *client.Sandbox) bool {
	t.Helper()
	return sh(t, box, jailtest.TimesOutScript) == "timed out"
}

// startRole starts one more role of the cluster, which says that it is at addr.
func startRole(t *testing.T, c *clustertest.Cluster, role, addr string, flags ...string) {
	cmd := c.Command(t.Context(), append([]string{role, "--listen", "127.0.0.1:0", "--advertise", addr + ":7",
		"--keys", flagOf(t, c, "host0", "--keys"), "--etcd", flagOf(t, c, "host0", "--etcd")}, flags...)...)
	check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Wait() }) // the test's end kills it
}

func TestEgress(t *testing.T) {
	jailtest.StartOutside(t)
	c := clustertest.Start(t, "--hosts", "1", "--host-memory", "2GiB")
	open := &api.Spec{Network: &api.Network{Open: true}}
	box := create(t, c, open)
	if !reaches(t, box, jailtest.ServerAddr) || !reaches(t, box, jailtest.PrivateAddr) || !isCutOff(t, create(t, c, nil)) {
		t.Fatal("egress does not follow the spec")
	}

	t.Run("NeverTheHostNorMetadata", func(t *testing.T) {
		for _, addr := range []string{jailtest.HostAddr, jailtest.LinkLocalAddr, "0.0.0.0", "127.0.0.1", "::ffff:" + jailtest.HostAddr} {
			if sh(t, box, "if (exec 3<>/dev/tcp/"+addr+"/7) 2>/dev/null; then echo connected; fi") != "" {
				t.Error("reached", addr)
			}
		}
	})
	t.Run("ClosedInAFork", func(t *testing.T) {
		launch(t, box, fmt.Sprintf("(exec 3<>/dev/tcp/%s/7; touch /ready; until [ -e /go ]; do sleep 0.05; done; echo leak >&3; head -1 <&3)", jailtest.ServerAddr))
		online := must(box.Snapshot(soon(t)))(t)
		child := must(online.Fork(soon(t), 1, client.Options{Spec: &api.Spec{Network: &api.Network{}}}))(t)[0]
		wantOutput(t, child, "touch /go; sleep 0.5; grep -x leak /log; true", "")
		grandchild := must(must(child.Snapshot(soon(t)))(t).Fork(soon(t), 1))(t)[0]
		check(t, child.Rollback(soon(t), online))
		check(t, child.Pause(soon(t)))
		if !isCutOff(t, child) || !isCutOff(t, grandchild) {
			t.Error("egress has opened again")
		}
	})
	t.Run("RegistryCannotRedirectToMetadata", func(t *testing.T) {
		to := netip.AddrPortFrom(netip.MustParseAddr(jailtest.LinkLocalAddr), 7).String()
		registry := httptest.NewServer(http.RedirectHandler("http://"+to+"/", http.StatusFound))
		defer registry.Close()
		for _, host := range []string{to, registry.Listener.Addr().String()} {
			if _, _, err := image.Pull(soon(t), host+"/image", nil, nil); err == nil || !strings.Contains(err.Error(), "link-local") {
				t.Errorf("a pull from %s gives %v", host, err)
			}
		}
	})
	t.Run("NeverAGatewayNorAMember", func(t *testing.T) {
		startRole(t, c, "gateway", jailtest.ServerAddr)
		startRole(t, c, "janitor", jailtest.PrivateAddr, "--name=second", "--store="+filepath.Join(c.Dir, "store"))
		eventually(t, func() bool { return !reaches(t, box, jailtest.ServerAddr) && !reaches(t, box, jailtest.PrivateAddr) })
	})
}

func TestRegistryCannotFillTheGateway(t *testing.T) {
	const kind = "application/vnd.oci.image.manifest.v1+json"
	registry := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", kind)
		fmt.Fprintf(w, `{"schemaVersion": 2, "config": {"size": %d, "digest": "sha256:%064d"}}`, 1<<40, 0)
	}))
	defer registry.Close()
	if _, _, err := image.Pull(soon(t), registry.Listener.Addr().String()+"/image", nil, nil); err == nil || !strings.Contains(err.Error(), "claims") {
		t.Errorf("got %v", err)
	}
}
