package main

import (
	"cmp"
	"context"
	"fmt"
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
	"github.com/forkyard/forkyard/internal/wire"
)

// A rig is a cluster, and where each of its processes is measured.
type rig struct {
	yard     *client.Client
	monitors []monitor
	web      *http.Client
}

const patience = 2 * time.Minute

func withRig(ctx context.Context, keys *wire.Keys, use func(context.Context, *rig) error) (err error) {
	r := &rig{web: &http.Client{Transport: &http.Transport{TLSClientConfig: keys.ToEtcd(), DisableKeepAlives: true}}}
	whenReady := func(ctx context.Context) error {
		defer r.yard.Close()
		if err := r.awaitHosts(ctx); err != nil {
			return err
		}
		return use(ctx, r)
	}
	if *watch == "" {
		return r.withOwnRoles(ctx, keys, whenReady)
	}
	for pair := range strings.SplitSeq(*watch, ",") {
		role, url, _ := strings.Cut(pair, "=")
		r.monitors = append(r.monitors, monitor{role, url})
	}
	if r.yard, err = client.FromEnv(client.WithPatience(patience)); err != nil {
		return err
	}
	return whenReady(ctx)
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

// withOwnRoles runs one process for each role, and leaves none, and no file. use's context ends if a role does.
func (r *rig) withOwnRoles(ctx context.Context, keys *wire.Keys, use func(context.Context) error) error {
	roles := []string{"etcd", "hosts", "gateway", "janitor"}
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
	at, err := freeAddresses(len(roles) + 3)
	if err != nil {
		return err
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	etcd, store, apiKey := "http://"+at[6], filepath.Join(dir, "store"), ""
	if keys != nil {
		etcd, apiKey = "https://"+at[6], keys.APIKeys[0]
	}
	at[1] = strings.Replace(at[1], "127.0.0.2", "127.0.0.3", 1) // the hosts take any ports beside it
	for i, args := range [][]string{
		{os.Args[0], "-role", "etcd", "-keys", *keyDir, "-listen", at[0], at[6], disk},
		{os.Args[0], "-role", "hosts", "-keys", *keyDir, "-etcd", etcd, "-listen", at[1], "-store", store, "-hosts", strconv.Itoa(*hosts), "-memory", dir},
		{*forkyard, "gateway", "--keys", *keyDir, "--etcd", etcd, "--monitor", at[2], "--listen", at[4]},
		{*forkyard, "janitor", "--keys", *keyDir, "--etcd", etcd, "--monitor", at[3], "--listen", at[5], "--name", "janitor", "--store", store},
	} {
		cmd := exec.CommandContext(ctx, args[0], args[1:]...)
		cmd.Stderr, cmd.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := cmd.Start(); err != nil {
			return err
		}
		r.monitors = append(r.monitors, monitor{roles[i], "http://" + at[i]})
		running.Go(func() { fail(fmt.Errorf("the %s ended: %w", roles[i], cmd.Wait())) })
	}
	if r.yard, err = client.New("http://"+at[4], apiKey, client.WithPatience(patience)); err != nil {
		return err
	}
	err = use(ctx)
	return cmp.Or(context.Cause(ctx), err)
}

func (r *rig) awaitHosts(ctx context.Context) error {
	for ; ; time.Sleep(200 * time.Millisecond) {
		if status, err := r.yard.Status(ctx, true); err != nil || len(status.Hosts) >= *hosts {
			return err
		}
	}
}
