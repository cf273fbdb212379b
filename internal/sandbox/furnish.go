package sandbox

import (
	"cmp"
	"context"
	"errors"
	"slices"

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
		own := []*api.HostEntry{{Name: jail.Hostname, Address: egress.Address.String()}}
		return cmp.Or(root.Furnish(jail.Hostname, own), root.MakeWorkdir(files.Absolute(s.spec.Workdir, "")))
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
