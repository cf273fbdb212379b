//go:build stock

// Package stock tests the installed .deb as an operator would run it: under systemd, on cgroup v2.
// It changes the machine that it runs on, so run.sh runs it only in a guest.
package stock

import (
	"archive/tar"
	"bytes"
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

const (
	hostGroup = "/sys/fs/cgroup/system.slice/forkyard-host.service"
	image     = "small"
	// patience is for an emulated guest on a busy machine.
	patience = 3 * time.Minute
)

// setUp follows docs/deploy.md. Only the store differs: it is a directory, which the janitor must be let into.
const setUp = `cd /etc/forkyard
forkyard keygen /root/authority >/dev/null
forkyard keygen issue /root/authority keys --role gateway,janitor,host --names guest
forkyard keygen issue /root/authority etcd --role etcd
systemd-run -q -u test-etcd -p Type=notify etcd --data-dir /var/lib/test-etcd --log-level warn \
	--listen-client-urls https://127.0.0.1:2379 --advertise-client-urls https://127.0.0.1:2379 \
	--client-cert-auth --trusted-ca-file $PWD/etcd/ca.pem --cert-file $PWD/etcd/cert.pem --key-file $PWD/etcd/key.pem
printf '%s\n' FORKYARD_ETCD=https://127.0.0.1:2379 FORKYARD_STORE=/srv/store FORKYARD_HOST_LEASE=5s >>env
mkdir -p /srv/store /etc/systemd/system/forkyard-janitor.service.d
printf '[Service]\nReadWritePaths=/srv/store\nAmbientCapabilities=CAP_DAC_OVERRIDE\n' >/etc/systemd/system/forkyard-janitor.service.d/store.conf
systemctl daemon-reload
systemctl set-property --runtime forkyard-host MemoryMax=1100M
systemctl enable -q --now forkyard-{gateway,janitor,host}
head -1 keys/api-keys`

var yard *client.Client

func TestMain(m *testing.M) {
	if os.Args[0] == "/fill" {
		fill()
	}
	if os.Args[0] == "debug" {
		debug()
	}
	if name, _ := os.Hostname(); name != "guest" {
		log.Fatal("these tests run only in the guest; use `make stock`")
	}
	if err := start(); err != nil {
		log.Fatal(err, "\n", journal())
	}
	if m.Run() != 0 {
		log.Fatal(journal())
	}
}

// fill runs in sandboxes, as `/fill MIB`. It takes that much memory in one system call, says so, and keeps it until its input ends.
func fill() {
	mib, _ := strconv.Atoi(os.Args[1])
	if _, err := unix.Mmap(-1, 0, mib<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_POPULATE); err != nil {
		log.Fatal(err)
	}
	fmt.Println("filled")
	_, _ = os.Stdin.Read(make([]byte, 1))
	os.Exit(0)
}

// debug runs in sandboxes, as `exec -a debug /fill PROGRAM...`. It traces that program from its start to its end.
func debug() {
	runtime.LockOSThread()
	pid, err := syscall.ForkExec(os.Args[1], os.Args[1:], &syscall.ProcAttr{Files: []uintptr{0, 1, 2}, Sys: &syscall.SysProcAttr{Ptrace: true}})
	for status := unix.WaitStatus(0); err == nil; err = unix.PtraceCont(pid, 0) {
		if _, err := unix.Wait4(pid, &status, 0, nil); err != nil || !status.Stopped() {
			os.Exit(status.ExitStatus())
		}
	}
	log.Fatal(err)
}

func start() error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	defer cancel()
	key, err := shell(setUp)
	if err != nil {
		return err
	}
	// An emulated host can be held up for long enough to say so, which is no wrong answer.
	yard, err = client.New("https://guest:7780", key, client.WithCA("/etc/forkyard/keys/ca.pem"), client.WithPatience(patience), client.AcceptInterrupted())
	if err != nil {
		return err
	}
	files, err := smallImage()
	if err != nil {
		return err
	}
	if _, err := awaitHost(ctx, ""); err != nil {
		return err
	}
	_, err = yard.ImportImage(ctx, image, &api.Spec{Env: map[string]string{"PATH": "/usr/bin"}}, files)
	return err
}

