package sandbox

import (
	"context"
	"errors"
	"maps"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/sandbox/command"
	"github.com/forkyard/forkyard/internal/sandbox/egress"
	"github.com/forkyard/forkyard/internal/sandbox/files"
	"github.com/forkyard/forkyard/internal/sandbox/service"
)

// Services has the sandbox's requests to its services.
func (s *Sandbox) Services() *service.Table { return s.services }

func (rt *Runtime) newServiceHost() *service.Host {
	policy := egress.Policy{Deny: rt.denies, Private: rt.cfg.AllowPrivate, Services: rt.cfg.AllowServices}
	return service.NewHost(service.HostConfig{
		Dir: rt.cfg.Dir, AdmitDisk: rt.cfg.AdmitCapture,
		Fenced: func() bool { return rt.cfg.Fenced != nil && rt.cfg.Fenced() },
		Check: func(to netip.AddrPort) error {
			if !policy.PermitsNamed(to) {
				return service.ErrForbidden
			}
			if rt.egressClosed.Load() && !slices.Contains(policy.Services, to) {
				return errors.New("the host cannot tell which addresses are the cluster's")
			}
			return nil
		},
	})
}

// forServices is a sandbox as package service sees it.
type forServices struct{ *Sandbox }

func (s forServices) Excuse(lost time.Duration) { s.commands.NoteResent(lost) }

func (s forServices) StopDeadlines() (end func()) { return command.AwaitService(s.commands) }

func (s forServices) LoseTo(cause error) { s.loseTo(cause) }

func (s forServices) WakeForAnswer(ctx context.Context) bool {
	if s.spec.GetStillBetweenCalls() && !s.inCall() {
		s.parking.standStill(ctx)
		return false
	}
	return s.Wake(ctx) == nil
}

// name makes the services' names resolve. A sandbox that has put something else in the place of /etc/hosts still starts.
func (s forServices) name() error {
	if len(s.spec.Services) == 0 {
		return nil
	}
	names := slices.Sorted(maps.Keys(s.spec.Services))
	err := s.Disks.inEachRoot(func(_ int, root files.Root) error { return root.NameServices(names) })
	if kind := api.KindOf(err); kind == api.Invalid || kind == api.NotFound {
		s.warnings = append(slices.Clip(s.warnings), "its services have no names: "+api.FailureOf(err).Message)
		return nil
	}
	return err
}

// listen returns a listener in each of its networks, or none for a sandbox with no services. It comes before a restore, which may connect.
// The caller closes them, even after an error.
func (s forServices) listen(r *run) (listeners []*os.File, err error) {
	for _, j := range r.jail.Containers() {
		if len(s.spec.Services) > 0 && j.OwnsNetwork() {
			listener, err := j.Network().ListenForServices()
			if err != nil {
				return listeners, err
			}
			listeners = append(listeners, listener)
		}
	}
	return listeners, nil
}
