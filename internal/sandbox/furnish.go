package sandbox

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/egress"
	"github.com/forkyard/forkyard/internal/sandbox/files"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/process"
)

// launchFirst is launch for files that have never run, which it gives what a container engine would.
func (l *launcher) launchFirst(ctx context.Context, options process.RestoreOptions) error {
	s := l.sandbox
	err := s.Disks.inEachRoot(func(container int, root files.Root) error {
		if len(s.spec.Containers) > 0 {
			return root.Furnish(s.spec.Containers[container].Host(), hostsOf(s.spec, container))
		}
		return cmp.Or(giveNames(root, s.spec), emptyTmpfs(root, s.spec), root.MakeWorkdir(files.Absolute(s.spec.Workdir, "")))
	})
	if err := cmp.Or(err, forServices{s}.name()); err != nil {
		return err
	}
	if err := l.launch(ctx, nil, options); err != nil {
		return err
	}
	for i := range s.spec.Containers { // only now, as it may be in a volume
		_, _, workdir := s.spec.Defaults(i)
		if root := s.containerRoot(i); root != nil {
			_ = s.Disks.rootAt(root).MakeWorkdir(files.Absolute(workdir, "")) // or else its commands say what is wrong
		}
	}
	return nil
}

// refurnish is for an image that has run, and has no containers.
func (ds *Disks) refurnish(state *State) error {
	root, spec := ds.rootFS(), ds.sandbox.spec
	if state.HasOwnNames || hasOwnNames(spec) {
		if err := giveNames(root, spec); err != nil {
			return err
		}
	}
	if len(spec.RunOptions.GetTmpfs()) > 0 && len(state.Processes) > 0 {
		inUse, err := process.PathsInUse(state.Processes, containers(nil).pathOnDisk)
		if err != nil {
			return err
		}
		for _, dir := range tmpfsMounts(root, spec) {
			for name := range inUse {
				if strings.HasPrefix(name, dir.Target+"/") {
					return api.Errorf(api.Invalid, "the tmpfs at %s would hide %q, which a process of the image is using", dir.Target, name)
				}
			}
		}
	}
	err := emptyTmpfs(root, spec)
	_ = root.MakeWorkdir(files.Absolute(spec.Workdir, "")) // or else its commands say what is wrong
	return err
}

func hasOwnNames(spec *api.Spec) bool {
	return spec.RunOptions.GetHostname() != "" || len(spec.RunOptions.GetExtraHosts()) > 0
}

func giveNames(root files.Root, spec *api.Spec) error {
	own := &api.HostEntry{Name: cmp.Or(spec.RunOptions.GetHostname(), jail.Hostname), Address: egress.Address.String()}
	return root.Furnish(own.Name, append(slices.Clone(spec.RunOptions.GetExtraHosts()), own))
}

func emptyTmpfs(root files.Root, spec *api.Spec) error {
	for _, dir := range spec.RunOptions.GetTmpfs() {
		if err := root.MakeEmpty(dir.Path, files.User{UID: dir.Uid, GID: dir.Gid}, dir.Mode); err != nil {
			return err
		}
	}
	return nil
}

// tmpfsMounts leaves out one whose path no longer leads to a directory, as a program has renamed one above it.
func tmpfsMounts(root files.Root, spec *api.Spec) (mounts []jail.Remount) {
	for _, dir := range spec.RunOptions.GetTmpfs() {
		if target, err := root.FindDirectory(dir.Path); err == nil {
			mounts = append(mounts, jail.Remount{Target: target, NoExec: dir.NoExec, NoSUID: dir.NoSuid, ReadOnly: dir.ReadOnly})
		}
	}
	return mounts
}

// inEachRoot calls f for the sandbox's root, or for each container's without its volumes. It needs the gate.
func (ds *Disks) inEachRoot(f func(container int, root files.Root) error) (err error) {
	containers := ds.sandbox.spec.Containers
	if len(containers) == 0 {
		return f(0, ds.rootFS())
	}
	for i, c := range containers {
		err = errors.Join(err, ds.rootFS().Within(api.ContainerRoot(c.Name), func(root files.Root) error { return f(i, root) }))
	}
	return err
}

// hostsOf returns the names that a container knows. As in Docker, `extra_hosts` and its own host name hide a service's name,
// and one that shares another's network has that one's too.
func hostsOf(spec *api.Spec, index int) []*api.HostEntry {
	own, owner := spec.Containers[index], spec.NetworkOwner(index)
	hosts := slices.Clone(own.ExtraHosts)
	if owner != index {
		hosts = append(hosts, spec.Containers[owner].ExtraHosts...)
	}
	if spec.Containers[owner].NoNetwork {
		return append(hosts, &api.HostEntry{Name: own.Host(), Address: "127.0.0.1"})
	}
	if own.Host() != "localhost" {
		hosts = append(hosts, &api.HostEntry{Name: own.Host(), Address: api.ContainerAddress(owner).String()})
	}
	hidden := []string{"localhost"}
	for _, entry := range hosts {
		hidden = append(hidden, entry.Name)
	}
	for i, c := range spec.Containers {
		network := spec.NetworkOwner(i)
		names := append([]string{c.Name, c.Host()}, c.Aliases...)
		for k, name := range names {
			isNew := !slices.Contains(hidden, name) && !slices.Contains(names[:k], name) && (network == i || name == c.Name)
			if isNew && !spec.Containers[network].NoNetwork {
				hosts = append(hosts, &api.HostEntry{Name: name, Address: api.ContainerAddress(network).String()})
			}
		}
	}
	return hosts
}
