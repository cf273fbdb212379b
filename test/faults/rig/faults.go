package rig

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/test/faults/record"
)

// A Fault breaks a node, and returns what mends it.
type Fault struct {
	Name string
	// Lossy says that the documents allow it to cost a host its sandboxes.
	Lossy bool
	do    func(r *Rig, n *Node) (mend func())
}

// Faults of any node.
var (
	Crash = Fault{"kill", true, func(r *Rig, n *Node) func() {
		r.Kill(n)
		return func() { r.Boot(n) }
	}}
	Destroy = Fault{"wipe", true, func(r *Rig, n *Node) func() {
		r.Kill(n)
		r.Wipe(n)
		return func() { r.Boot(n) }
	}}
	CutOff = Fault{"cut off", true, func(r *Rig, n *Node) func() { return cut(n, r.all(), r.all()) }}
	deaf   = Fault{"deaf", true, func(r *Rig, n *Node) func() { return cut(n, r.all(), nil) }}
	mute   = Fault{"mute", true, func(r *Rig, n *Node) func() { return cut(n, nil, r.all()) }}
	Stall  = Fault{"stop", true, func(_ *Rig, n *Node) func() { return stop(n.groups.processes()...) }}
)

// NoHosts is a fault of gateways.
var NoHosts = Fault{"cut from hosts", false, func(r *Rig, n *Node) func() { return cut(n, r.Hosts, r.Hosts) }}

// Faults of hosts.
var (
	StopDaemon = Fault{"stop daemon", true, func(_ *Rig, n *Node) func() { return stop(n.part("daemon")...) }}
	StopWarden = Fault{"stop daemon and warden", true, func(_ *Rig, n *Node) func() { return stop(append(n.part("daemon"), n.pid)...) }}
	StopFiles  = Fault{"stop lazyfs", true, func(_ *Rig, n *Node) func() { return stop(n.part("lazyfs")...) }}
	NoEtcd     = Fault{"cut from etcd", true, func(r *Rig, n *Node) func() { return cut(n, r.Etcd, r.Etcd) }}
	NoStore    = Fault{"cut from the store", true, func(r *Rig, n *Node) func() { return cut(n, r.Stores, r.Stores) }}
	NoGateways = Fault{"cut from gateways", false, func(r *Rig, n *Node) func() { return cut(n, r.Gateways, r.Gateways) }}
	FillDisk   = Fault{"fill disk", true, fillDisk}
	Upgrade    = Fault{"shut down", false, func(r *Rig, n *Node) func() {
		r.Shutdown(n)
		return func() { r.Boot(n) }
	}}

	hostFaults = []Fault{
		Crash, Destroy, CutOff, deaf, mute, StopDaemon, StopWarden, NoEtcd, NoStore, FillDisk,
		{Upgrade.Name, true, Upgrade.do}, // the store may be away meanwhile
		NoGateways,
		StopFiles,
		{"kill daemon", true, func(_ *Rig, n *Node) func() { send(syscall.SIGKILL, n.part("daemon")...); return func() {} }},
		{"kill lazyfs", true, func(_ *Rig, n *Node) func() { send(syscall.SIGKILL, n.part("lazyfs")...); return func() {} }},
		{"old disk", true, oldDisk},
		{"damage cache", false, damageCache},
	}
)

func (r *Rig) all() []*Node { return slices.Concat(r.Etcd, r.Stores, r.roles()) }

// part returns a host's child, unless the host is just starting afresh.
func (n *Node) part(name string) []int {
	return slices.DeleteFunc(children(n.pid), func(pid int) bool { return !strings.HasSuffix(commandLine(pid), "--part "+name+" ") })
}

func stop(pids ...int) func() {
	send(syscall.SIGSTOP, pids...)
	return func() { send(syscall.SIGCONT, pids...) }
}

// cut silently drops what n gets from some nodes, and what it sends to others.
func cut(n *Node, from, to []*Node) func() {
	rules := "add table ip cut; add chain ip cut in { type filter hook input priority 0; }; add chain ip cut out { type filter hook postrouting priority 0; }"
	for match, peers := range map[string][]*Node{"in ip saddr": from, "out ip daddr": to} {
		for _, peer := range peers {
			if peer != n {
				rules += fmt.Sprintf("; add rule ip cut %s %s drop", match, peer.Address)
			}
		}
	}
	n.nft(rules)
	return func() { n.nft("delete table ip cut") }
}

func (n *Node) nft(rules string) { n.inside("nft", rules) }

// inside runs a command in the node's network.
func (n *Node) inside(args ...string) string {
	return run(append([]string{"nsenter", "--net=/run/netns/" + n.Name}, args...)...)
}

// oldDisk runs a host on a new disk for a while, and then on the one that it had before.
func oldDisk(r *Rig, n *Node) func() {
	data, old := filepath.Join(r.disk(n), "data"), filepath.Join(r.disk(n), "old")
	r.Kill(n)
	must(os.Rename(data, old))
	r.Boot(n)
	return func() {
		r.Kill(n)
		r.Wipe(n)
		must(os.Rename(old, data))
		r.Boot(n)
	}
}

