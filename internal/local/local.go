// Package local is `forkyard up`: a whole cluster on one machine. Each role is
// still a process of its own, started with the flags that it takes anywhere.
package local

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"al.essio.dev/pkg/shellescape"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/image"
	"github.com/forkyard/forkyard/internal/ledger/embedded"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/wire"
)

// Config describes a cluster on one machine.
type Config struct {
	Dir   string
	Hosts int
	// Listen is the gateway's address. By default it is DefaultListen, or a free port.
	Listen string
	// PlainHTTP lets Listen be beyond loopback, where the API key crosses the network in the clear.
	PlainHTTP bool
	// Store and Etcd replace the directory store and the embedded etcd.
	Store string
	Etcd  []string
	// Monitor gives each role a loopback port for metrics and profiles, which its log names.
	Monitor bool
	// NewCluster lets the janitor found a cluster beside another in the store, as a new Dir does.
	NewCluster bool
	// EtcdFlags, such as --etcd-ca, are given to every role.
	EtcdFlags []string
	// These are added to the roles' own flags.
	GatewayFlags, HostFlags, JanitorFlags []string
}

// DefaultListen is where a gateway listens unless told otherwise.
const DefaultListen = "127.0.0.1:7780"

const startTimeout = 2 * time.Minute

// unfoundedFile is in a directory whose cluster has never been up, however often that was tried.
const unfoundedFile = ".new-cluster"

// Up runs the cluster until ctx ends, and then pauses every sandbox to storage.
func Up(ctx context.Context, config Config, out io.Writer) error {
	return run(ctx, config, out, func(starting context.Context, c cluster) error {
		if err := c.furnish(starting, out); err != nil {
			if ctx.Err() != nil {
				return nil
			}
			return errors.Join(err, context.Cause(starting))
		}
		if err := c.writeEnv(); err != nil {
			return err
		}
		fmt.Fprintf(out, "Forkyard is up with %d hosts, and its console is at %s/console/. In another shell:\n\n    . %s\n\n", c.hosts, c.url, filepath.Join(c.dir, "env"))
		<-ctx.Done()
		return nil
	})
}

// Visit runs a cluster that has no image, for as long as visit takes. It gives up if a role dies, or ctx ends.
func Visit(ctx context.Context, config Config, visit func(context.Context, *client.Client) error) error {
	return run(ctx, config, io.Discard, func(ctx context.Context, c cluster) error {
		yard, err := client.New(c.url, c.key, client.PlainHTTP(), client.AcceptInterrupted()) // a slow machine still works
		if err != nil {
			return err
		}
		defer yard.Close()
		if err = awaitRoles(ctx, yard, c.hosts); err == nil {
			err = visit(ctx, yard)
		}
		if err != nil {
			return errors.Join(err, context.Cause(ctx))
		}
		return nil
	})
}

// A cluster is one whose roles have been started.
type cluster struct {
	dir, url, key string
	hosts         int
	// exposed says that its URL is beyond loopback.
	exposed bool
}

// checkListen reports whether the gateway would listen beyond loopback, and refuses that unless it was asked for by name.
func (c Config) checkListen() (exposed bool, err error) {
	at, err := net.ResolveTCPAddr("tcp", cmp.Or(c.Listen, DefaultListen))
	if err != nil {
		return false, err
	}
	if !at.IP.IsLoopback() && !c.PlainHTTP {
		return false, fmt.Errorf("%s can be reached from other machines, and the API key would cross the network in the clear: "+
			"use a tunnel or a proxy with TLS, run the roles with --keys (docs/deploy.md), or give --plain-http", c.Listen)
	}
	return !at.IP.IsLoopback(), nil
}

