package api

import (
	"cmp"
	"fmt"
	"net/netip"
	"path"
	"regexp"
	"slices"
	"strings"
)

const maxMounts = 32

// containerName fits a host name, and a file's.
var containerName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,62}$`)

// hostsEntry is what may stand in /etc/hosts.
var hostsEntry = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.-]{0,252}$`)

// CheckContainers fails with Invalid unless a host could run them together. Each must come after those that it depends on.
func CheckContainers(containers []*Container) error {
	if len(containers) > MaxContainers {
		return Errorf(Invalid, "a sandbox has at most %d containers, not %d", MaxContainers, len(containers))
	}
	earlier := map[string]*Container{}
	for _, c := range containers {
		if !containerName.MatchString(c.Name) || earlier[c.Name] != nil {
			return Errorf(Invalid, "%.80q cannot be a container's name: each needs its own, of up to 63 letters, digits and _.-", c.Name)
		}
		if problem := cmp.Or(c.problemWithNames(), c.problemWithMounts(), c.problemWithOthers(earlier)); problem != "" {
			return Errorf(Invalid, "the container %s %s", c.Name, problem)
		}
		earlier[c.Name] = c
	}
	return nil
}

func (c *Container) problemWithNames() string {
	if !containerName.MatchString(c.Host()) {
		return fmt.Sprintf("cannot have the host name %.80q", c.Hostname)
	}
	for _, alias := range c.Aliases {
		if !hostsEntry.MatchString(alias) {
			return fmt.Sprintf("cannot have the alias %.80q", alias)
		}
	}
	for _, entry := range c.ExtraHosts {
		if address, err := netip.ParseAddr(entry.Address); err != nil || address.Zone() != "" || !hostsEntry.MatchString(entry.Name) {
			return fmt.Sprintf("cannot have %.80q at %.80q in `extra_hosts`, which takes a host name and an IP address", entry.Name, entry.Address)
		}
	}
	for name, value := range c.Env {
		if name == "" || strings.ContainsAny(name, "=\x00") || strings.ContainsRune(value, 0) {
			return fmt.Sprintf("cannot have %.80q in its environment", name)
		}
	}
	return ""
}

func (c *Container) problemWithMounts() string {
	if len(c.Mounts) > maxMounts {
		return fmt.Sprintf("has more than %d volumes", maxMounts)
	}
	for i, m := range c.Mounts {
		top, _, _ := strings.Cut(strings.TrimPrefix(m.Path, "/"), "/")
		switch {
		case !hostsEntry.MatchString(m.Volume):
			return fmt.Sprintf("cannot have a volume called %.80q", m.Volume)
		case !path.IsAbs(m.Path) || path.Clean(m.Path) != m.Path || len(m.Path) > 1024 || strings.ContainsRune(m.Path, 0),
			slices.Contains([]string{"", "dev", "proc", "sys"}, top):
			return fmt.Sprintf("cannot have a volume at %.80q", m.Path)
		case slices.ContainsFunc(c.Mounts[:i], func(before *Mount) bool { return strings.HasPrefix(before.Path+"/", m.Path+"/") }):
			return fmt.Sprintf("has a volume at %s that would hide an earlier one", m.Path)
		}
	}
	return ""
}

func (c *Container) problemWithOthers(earlier map[string]*Container) string {
	for _, d := range c.DependsOn {
		if earlier[d.Container] == nil {
			return fmt.Sprintf("depends on %.80q, which does not come before it", d.Container)
		}
	}
	if owner := earlier[c.NetworkOf]; c.NetworkOf != "" && (owner == nil || owner.NetworkOf != "") {
		return fmt.Sprintf("cannot share the network of %.80q, which must come before it and have one of its own", c.NetworkOf)
	}
	return ""
}
