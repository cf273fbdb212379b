package gateway

import (
	"context"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/gateway/compose"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/level"
)

// composeService implements the Compose service.
type composeService struct {
	*compose.Service
	gateway *Gateway
}

// Up spends its key, as a late try would otherwise resume a sandbox that has been paused since (rule 14).
func (s composeService) Up(ctx context.Context, req *api.UpRequest, out *connect.ServerStream[api.Empty]) error {
	if err := checkTarget(req.Target); err != nil {
		return err
	}
	defer keepAlive(out.Send, &api.Empty{}).close()
	_, err := s.gateway.onceDone(ctx, "up", req.Target.Sandbox, req.Target.Key, func(once string) error {
		if once == "" {
			return s.Service.Up(ctx, req)
		}
		if spent, err := s.gateway.ledger.Keys.Spent(ctx, once); spent || err != nil {
			return err
		}
		ctx, cancel := untilSpent(ctx, s.gateway.ledger, once, ticketLife)
		defer cancel()
		return s.Service.Up(ctx, req)
	})
	return err
}

// checkForkOfContainers is for any fork, and passes one that gives no containers.
func checkForkOfContainers(req *api.ForkRequest, at level.Level) error {
	switch containers := req.Spec.GetContainers(); {
	case len(containers) == 0:
		return nil
	case at < level.Four:
		return invalid("a sandbox with containers needs `forkyard raise-level`")
	case req.Source != nil || len(req.Grafts) > 0:
		return invalid("a sandbox with containers is made of their images alone, and takes no other source and no grafts")
	default:
		return api.CheckContainers(containers)
	}
}

// checkRunOptions is for any fork, and passes one that gives none.
func checkRunOptions(req *api.ForkRequest, at level.Level) error {
	switch options := req.Spec.GetRunOptions(); {
	case options == nil:
		return nil
	case at < level.Four:
		return invalid("a host name, an added host, a tmpfs, or a ulimit other than nofile needs `forkyard raise-level`")
	case req.GetImage() == "":
		return invalid("run_options are only for a sandbox that starts from an image")
	default:
		return options.Check()
	}
}

// containerGrafts returns what makes the disk of a sandbox with containers. sandbox.ContainersDisk describes them.
func containerGrafts(containers []*api.Container) (grafts []*api.Graft) {
	for _, c := range containers {
		image := &api.Graft_Image{Image: c.Image}
		grafts = append(grafts, &api.Graft{Path: api.ContainerRoot(c.Name), Source: image, SourcePath: "/"})
		for _, m := range c.Mounts {
			volume := &api.Graft{Path: api.VolumeRoot(m.Volume), Source: image}
			if !m.NoCopy {
				volume.SourcePath = m.Path
			}
			grafts = append(grafts, volume)
		}
	}
	return grafts
}

// checkNoneHasContainers is for the images of containers.
func checkNoneHasContainers(sources []ledger.Record) error {
	for _, source := range sources {
		if image, ok := source.(*ledger.Image); ok && len(image.Spec.GetContainers()) > 0 {
			return invalid("the image %s has containers of its own, so it cannot be that of one", image.Name)
		}
	}
	return nil
}
