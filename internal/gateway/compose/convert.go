package compose

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/compose-spec/compose-go/v2/types"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
)

// convert returns the services of a project that checkSupported has passed, each after those that it depends on.
func (r *reading) convert(project *types.Project) (services []*api.ComposeService, err error) {
	if len(project.Services) == 0 || len(project.Services) > api.MaxContainers {
		return nil, wrongCount(len(project.Services))
	}
	var containers []*api.Container
	for _, name := range inOrder(project) {
		service, err := r.service(project, project.Services[name])
		if err != nil {
			return nil, err
		}
		services, containers = append(services, service), append(containers, service.Container)
	}
	if err := cmp.Or(connect(project, containers), nameHostGateway(containers), r.shareBuilds(project, services)); err != nil {
		return nil, err
	}
	return services, api.CheckContainers(containers)
}

func inOrder(project *types.Project) (names []string) {
	var add func(name string)
	add = func(name string) {
		if service, enabled := project.Services[name]; enabled && !slices.Contains(names, name) {
			for _, other := range slices.Sorted(maps.Keys(service.DependsOn)) {
				add(other)
			}
			names = append(names, name)
		}
	}
	for _, name := range project.ServiceNames() {
		add(name)
	}
	return names
}

var conditions = map[string]api.Dependency_Condition{
	types.ServiceConditionHealthy:               api.Dependency_HEALTHY,
	types.ServiceConditionCompletedSuccessfully: api.Dependency_COMPLETED,
}

// environment lays a service's `environment` over its `env_file`s, which may use it. A name with no value there is unset.
func (r *reading) environment(project *types.Project, s types.ServiceConfig) (types.Mapping, error) {
	env, own := types.Mapping{}, s.Environment.Resolve(project.Environment.Resolve)
	given := project.Environment.Clone().Merge(own.ToMapping())
	for _, file := range s.EnvFiles {
		if err := r.readVariables(env, file.Path, !bool(file.Required), given); err != nil {
			return nil, err
		}
	}
	return env.ToMappingWithEquals().OverrideBy(own).ToMapping(), nil
}

func (r *reading) service(project *types.Project, s types.ServiceConfig) (*api.ComposeService, error) {
	env, err := r.environment(project, s)
	if err != nil {
		return nil, ofService(s.Name, err)
	}
	c := &api.Container{
		Name: s.Name, Image: s.Image, Env: env, User: s.User, Workdir: s.WorkingDir, Hostname: s.Hostname,
		Mounts: mountsOf(s), ShmBytes: uint64(max(s.ShmSize, 0)), Tty: s.Tty, StdinOpen: s.StdinOpen,
	}
	for _, name := range slices.Sorted(maps.Keys(s.ExtraHosts)) {
		for _, address := range s.ExtraHosts[name] {
			c.ExtraHosts = append(c.ExtraHosts, &api.HostEntry{Name: name, Address: address})
		}
	}
	for _, name := range slices.Sorted(maps.Keys(s.DependsOn)) {
		if _, enabled := project.Services[name]; enabled {
			c.DependsOn = append(c.DependsOn, &api.Dependency{Container: name, Condition: conditions[s.DependsOn[name].Condition]})
		}
	}
	switch policy, most, _ := strings.Cut(s.Restart, ":"); policy {
	case "", types.RestartPolicyNo, "false":
	case types.RestartPolicyAlways, types.RestartPolicyUnlessStopped:
		c.Restart = &api.Restart{Always: true}
	default:
		n, err := strconv.ParseUint(cmp.Or(most, "0"), 10, 32)
		if err != nil || policy != types.RestartPolicyOnFailure {
			return nil, unsupported("`restart: %.80s` in the service %s", s.Restart, s.Name)
		}
		c.Restart = &api.Restart{Most: uint32(n)}
	}
	memory, cpus := s.MemLimit, s.CPUS
	if s.Deploy != nil && s.Deploy.Resources.Limits != nil {
		memory, cpus = cmp.Or(memory, s.Deploy.Resources.Limits.MemoryBytes), cmp.Or(cpus, s.Deploy.Resources.Limits.NanoCPUs.Value())
	}
	service := &api.ComposeService{
		Container: c, Entrypoint: wordsOf(s.Entrypoint), Command: wordsOf(s.Command), HealthCheck: healthCheckOf(s.HealthCheck),
		MemoryMb: (uint64(max(memory, 0)) + 1<<20 - 1) >> 20, Cpus: uint32(min(math.Ceil(float64(max(cpus, 0))), api.MaxCPUs)),
		MarkedDefault: s.Extensions["x-default"] == true,
	}
	// Beside `build`, `image` only names the result.
	if build := s.Build; build != nil && (s.Image == "" || s.PullPolicy != types.PullPolicyAlways) {
		if !path.IsAbs(build.Context) {
			return nil, unsupported("a `build` whose context is not a directory, in the service %s", s.Name)
		}
		c.Image = ""
		service.Build = &api.ComposeService_Build{Context: build.Context, Dockerfile: build.Dockerfile, Args: build.Args.ToMapping(), Target: build.Target}
		if !path.IsAbs(build.Dockerfile) {
			service.Build.Dockerfile = path.Join(build.Context, build.Dockerfile)
		}
	}
	return service, nil
}