// run starts the roles, and stops them when use returns. The context of use also ends when a role dies.
func run(ctx context.Context, config Config, out io.Writer, use func(context.Context, cluster) error) (err error) {
	exposed, err := config.checkListen()
	if err != nil {
		return err
	}
	dir, err := filepath.Abs(config.Dir)
	if err != nil {
		return err
	}
	lock, err := claim(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	defer os.Remove(filepath.Join(dir, "env"))

	keyDir := filepath.Join(dir, "keys")
	_, err = os.Stat(filepath.Join(keyDir, wire.APIKeyFile)) // it is written last
	isNew := errors.Is(err, os.ErrNotExist)
	if isNew || config.NewCluster {
		if err := os.WriteFile(filepath.Join(dir, unfoundedFile), nil, 0o600); err != nil {
			return err
		}
	}
	if isNew {
		if err := wire.Generate(keyDir, nil); err != nil {
			return err
		}
	}
	keys, err := wire.Load(keyDir)
	if err != nil {
		return err
	}
	if len(keys.APIKeys) == 0 {
		return fmt.Errorf("%s holds no key", filepath.Join(keyDir, wire.APIKeyFile))
	}
	// With our own etcd gone, orphaned hosts could save nothing, so they just quit.
	orphan := syscall.SIGTERM
	if len(config.Etcd) == 0 {
		etcd, err := embedded.Start(ctx, embedded.Config{
			Dir:  filepath.Join(dir, "etcd"),
			Cert: filepath.Join(keyDir, wire.CertFile), Key: filepath.Join(keyDir, wire.KeyFile), CA: filepath.Join(keyDir, wire.CAFile),
		})
		if err != nil {
			return err
		}
		defer etcd.Close()
		config.Etcd, orphan = etcd.Endpoints(), syscall.SIGQUIT
		fmt.Fprintln(out, "etcd is embedded: the records are one copy, on this machine.")
	}
	if config.Store == "" {
		config.Store = filepath.Join(dir, "store")
		if _, err := os.Readlink(config.Store); err != nil { // a copy of dir would share what a link leads to
			config.JanitorFlags = append(config.JanitorFlags, "--owns-store")
		}
		fmt.Fprintf(out, "The store is the directory %s: one copy. --store takes an S3 bucket.\n", config.Store)
	}
	port, err := reserve(cmp.Or(config.Listen, DefaultListen))
	if err != nil && config.Listen == "" {
		port, err = reserve("127.0.0.1:0")
	}
	if err != nil {
		return err
	}
	defer port.Close()
	config.Listen = port.address

	access, err := config.access(keyDir)
	if err != nil {
		return err
	}
	if err := access.write(dir); err != nil {
		return err
	}
	defer os.Remove(filepath.Join(dir, accessFile))
	services, hosts := roles(config, dir, access, orphan)
	// Until the cluster is up, a role that dies will not do better the next time.
	starting, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	for _, r := range append(services, hosts...) {
		r.start(dir, fail)
	}
	go func() { // the roles would wait for ever, and it is probably a wrong address
		if _, err := blob.Open(starting, config.Store); errors.Is(err, context.DeadlineExceeded) {
			fail(err)
		}
	}()
	defer halt(services)
	defer func() {
		fmt.Fprintln(out, "Pausing every sandbox to storage.")
		if unsaved := errors.Join(halt(hosts)...); err == nil {
			err = unsaved
		}
	}()

	return use(starting, cluster{dir: dir, url: "http://" + config.Listen, key: keys.APIKeys[0], hosts: config.Hosts, exposed: exposed})
}

// claim makes dir ours, and removes what would make it look ready.
func claim(dir string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Join(dir, "logs"), 0o700); err != nil {
		return nil, err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("a cluster is running in %s already", dir), lock.Close())
	}
	env := filepath.Join(dir, "env")
	text, err := os.ReadFile(env)
	if errors.Is(err, fs.ErrNotExist) {
		return lock, nil
	}
	if !bytes.HasPrefix(text, []byte("export FORKYARD_URL=")) && (err != nil || len(text) > 0) { // a crash may have left ours empty
		return nil, errors.Join(fmt.Errorf("%s is not a cluster's, and would be replaced: give another --dir", env), lock.Close())
	}
	return lock, os.Remove(env)
}

