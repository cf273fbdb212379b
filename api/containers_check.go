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
	for name, value := range c.Env {
		if name == "" || strings.ContainsAny(name, "=\x00") || strings.ContainsRune(value, 0) {
			return fmt.Sprintf("cannot have %.80q in its environment", name)
		}
	}
	return problemWithHosts(c.ExtraHosts)
}

func problemWithHosts(entries []*HostEntry) string {
	for _, entry := range entries {
		if address, err := netip.ParseAddr(entry.Address); err != nil || address.Zone() != "" || !hostsEntry.MatchString(entry.Name) {
			return fmt.Sprintf("cannot have %.80q at %.80q in `extra_hosts`, which takes a host name and an IP address", entry.Name, entry.Address)
		}
	}
	return ""
}

func isMountPoint(name string) bool {
	top, _, _ := strings.Cut(strings.TrimPrefix(name, "/"), "/")
	isClean := path.IsAbs(name) && path.Clean(name) == name && len(name) <= 1024 && !strings.ContainsRune(name, 0)
	return isClean && !slices.Contains([]string{"", "dev", "proc", "sys"}, top)
}

// Check fails with Invalid unless a host could meet them.
func (o *RunOptions) Check() error {
	const resources, mostTmpfs = 16, 16
	if o.Hostname != "" && !containerName.MatchString(o.Hostname) {
		return Errorf(Invalid, "%.80q cannot be a host name: use up to 63 letters, digits and _.-", o.Hostname)
	}
	if problem := problemWithHosts(o.ExtraHosts); problem != "" {
		return Errorf(Invalid, "a sandbox %s", problem)
	}
	if len(o.Ulimits) > resources || slices.ContainsFunc(o.Ulimits, func(u *RunOptions_Ulimit) bool { return u.Resource >= resources || u.Soft > u.Hard }) {
		return Errorf(Invalid, "a ulimit must name one resource, and its soft limit cannot be over its hard one")
	}
	for i, dir := range o.Tmpfs {
		overlaps := func(other *RunOptions_Tmpfs) bool {
			return strings.HasPrefix(dir.Path+"/", other.Path+"/") || strings.HasPrefix(other.Path+"/", dir.Path+"/")
		}
		if i == mostTmpfs || !isMountPoint(dir.Path) || dir.Mode > 0o7777 || slices.ContainsFunc(o.Tmpfs[:i], overlaps) {
			return Errorf(Invalid, "a sandbox cannot have a tmpfs at %.80q: it takes %d, none beneath another, /dev, /proc or /sys", dir.Path, mostTmpfs)
		}
	}
	return nil
}

func (c *Container) problemWithMounts() string {
	if len(c.Mounts) > maxMounts {
		return fmt.Sprintf("has more than %d volumes", maxMounts)
	}
	for i, m := range c.Mounts {
		switch {
		case !hostsEntry.MatchString(m.Volume):
			return fmt.Sprintf("cannot have a volume called %.80q", m.Volume)
		case !isMountPoint(m.Path):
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
