// Package kubernetes tests the image and the chart without Kubernetes. run.sh tests them with it.
package kubernetes

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/forkyard/forkyard/internal/ledger/embedded"
	"github.com/forkyard/forkyard/internal/sandbox/jail/jailtest"
	"github.com/forkyard/forkyard/test/clustertest"
)

// The chart's ports are fixed, so the tests have a network of their own.
func TestMain(m *testing.M) {
	jailtest.Isolate()
	m.Run()
}

func inCheckout(path string) string { return filepath.Join(clustertest.Checkout(), path) }

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func try(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 8*time.Minute)
	defer cancel()
	out, err := exec.CommandContext(ctx, args[0], args[1:]...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%v: %w: %s", args, err, exit.Stderr)
	}
	return strings.TrimSpace(string(out)), err
}

func run(t *testing.T, args ...string) string {
	t.Helper()
	out, err := try(args...)
	check(t, err)
	return out
}

func awaitOK(t *testing.T, url string) {
	t.Helper()
	for deadline := time.Now().Add(5 * time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if res, err := http.Get(url); err == nil && res.Body.Close() == nil && res.StatusCode == http.StatusOK {
			return
		}
	}
	t.Fatalf("%s never answered", url)
}

func render(values string) (string, error) {
	return try(inCheckout(".cache/helm/bin/helm"), "template", "yard", inCheckout("deploy/helm"), "--kube-version=1.30.0",
		"--set=image=forkyard,etcd={https://etcd:2379},hosts.resources.limits.memory=3Gi", "--set="+values)
}

func TestTheChartSaysWhatIsWrongInItsValues(t *testing.T) {
	for values, said := range map[string]string{
		"image=":                         "set image",
		"etcd=null":                      "set etcd",
		"hosts.resources.limits.memory=": "set hosts.resources.limits.memory",
		"hosts.drainSeconds=0":           "drainSeconds",
		"host.dir=/data":                 "not allowed",
	} {
		if _, err := render(values); err == nil || !strings.Contains(strings.ReplaceAll(err.Error(), values, ""), said) {
			t.Errorf("with %s: %v", values, err)
		}
	}
}

func TestTheChartsContainersForkAndDrain(t *testing.T) {
	forkyard, err := clustertest.Binary()
	check(t, err)
	t.Chdir(t.TempDir())
	run(t, "ip", "link", "set", "lo", "up")
	run(t, inCheckout("scripts/image.sh"), forkyard, "localhost/forkyard:test", "image.tar")
	entrypoint, env := unpack(t, "image.tar")

	run(t, forkyard, "keygen", "authority")
	etcd, err := embedded.Start(t.Context(), embedded.Config{
		Dir: "etcd", NoSync: true, Cert: "authority/cert.pem", Key: "authority/key.pem", CA: "authority/ca.pem",
	})
	check(t, err)
	t.Cleanup(etcd.Close)
	store := startStore(t)

	// Each Secret is a directory of its name.
	run(t, forkyard, "keygen", "issue", "authority", "yard-gateways", "--role", "gateway")
	run(t, forkyard, "keygen", "issue", "authority", "yard-janitors", "--role", "janitor")
	token := run(t, forkyard, "keygen", "token", "authority", "--etcd", etcd.Endpoints()[0], "--store", store)
	check(t, errors.Join(os.Mkdir("yard-hosts", 0o700),
		os.WriteFile("yard-hosts/join", []byte(token+"\n"), 0o600), os.WriteFile("yard-janitors/store", []byte(store), 0o600)))
	run(t, "chmod", "-R", "a+rX", "yard-gateways", "yard-janitors")

	manifests, err := render("etcd={" + etcd.Endpoints()[0] + "},hosts.flags={--processes=2048}")
	check(t, err)
	pods := podsOf(t, manifests)
	pods["Deployment"].start(t, entrypoint, env) // a gateway's /healthz fails until a janitor runs
	pods["StatefulSet"].start(t, entrypoint, env)
	stopHost := pods["DaemonSet"].start(t, entrypoint, env)

	keys, err := os.ReadFile("authority/api-keys")
	check(t, err)
	t.Setenv("FORKYARD_URL", "https://localhost:7780")
	t.Setenv("FORKYARD_API_KEY", strings.TrimSpace(string(keys)))
	t.Setenv("FORKYARD_CA", "authority/ca.pem")
	run(t, forkyard, "image", "import", "base")
	parent := run(t, forkyard, "create", "base")
	run(t, forkyard, "exec", parent, "--", "bash", "-c", "sleep 1d &>/dev/null & echo $! >/pid")
	child := run(t, forkyard, "fork", parent, "-n", "1")
	run(t, forkyard, "exec", child, "--", "bash", "-c", "echo unsaved >/note")

	check(t, stopHost())
	pods["DaemonSet"].start(t, entrypoint, env)
	if got := run(t, forkyard, "exec", child, "--", "bash", "-c", "cat /note /proc/$(cat /pid)/comm"); got != "unsaved\nsleep" {
		t.Errorf("on the next host, the fork has %q", got)
	}
}

func startStore(t *testing.T) (url string) {
	secret := rand.Text()
	check(t, os.MkdirAll("minio/forkyard", 0o700))
	minio := exec.Command(inCheckout(".cache/minio/bin/minio"), "server", "--address=127.0.0.1:9000", "--certs-dir=certs", "minio")
	minio.Env = append(os.Environ(), "MINIO_ROOT_USER=forkyard", "MINIO_ROOT_PASSWORD="+secret, "MINIO_UPDATE=off", "MINIO_BROWSER=off")
	check(t, minio.Start())
	t.Cleanup(func() { _, _ = minio.Process.Kill(), minio.Wait() })
	awaitOK(t, "http://127.0.0.1:9000/minio/health/cluster")
	return "s3://forkyard:" + secret + "@127.0.0.1:9000/forkyard?tls=0"
}
