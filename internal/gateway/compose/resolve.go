package compose

import (
	"cmp"
	"context"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/builder"
	"github.com/forkyard/forkyard/internal/image"
)

// idling matches the commands that only keep a container alive. None is needed, and an agent could kill one by mistake.
var idling = regexp.MustCompile(`^(((/bin/)?(ba)?sh -c )?(sleep infinity|tail -f /dev/null))?$`)

// Resolve implements Compose.
func (s *Service) Resolve(ctx context.Context, project *api.ComposeProject) (*api.Spec, error) {
	spec := &api.Spec{Limits: limitsOf(project.Services)}
	for _, service := range project.Services {
		spec.Containers = append(spec.Containers, cmp.Or(service.Container, &api.Container{}))
	}
	if len(spec.Containers) == 0 {
		return nil, invalid("the project has no services")
	}
	if err := api.CheckContainers(spec.Containers); err != nil {
		return nil, err
	}
	errs := make([]error, len(spec.Containers))
	var all sync.WaitGroup
	for i, c := range spec.Containers {
		all.Go(func() {
			from, err := s.image(ctx, c.Image)
			errs[i] = ofService(c.Name, err)
			if err == nil {
				layOver(project.Services[i], from)
			}
		})
	}
	all.Wait()
	// One that has failed for good comes before one that is still being pulled.
	if i := slices.IndexFunc(errs, func(err error) bool { return err != nil && api.KindOf(err) != api.Unavailable }); i >= 0 {
		return nil, errs[i]
	}
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	return spec, checkConditions(spec)
}

// image takes a name as Docker does. It makes one try at a pull, so that it is the caller who waits.
func (s *Service) image(ctx context.Context, name string) (*api.Image, error) {
	switch found, err := builder.Namesakes(ctx, s.yard, name); {
	case err != nil:
		return nil, err
	case len(found) > 0:
		return found[0], nil
	}
	return s.yard.Yard.PullImage(ctx, &api.PullImageRequest{Reference: name})
}

// limitsOf adds up the services' limits on memory. Those that have none share the usual one.
func limitsOf(services []*api.ComposeService) *api.Limits {
	limits, shared := &api.Limits{}, uint64(0)
	for _, service := range services {
		limits.MemoryMb, limits.Cpus = limits.MemoryMb+service.MemoryMb, max(limits.Cpus, service.Cpus)
		if service.MemoryMb == 0 {
			shared = api.DefaultMemoryMB
		}
	}
	limits.MemoryMb += shared
	return limits
}

// layOver fills in the service's container from its image.
func layOver(service *api.ComposeService, from *api.Image) {
	c, env := service.Container, map[string]string{}
	maps.Copy(env, from.Spec.GetEnv())
	maps.Copy(env, c.Env)
	c.Image, c.Env, c.User, c.Workdir = from.Name, env, cmp.Or(c.User, from.Spec.GetUser()), cmp.Or(c.Workdir, from.Spec.GetWorkdir())

	startup := cmp.Or(proto.CloneOf(from.Spec.GetStartup()), &api.Startup{})
	c.Startup = startup
	if service.Entrypoint != nil {
		startup.Entrypoint, startup.Cmd = service.Entrypoint.Words, nil
	}
	if service.Command != nil {
		startup.Cmd = service.Command.Words
	}
	if check := service.HealthCheck; check != nil {
		if len(check.Test) > 0 {
			image.SetHealthCheck(startup, check.Test)
		}
		times := cmp.Or(startup.HealthTimes, &api.HealthTimes{TimeoutMs: startup.HealthTimeoutMs})
		patience := startup.HealthPatienceMs
		isWhole := startup.HealthTimes != nil
		proto.Merge(times, cmp.Or(check.Times, &api.HealthTimes{}))
		if startup.SetHealthTimes(times); !isWhole { // of the image's other times, only their sum was stored
			startup.HealthPatienceMs = max(startup.HealthPatienceMs, patience)
		}
	}
	if idling.MatchString(strings.Join(c.Main(), " ")) {
		startup.Entrypoint, startup.Cmd = nil, nil
	}
}

// checkConditions refuses a dependency that can never be met.
func checkConditions(spec *api.Spec) error {
	for _, c := range spec.Containers {
		for _, d := range c.DependsOn {
			i, _ := spec.ContainerIndex(d.Container) // CheckContainers has found it
			switch other := spec.Containers[i]; {
			case d.Condition == api.Dependency_HEALTHY && len(other.Startup.GetHealthCheck()) == 0:
				return invalid("the service %s waits for %s to be healthy, which has no health check", c.Name, other.Name)
			case d.Condition == api.Dependency_COMPLETED && len(other.Main()) == 0:
				return invalid("the service %s waits for %s to complete, which only idles", c.Name, other.Name)
			}
		}
	}
	return nil
}
