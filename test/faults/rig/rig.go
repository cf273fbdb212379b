package rig

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
	"github.com/forkyard/forkyard/internal/ledger"
)

const (
	// ClientAddress is the bridge's own, where tests run. No partition hides it.
	ClientAddress = "198.18.0.1"
	// HostMiB is each host's memory: small, so that a burst can fill it.
	HostMiB = 1024
	// SandboxMiB is the most that a host's sandboxes may hold: half, and the sixteenth by which that gives way.
	SandboxMiB  = 544
	hostDiskGiB = 4
)

// Node is one machine.
type Node struct {
	Name, Address string
	role          string
	// daemons are its names in deploy's layout, if it is etcd's or Ceph's.
	daemons []string
	groups  cgroups
	pid     int // of its forkyard, which on a host is the warden
	ended   chan struct{}
}

// Rig is the cluster. Its methods panic if the rig itself fails, which ends the tests and so cleans up.
// A node must be in the hands of one goroutine at a time.
type Rig struct {
	Etcd, Stores, Gateways, Janitors, Hosts []*Node
	// Binary, StoreURL and Flags, by role, are read whenever a role starts.
	Binary, StoreURL string
	Flags            map[string][]string
	// Dir is scratch space. Logs outlives the rig.
	Dir, Logs string

	repo, etcdURL string
	groups        cgroups
	// founding says that the bucket may hold an earlier cluster.
	founding bool
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func run(args ...string) string {
	ctx, cancel := context.WithTimeout(context.Background(), 6*time.Minute)
	defer cancel()
	out, err := exec.CommandContext(ctx, args[0], args[1:]...).CombinedOutput()
	if err != nil {
		panic(fmt.Sprintf("%s: %v\n%s", strings.Join(args, " "), err, out))
	}
	return strings.TrimSpace(string(out))
}

// Start brings up the network, etcd and Ceph. It needs Isolate, and repo's bin/etcd.
func Start(repo, binary, logs string) *Rig {
	r := &Rig{
		Dir: os.Getenv(dirVariable), groups: strings.Split(os.Getenv(cgroupsVariable), ":"),
		repo: repo, Logs: logs,
	}
	r.Binary = filepath.Join(r.Dir, "forkyard") // a copy, which no build replaces in mid-run
	run("cp", binary, r.Binary)
	must(os.MkdirAll(logs, 0o755))
	must(os.Symlink(logs, filepath.Join(r.Dir, "log")))
	must(os.Setenv("OSD_MEMORY_MIB", "896"))
	must(os.Setenv("INSECURE", "1")) // the rig's network is in a namespace of its own
	r.SetLease(ledger.ShortTerm)
	run("sh", "-ec", "ip link set lo up; ip link add rig type bridge; ip link set rig up; ip address add dev rig "+ClientAddress+"/24")
	r.Etcd, r.Stores = r.nodes("etcd", 3, 10), r.nodes("store", 4, 20)
	r.Gateways, r.Janitors, r.Hosts = r.nodes("gateway", 2, 30), r.nodes("janitor", 2, 40), r.nodes("host", 4, 50)

	var layout strings.Builder
	place := func(kind string, port int, nodes []*Node) {
		for i, n := range nodes {
			n.daemons = append(n.daemons, fmt.Sprint(kind, i))
			fmt.Fprintf(&layout, "%s%d %s %d\n", kind, i, n.Address, port)
		}
	}
	place("etcd", 2379, r.Etcd)
	place("mon", 3300, r.Stores[:3])
	place("mgr", 6800, r.Stores[:1])
	place("osd", 6810, r.Stores)
	place("rgw", 7480, r.Stores[2:])
	must(os.WriteFile(filepath.Join(r.Dir, "layout"), []byte(layout.String()), 0o644))
	r.etcdURL, r.StoreURL = run(r.deploy(r.Etcd[0], "url")...), run(r.deploy(r.Stores[0], "url")...)
	for _, n := range slices.Concat(r.Etcd, r.Stores) {
		run(r.on(n, r.deploy(n, "create")...)...)
	}
	for _, n := range r.Hosts {
		run("sh", "-ec", `truncate -s "$2"G "$1.img"; mkfs.ext4 -q -m 0 "$1.img"; mkdir "$1"; mount -o loop,discard "$1.img" "$1"`,
			"disk", r.disk(n), fmt.Sprint(hostDiskGiB))
	}
	r.await(r.Etcd[0])
	r.await(r.Stores[0])
	return r
}

// SetLease is for the hosts that start from now on. It is the short one at first, for which the promise of a failover in 20 s is made.
func (*Rig) SetLease(lease time.Duration) { must(os.Setenv("FORKYARD_HOST_LEASE", lease.String())) }

func (r *Rig) nodes(role string, count, first int) (nodes []*Node) {
	const script = `ip netns add $1; ip link add $1 type veth peer name eth0 netns $1; ip link set $1 master rig up
		ip -n $1 link set lo up; ip -n $1 link set eth0 up; ip -n $1 address add $2/24 dev eth0`
	for i := range count {
		n := &Node{Name: fmt.Sprint(role, i), Address: fmt.Sprintf("198.18.0.%d", first+i), role: role}
		run("sh", "-ec", script, "node", n.Name, n.Address)
		nodes = append(nodes, n)
	}
	return nodes
}

func (r *Rig) disk(host *Node) string { return filepath.Join(r.Dir, host.Name) }

func (r *Rig) deploy(n *Node, args ...string) []string {
	script := map[string]string{"etcd": "etcd.sh", "store": "ceph.sh"}[n.role]
	return append([]string{filepath.Join(r.repo, "deploy", script), r.Dir}, args...)
}

// await returns once all of etcd, or all of Ceph, has caught up.
func (r *Rig) await(n *Node) { run(r.deploy(n, "wait")...) }

// on returns a command that runs args on a node.
func (r *Rig) on(n *Node, args ...string) []string {
	var err error
	n.groups, err = r.groups.child(n.Name)
	must(err)
	const script = `IFS=:; for group in $1; do echo $$ >$group/cgroup.procs; done; shift; exec "$@"`
	return append([]string{"sh", "-ec", script, "on", strings.Join(n.groups, ":"), "nsenter", "--net=/run/netns/" + n.Name}, args...)
}

// Boot starts a node that is down, with whatever its disk holds.
func (r *Rig) Boot(n *Node) {
	if n.daemons != nil {
		run(r.on(n, r.deploy(n, "start")...)...)
		r.await(n)
		return
	}
	args := []string{r.Binary, n.role, "--insecure", "--etcd", r.etcdURL, "--listen", n.Address + ":7780"}
	if n.role != "gateway" {
		args = append(args, "--name", n.Name, "--advertise", n.Address+":7780", "--store", r.StoreURL)
	}
	if n.role == "janitor" && r.founding {
		args = append(args, "--new-cluster")
	}
	if n.role == "host" {
		args = append(args, "--dir", filepath.Join(r.disk(n), "data"), "--memory", fmt.Sprint(HostMiB, "MiB"), "--cache", "512MiB", "--processes", "1024")
	}
	args = r.on(n, append(args, r.Flags[n.role]...)...)
	log, err := os.OpenFile(filepath.Join(r.Logs, n.Name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	must(err)
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	must(cmd.Start())
	must(log.Close())
	ended := make(chan struct{})
	n.pid, n.ended = cmd.Process.Pid, ended
	go func() {
		_ = cmd.Wait() // most are killed
		close(ended)
	}()
}

// Kill ends all that runs on a node, at once.
func (r *Rig) Kill(n *Node) {
	if n.groups != nil {
		must(n.groups.remove())
		n.groups = nil
	}
}

// Wipe erases the disk of a node that is down.
func (r *Rig) Wipe(n *Node) {
	for _, daemon := range n.daemons {
		must(os.RemoveAll(filepath.Join(r.Dir, daemon)))
	}
	must(os.RemoveAll(filepath.Join(r.disk(n), "data")))
}

// Terminate tells a role to stop. The channel is closed once it has.
func (r *Rig) Terminate(n *Node) <-chan struct{} {
	send(syscall.SIGTERM, n.pid)
	return n.ended
}

// Shutdown stops a role as its service manager would.
func (r *Rig) Shutdown(n *Node) {
	select {
	case <-r.Terminate(n):
	case <-time.After(time.Minute):
	}
	r.Kill(n)
}

func (r *Rig) roles() []*Node { return slices.Concat(r.Hosts, r.Gateways, r.Janitors) }

// Client returns a client of both gateways.
func (r *Rig) Client(options ...client.Option) *client.Client {
	yard, err := client.New(r.url(), "", options...)
	must(err)
	return yard
}

// Command returns the forkyard command with args, as a client of both gateways.
func (r *Rig) Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, r.Binary, args...)
	cmd.Env = append(os.Environ(), "FORKYARD_URL="+r.url())
	return cmd
}

func (r *Rig) url() string {
	return r.GatewayURL(0) + "," + r.GatewayURL(1)
}

// GatewayURL returns where one gateway listens.
func (r *Rig) GatewayURL(i int) string { return "http://" + r.Gateways[i].Address + ":7780" }

// Replace gives every gateway, janitor and host a fresh start on an empty disk.
func (r *Rig) Replace() {
	for _, nodes := range [][]*Node{r.Hosts, r.roles()} {
		var wg sync.WaitGroup
		for _, n := range nodes {
			if n.groups != nil {
				wg.Go(func() { r.Shutdown(n) })
			}
		}
		wg.Wait()
	}
	for _, n := range r.roles() {
		r.Wipe(n)
		r.Boot(n)
	}
	r.Settle()
	if !r.founding {
		r.TakeOver()
	}
}

// TakeOver is the operator's step after every host and janitor was stopped at once. What fsck finds is for the test's own checks.
func (r *Rig) TakeOver() {
	yard := r.Client()
	defer yard.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	_, err := client.Call(ctx, yard, yard.Yard.Fsck, &api.FsckRequest{Quick: true, TakeOver: true})
	must(err)
}

// Found makes a new Forkyard cluster, with an empty etcd, and imports the base image.
func (r *Rig) Found() {
	for _, n := range slices.Concat(r.roles(), r.Etcd) {
		r.Kill(n)
		r.Wipe(n)
	}
	for _, n := range r.Etcd {
		must(os.RemoveAll(filepath.Join(r.Dir, n.Name+".created")))
		run(r.on(n, r.deploy(n, "create")...)...)
	}
	r.await(r.Etcd[0])
	r.founding = true
	r.Replace()
	r.founding = false
	run("env", "FORKYARD_URL="+r.url(), r.Binary, "image", "import", "base")
}

// Settle waits until every host answers, and no other incarnation is live.
func (r *Rig) Settle() {
	yard := r.Client()
	defer yard.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	for ; ; time.Sleep(300 * time.Millisecond) {
		status, err := yard.Status(ctx, false)
		if err != nil {
			panic(fmt.Sprintf("the hosts have not all come back; see %s: %v", r.Logs, err))
		}
		answering := 0
		for _, h := range status.Hosts {
			if h.Answering && h.State == "live" {
				answering++
			}
		}
		if answering == len(r.Hosts) && len(status.Hosts) == answering && status.Janitors > 0 {
			return
		}
	}
}

// Watch passes the name of every process in the rig to hear, again and again until ctx ends.
// That sees a sandbox run even where it can reach nobody.
func Watch(ctx context.Context, hear func(name string)) {
	for ; ctx.Err() == nil; time.Sleep(300 * time.Millisecond) {
		names, _ := filepath.Glob("/proc/[0-9]*/comm") // the pattern is valid
		for _, path := range names {
			if name, err := os.ReadFile(path); err == nil {
				hear(strings.TrimSpace(string(name)))
			}
		}
	}
}