func roles(config Config, dir string, access Access, orphan syscall.Signal) (services, hosts []*role) {
	// The store's URL may hold a secret, which an argument would show to everybody.
	env := []string{"FORKYARD_STORE=" + access.Store}
	newRole := func(name string, args ...string) *role {
		if config.Monitor {
			args = append(args, "--monitor", "127.0.0.1:0")
		}
		return &role{name: name, env: env, orphan: syscall.SIGTERM, args: append(args, access.Flags...)}
	}
	janitor := newRole("janitor", append([]string{"janitor", "--name", "janitor", "--listen", "127.0.0.1:0"}, config.JanitorFlags...)...)
	janitor.founds = true
	services = []*role{
		newRole("gateway", append([]string{"gateway", "--listen", config.Listen, "--plain-http"}, config.GatewayFlags...)...),
		janitor,
	}
	for i := range config.Hosts {
		name := "host" + strconv.Itoa(i)
		args := []string{"host", "--name", name, "--dir", filepath.Join(dir, "hosts", name), "--listen", "127.0.0.1:0"}
		host := newRole(name, append(args, config.HostFlags...)...)
		host.orphan = orphan
		hosts = append(hosts, host)
	}
	return services, hosts
}

// furnish waits for the hosts, and gives a new cluster its base image.
func (c cluster) furnish(ctx context.Context, out io.Writer) error {
	yard, err := client.New(c.url, c.key, client.PlainHTTP())
	if err != nil {
		return err
	}
	slow := time.AfterFunc(7*time.Second, func() {
		fmt.Fprintln(out, "Still waiting for the roles. After a crash this takes 15 s; otherwise see DIR/logs.")
	})
	starting, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	err = awaitRoles(starting, yard, c.hosts)
	if slow.Stop(); err != nil {
		return err
	}
	if err := os.RemoveAll(filepath.Join(c.dir, unfoundedFile)); err != nil {
		return err
	}
	_, err = client.Call(ctx, yard, yard.Yard.GetImage, &api.GetRequest{Id: image.BaseName})
	if api.KindOf(err) != api.NotFound {
		return err
	}
	fmt.Fprintln(out, "Importing the base image. The first time on a machine, that builds it from Debian's packages.")
	path, spec, err := image.Base(ctx)
	if err != nil {
		return err
	}
	tar, err := os.Open(path)
	if err != nil {
		return err
	}
	defer tar.Close()
	_, err = yard.ImportImage(ctx, image.BaseName, spec, tar)
	return err
}

// awaitRoles returns when each host has one incarnation, and a janitor answers.
// So after a crash it also waits until the old incarnations are fenced.
func awaitRoles(ctx context.Context, yard *client.Client, hosts int) error {
	var status *api.StatusResponse // the last answer, as the call that ctx cuts short has none
	for {
		asked := time.Now()
		answer, err := yard.Yard.Status(ctx, &api.StatusRequest{})
		status = cmp.Or(answer, status)
		incarnations, ready := map[string]int{}, 0
		for _, host := range status.GetHosts() {
			incarnations[host.Name]++
		}
		for _, host := range status.GetHosts() {
			if host.Answering && incarnations[host.Name] == 1 {
				ready++
			}
		}
		if ready >= hosts && status.GetJanitors() > 0 {
			return nil
		}
		if ctx.Err() != nil {
			return errors.Join(fmt.Errorf("%d of %d hosts and %d janitors have started", ready, hosts, status.GetJanitors()), err)
		}
		// Each question is several reads of etcd, which on a slow machine must not crowd out the roles' own.
		time.Sleep(min(max(time.Since(asked), 50*time.Millisecond), time.Second))
	}
}

func (c cluster) writeEnv() error {
	text := fmt.Sprintf(`export FORKYARD_URL=%[1]s
export FORKYARD_API_KEY=%[2]s
export E2B_API_URL=%[1]s
export E2B_SANDBOX_URL=%[1]s
export E2B_API_KEY=%[2]s
export FORKYARD_DOCKER_HOST=%[3]s
`, c.url, c.key, api.DockerHost(c.url, c.key))
	text += "export " + DirVariable + "=" + shellescape.Quote(c.dir) + "\n"
	if c.exposed {
		text += "export FORKYARD_PLAIN_HTTP=1\n"
	}
	// Whoever waits for the file must never read half of it.
	draft := filepath.Join(c.dir, "env.new")
	if err := os.WriteFile(draft, []byte(text), 0o600); err != nil {
		return err
	}
	return os.Rename(draft, filepath.Join(c.dir, "env"))
}
