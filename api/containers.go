package api

import (
	"cmp"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"
)

// MaxContainers bounds Spec.Containers.
const MaxContainers = 16

// MainTag is the tag of a container's main command.
const MainTag = "forkyard.main"

// ContainerRoot returns the directory of a sandbox's disk that is a container's root.
func ContainerRoot(name string) string { return "/containers/" + name }

// VolumeRoot returns the directory of a sandbox's disk that is a volume.
func VolumeRoot(name string) string { return "/volumes/" + name }

// ContainerNetwork has the addresses of a sandbox's containers. Its first is the bridge's.
var ContainerNetwork = netip.MustParsePrefix("172.30.255.0/24")

// ContainerAddress returns the address of the container at an index, if it has a network of its own.
func ContainerAddress(index int) netip.Addr {
	address := ContainerNetwork.Addr().As4()
	address[3] = byte(2 + index)
	return netip.AddrFrom4(address)
}

// ContainerIndex returns the index of the container that a call means by name, or Invalid. It is 0 in a sandbox without containers.
func (s *Spec) ContainerIndex(name string) (int, error) {
	containers := s.GetContainers()
	if name == "" && len(containers) <= 1 {
		return 0, nil
	}
	candidates := []string{name}
	if name == "" {
		candidates = []string{"main", "default"}
	}
	for _, candidate := range candidates {
		if i := slices.IndexFunc(containers, func(c *Container) bool { return c.Name == candidate }); i >= 0 {
			return i, nil
		}
	}
	var names []string
	for _, c := range containers {
		names = append(names, c.Name)
	}
	switch {
	case len(containers) == 0:
		return 0, Errorf(Invalid, "the sandbox has no container %.80q, as it was not made from a compose file", name)
	case name == "":
		return 0, Errorf(Invalid, "no container is called main or default, so name one of %s", strings.Join(names, ", "))
	}
	return 0, Errorf(Invalid, "the sandbox has no container %.80q, but %s", name, strings.Join(names, ", "))
}

// NetworkOwner returns the index of the container whose network the one at index uses.
func (s *Spec) NetworkOwner(index int) int {
	if other := s.Containers[index].NetworkOf; other != "" {
		index, _ = s.ContainerIndex(other) // a gateway has checked it
	}
	return index
}

// Defaults returns the variables, the user and the directory of the commands of the container at an index. The caller must not change env.
func (s *Spec) Defaults(index int) (env map[string]string, user, workdir string) {
	if len(s.GetContainers()) == 0 {
		return s.GetEnv(), s.GetUser(), s.GetWorkdir()
	}
	c := s.Containers[index]
	if !s.IsDefaultContainer(index) {
		return c.Env, c.User, c.Workdir
	}
	env = make(map[string]string, len(c.Env)+len(s.Env))
	maps.Copy(env, c.Env)
	maps.Copy(env, s.Env)
	return env, cmp.Or(s.User, c.User), cmp.Or(s.Workdir, c.Workdir)
}

// IsDefaultContainer reports whether calls that name no container go to the one at an index.
func (s *Spec) IsDefaultContainer(index int) bool {
	main, err := s.ContainerIndex("")
	return err == nil && main == index
}

// HasContainersOf reports whether s and other have the same containers, whatever their images were called.
func (s *Spec) HasContainersOf(other *Spec) bool {
	return slices.EqualFunc(s.GetContainers(), other.GetContainers(), func(a, b *Container) bool {
		a = proto.CloneOf(a)
		a.Image = b.Image
		return proto.Equal(a, b)
	})
}

// Host returns the container's host name.
func (c *Container) Host() string { return cmp.Or(c.Hostname, c.Name) }

// Main returns the container's main command, which may be empty.
func (c *Container) Main() []string {
	return slices.Concat(c.Startup.GetEntrypoint(), c.Startup.GetCmd())
}

// MainRequest returns what starts it. Docker has no limit on a container's log, so neither has this; only the end is kept.
func (c *Container) MainRequest(key string) *ExecRequest {
	req := &ExecRequest{
		Target: &Target{Key: key, Container: c.Name}, Argv: c.Main(), Tag: MainTag, Background: true, MaxOutput: 1 << 62, KeepStdin: c.StdinOpen,
	}
	if c.Tty {
		req.Pty = &Window{}
	}
	return req
}