func wordsOf(command types.ShellCommand) *api.ComposeService_Words {
	if command == nil {
		return nil
	}
	return &api.ComposeService_Words{Words: command}
}

// mountsOf puts each before those beneath it.
func mountsOf(s types.ServiceConfig) (mounts []*api.Mount) {
	for i, v := range s.Volumes {
		mounts = append(mounts, &api.Mount{
			Volume: cmp.Or(v.Source, fmt.Sprintf("_%s.%d", s.Name, i)), Path: path.Clean(v.Target), ReadOnly: v.ReadOnly, NoCopy: v.Volume != nil && v.Volume.NoCopy,
		})
	}
	slices.SortStableFunc(mounts, func(a, b *api.Mount) int { return strings.Compare(a.Path, b.Path) })
	return mounts
}

func healthCheckOf(given *types.HealthCheckConfig) *api.ComposeService_HealthCheck {
	if given == nil {
		return nil
	}
	if given.Disable {
		return &api.ComposeService_HealthCheck{Test: []string{"NONE"}}
	}
	of := func(d *types.Duration) time.Duration { return time.Duration(*cmp.Or(d, new(types.Duration))) }
	retries := min(*cmp.Or(given.Retries, new(uint64)), math.MaxInt64)
	times := api.NewHealthTimes(of(given.Interval), of(given.Timeout), of(given.StartPeriod), of(given.StartInterval), int64(retries))
	return &api.ComposeService_HealthCheck{Test: given.Test, Timeout: durationpb.New(times.Timeout()), Patience: durationpb.New(times.Patience()), Times: times}
}

// connect says how each container is on the sandbox's one network. That stands for any number on which all services reach each other.
func connect(project *types.Project, containers []*api.Container) error {
	const dockersOwn = " bridge" // no file can give a network this name
	networks, byName := map[string][]string{}, map[string]*api.Container{}
	for _, c := range containers {
		s := project.Services[c.Name]
		byName[c.Name] = c
		switch other, shares := strings.CutPrefix(s.NetworkMode, types.ServicePrefix); {
		case shares:
			c.NetworkOf = cmp.Or(byName[other].GetNetworkOf(), other)
			if owner := byName[c.NetworkOf]; owner != nil {
				c.Hostname, c.NoNetwork, c.NoEgress = cmp.Or(c.Hostname, owner.Host()), owner.NoNetwork, owner.NoEgress
			}
		case s.NetworkMode == "none":
			c.NoNetwork = true
		case s.NetworkMode == "bridge":
			networks[c.Name] = []string{dockersOwn}
		case s.NetworkMode != "":
			return unsupported("`network_mode` %.80s in the service %s", s.NetworkMode, c.Name)
		default:
			networks[c.Name] = slices.Sorted(maps.Keys(s.Networks))
			c.NoEgress = !slices.ContainsFunc(networks[c.Name], func(name string) bool { return !project.Networks[name].Internal })
			c.Aliases = aliasesOf(s)
		}
		for _, other := range containers {
			own, theirs := networks[c.Name], networks[other.Name]
			if own != nil && theirs != nil && !slices.ContainsFunc(own, func(name string) bool { return slices.Contains(theirs, name) }) {
				return unsupported("`networks` that keep services apart, as they do %s and %s", other.Name, c.Name)
			}
		}
	}
	return nil
}

// nameHostGateway replaces the word that stands for Docker's own machine. Only a container that could not reach that anyway may use it.
func nameHostGateway(containers []*api.Container) error {
	for _, c := range containers {
		for _, entry := range c.ExtraHosts {
			switch {
			case entry.Address != "host-gateway":
			case c.NoEgress || c.NoNetwork:
				entry.Address = "172.17.0.1"
			default:
				return unsupported("`host-gateway` in `extra_hosts`, in the service %s", c.Name)
			}
		}
	}
	return nil
}

func aliasesOf(s types.ServiceConfig) (aliases []string) {
	if s.ContainerName != "" {
		aliases = append(aliases, s.ContainerName)
	}
	for _, network := range s.Networks {
		if network != nil {
			aliases = append(aliases, network.Aliases...)
		}
	}
	slices.Sort(aliases)
	return slices.Compact(aliases)
}