func fillDisk(r *Rig, n *Node) func() {
	file, err := os.Create(filepath.Join(r.disk(n), "ballast"))
	must(err)
	if err := unix.Fallocate(int(file.Fd()), 0, 0, hostDiskGiB<<30); !errors.Is(err, unix.ENOSPC) {
		panic(fmt.Sprintf("the disk of %s did not fill: %v", n.Name, err))
	}
	return func() { must(errors.Join(file.Close(), os.Remove(file.Name()))) }
}

// damageCache changes a byte in every 16 KiB of every cached pack.
func damageCache(r *Rig, n *Node) func() {
	// A host that has just got a new disk, or been told to evict, has nothing cached until it next reads.
	for deadline := time.Now().Add(3 * time.Minute); damage(filepath.Join(r.disk(n), "data", "cache")) == 0; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			panic(fmt.Sprintf("%s has cached nothing to damage", n.Name))
		}
	}
	return func() {}
}

// damage returns how many bytes it has changed.
func damage(dir string) (changed int) {
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return nil // the host evicts meanwhile
		}
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		for at := int64(0); err == nil; at += 16 << 10 {
			const wrong = 0xa5
			was := []byte{0}
			if at, err = file.Seek(at, unix.SEEK_DATA); err == nil {
				_, err = file.ReadAt(was, at)
			}
			if err == nil {
				_, err = file.WriteAt([]byte{wrong}, at)
			}
			// A zero may be the unused start of a block.
			if err == nil && was[0] != wrong && was[0] != 0 {
				changed++
			}
		}
		_ = file.Close()
		return nil
	})
	return changed
}

// Inject breaks a node while during runs, and records that.
func (r *Rig) Inject(log *record.Writer, f Fault, n *Node, during func()) {
	op := record.Op{Kind: record.Fault, Start: record.Now(), Token: n.role + ": " + f.Name, Host: n.Name, Lossy: f.Lossy && n.role == "host"}
	mend := f.do(r, n)
	during()
	mend()
	log.Add(op)
}

// Schedule deals faults from shuffled decks, so that each kind comes once in
// every round. Up to two hosts, one storage node and one other node are broken
// at a time. It returns with all of them mended.
func (r *Rig) Schedule(log *record.Writer, seed uint64, rounds int) {
	type card struct {
		Fault
		nodes []*Node
	}
	deck := func(nodes []*Node, faults ...Fault) (cards []card) {
		for _, f := range faults {
			cards = append(cards, card{f, nodes})
		}
		return cards
	}
	rng := rand.New(rand.NewPCG(seed, 0))
	for range rounds {
		hosts := slices.Clone(hostFaults)
		rng.Shuffle(len(hosts), func(i, j int) { hosts[i], hosts[j] = hosts[j], hosts[i] })
		var wg sync.WaitGroup
		for _, lane := range []struct {
			longest time.Duration
			cards   []card
		}{
			{24 * time.Second, deck(r.Hosts[:2], hosts[:len(hosts)/2]...)},
			{24 * time.Second, deck(r.Hosts[2:], hosts[len(hosts)/2:]...)},
			{16 * time.Second, deck(r.Stores, Crash, Destroy, CutOff, Stall)},
			{12 * time.Second, slices.Concat(deck(r.Etcd, Crash, Destroy, CutOff, deaf, Stall),
				deck(r.Gateways, Crash, CutOff, NoEtcd, Stall), deck(r.Janitors, Crash, NoStore, NoEtcd, Stall))},
		} {
			rng := rand.New(rand.NewPCG(rng.Uint64(), 0))
			wg.Go(func() {
				for _, i := range rng.Perm(len(lane.cards)) {
					c := lane.cards[i]
					n, hold := c.nodes[rng.IntN(len(c.nodes))], time.Second+time.Duration(rng.Int64N(int64(lane.longest)))
					time.Sleep(3 * time.Second)
					r.Inject(log, c.Fault, n, func() { time.Sleep(hold) })
					if n.daemons != nil {
						r.await(n) // the promises allow for the loss of one at a time
					}
				}
			})
		}
		wg.Wait()
	}
	r.Settle()
}

// SlowLink caps what a node sends at that many Mbit/s, with a buffer of a tenth of a second.
func SlowLink(mbits int) Fault {
	return Fault{"slow link", false, func(_ *Rig, n *Node) func() {
		n.inside("tc", "qdisc", "add", "dev", "eth0", "root", "tbf", "rate", fmt.Sprint(mbits, "mbit"), "burst", "128k", "latency", "100ms")
		return func() { n.inside("tc", "qdisc", "delete", "dev", "eth0", "root") }
	}}
}

// Sent returns how many bytes the node has ever put on its link.
func (n *Node) Sent() int64 {
	_, counters, _ := strings.Cut(n.inside("cat", "/proc/self/net/dev"), "eth0:")
	sent, err := strconv.ParseInt(strings.Fields(counters)[8], 10, 64)
	must(err)
	return sent
}
