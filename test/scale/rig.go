package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/forkyard/forkyard/client"
)

var roles = []string{"etcd", "hosts", "gateway", "janitor"}

// A rig is one process for each of roles, on whatever cores this one may use.
type rig struct {
	yard     *client.Client
	pids     map[string]int
	monitors map[string]string
}

// freeAddresses returns n of them on the loopback.
func freeAddresses(n int) (addresses []string, err error) {
	for range n {
		l, err := net.Listen("tcp", "127.0.0.2:0") // connections come from 127.0.0.1, so none takes the port meanwhile
		if err != nil {
			return nil, err
		}
		defer l.Close()
		addresses = append(addresses, l.Addr().String())
	}
	return addresses, nil
}

// withRig leaves no process and no file. use's context ends if a role does.
func withRig(ctx context.Context, use func(context.Context, *rig) error) error {
	disk, err := os.MkdirTemp("", "scale")
	if err != nil {
		return err
	}
	defer os.RemoveAll(disk)
	dir, err := os.MkdirTemp(*memory, "scale")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	at, err := freeAddresses(len(roles) + 2)
	if err != nil {
		return err
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	r, etcd := &rig{pids: map[string]int{}, monitors: map[string]string{}}, "http://"+at[0]
	for i, args := range [][]string{
		{os.Args[0], "-role", "etcd", at[0], disk},
		{os.Args[0], "-role", "hosts", "-hosts", strconv.Itoa(*hosts), "-memory", dir, etcd, at[1]},
		{*forkyard, "gateway", "--etcd", etcd, "--monitor", at[2], "--listen", at[4]},
		{*forkyard, "janitor", "--etcd", etcd, "--monitor", at[3], "--listen", at[5], "--name", "janitor", "--store", filepath.Join(dir, "store")},
	} {
		cmd := exec.CommandContext(ctx, args[0], args[1:]...)
		cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := cmd.Start(); err != nil {
			return err
		}
		r.pids[roles[i]], r.monitors[roles[i]] = cmd.Process.Pid, "http://"+at[i]
		running.Go(func() { fail(fmt.Errorf("the %s ended: %w", roles[i], cmd.Wait())) })
	}
	if r.yard, err = client.New("http://"+at[4], "", client.WithPatience(2*time.Minute)); err != nil {
		return err
	}
	defer r.yard.Close()
	if err = r.awaitHosts(ctx); err == nil {
		err = use(ctx, r)
	}
	return cmp.Or(context.Cause(ctx), err)
}

func (r *rig) awaitHosts(ctx context.Context) error {
	for ; ; time.Sleep(200 * time.Millisecond) {
		if status, err := r.yard.Status(ctx, true); err != nil || len(status.Hosts) >= *hosts {
			return err
		}
	}
}

func get(url string) ([]byte, error) {
	res, err := http.Get(url)
	if err != nil {
		return nil, err
	}
	defer res.Body.Close()
	return io.ReadAll(res.Body)
}

// sample returns etcd's and the hosts' metrics, and under each role's name its seconds of CPU.
func (r *rig) sample() (map[string]float64, error) {
	values := map[string]float64{}
	for role, pid := range r.pids {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
		if err != nil {
			return nil, err
		}
		for _, field := range strings.Fields(string(stat))[13:15] {
			ticks, _ := strconv.ParseFloat(field, 64)
			values[role] += ticks / 100
		}
	}
	for _, role := range roles[:2] {
		text, err := get(r.monitors[role] + "/metrics")
		if err != nil {
			return nil, err
		}
		for line := range strings.Lines(string(text)) {
			name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
			values[name], _ = strconv.ParseFloat(value, 64)
		}
	}
	return values, nil
}

// profile begins a profile of each role, if those are wanted.
func (r *rig) profile(phase string) (wait func()) {
	var all sync.WaitGroup
	for role, url := range r.monitors {
		if *profiles == "" {
			break
		}
		all.Go(func() {
			data, err := get(url + "/debug/pprof/profile?seconds=5")
			if err = cmp.Or(err, os.WriteFile(filepath.Join(*profiles, role+"-"+phase), data, 0o600)); err != nil {
				fmt.Fprintln(os.Stderr, "scale:", err)
			}
		})
	}
	return all.Wait
}