// awaitHost returns the host once it answers, in an incarnation other than old.
func awaitHost(ctx context.Context, old string) (*api.HostStatus, error) {
	for ; ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		status, _ := yard.Yard.Status(ctx, &api.StatusRequest{})
		for _, host := range status.GetHosts() {
			if host.Answering && host.State == "live" && host.Incarnation != old {
				return host, nil
			}
		}
	}
	return nil, fmt.Errorf("no host has started: %w", ctx.Err())
}

// smallImage has a few of the guest's own programs, and this one. The base image would take minutes to import.
func smallImage() (*bytes.Buffer, error) {
	list, err := shell(`programs=$(echo /usr/bin/{bash,cat,getconf,head,nproc,sleep,stat,tail,timeout})
		echo $programs; ldd $programs | grep -o '/lib[^ ]*' | sort -u`)
	if err != nil {
		return nil, err
	}
	sources := map[string]string{"/fill": "/proc/self/exe"}
	for path := range strings.FieldsSeq(list) {
		sources[path] = path
	}
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	if err := w.WriteHeader(&tar.Header{Name: "bin", Typeflag: tar.TypeSymlink, Linkname: "usr/bin"}); err != nil {
		return nil, err
	}
	for name, source := range sources {
		data, err := os.ReadFile(source)
		if err != nil {
			return nil, err
		}
		if err := w.WriteHeader(&tar.Header{Name: name[1:], Mode: 0o755, Size: int64(len(data))}); err != nil {
			return nil, err
		}
		if _, err := w.Write(data); err != nil {
			return nil, err
		}
	}
	return &archive, w.Close()
}

func shell(script string) (string, error) {
	var stderr bytes.Buffer
	cmd := exec.Command("bash", "-ec", script)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s%s", script, err, out, &stderr)
	}
	return strings.TrimSpace(string(out)), nil
}

func journal() string {
	text, _ := shell("journalctl --no-pager -n 80 -u 'forkyard-*' -u test-etcd | cut -c-400")
	return text
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func equal(t *testing.T, got, want string) {
	t.Helper()
	if got != want {
		t.Fatalf("got %q, want %q", got, want)
	}
}

func patiently(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	t.Cleanup(cancel)
	return ctx
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

// onGuest runs a script outside any sandbox.
func onGuest(t *testing.T, script string) string {
	t.Helper()
	out, err := shell(script)
	check(t, err)
	return out
}

// create returns a sandbox that is destroyed, with all its descendants, when the test ends.
func create(t *testing.T, limits *api.Limits) *client.Sandbox {
	t.Helper()
	labels := map[string]string{"test": t.Name()}
	box, err := yard.Create(patiently(t), image, client.Options{Labels: labels, Spec: &api.Spec{Limits: limits}, Queue: patience})
	check(t, err)
	t.Cleanup(func() {
		_, err := yard.Destroy(context.Background(), client.Batch{Labels: labels})
		check(t, err)
	})
	return box
}

func sh(t *testing.T, box *client.Sandbox, script string) string {
	t.Helper()
	res, err := box.Run(patiently(t), script)
	check(t, err)
	if res.Exit.Code != 0 {
		t.Fatalf("%s: exit %d\n%s", script, res.Exit.Code, res.Stderr)
	}
	return strings.TrimSpace(string(res.Stdout))
}

// restartHost stops the unit, which pauses every sandbox, runs script, and starts it again.
func restartHost(t *testing.T, script string) {
	t.Helper()
	start := stopRoles(t, "host")
	onGuest(t, script)
	start()
}

// stopRoles stops the host and any others, in that order. start returns once the host is back.
func stopRoles(t *testing.T, roles ...string) (start func()) {
	t.Helper()
	old, err := awaitHost(patiently(t), "")
	check(t, err)
	for _, role := range roles {
		onGuest(t, "systemctl stop forkyard-"+role)
	}
	return func() {
		t.Helper()
		onGuest(t, "systemctl start forkyard-"+strings.Join(roles, " forkyard-"))
		_, err := awaitHost(patiently(t), old.Incarnation)
		check(t, err)
	}
}
