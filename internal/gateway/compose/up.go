package compose

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// keptOutput is how much of a health check's goes into an error.
const keptOutput = 500

// A starting is one call of Up.
type starting struct {
	yard *client.Client
	box  *client.Sandbox
	// reached has a channel for each container and condition, which is closed once that is met.
	reached map[step]chan struct{}
	// renewals spaces the calls of renew. With no interval, there is only one.
	renewals rate.Sometimes
}

type step struct {
	container string
	condition api.Dependency_Condition
}

// Up is Compose.Up, without its signs of life.
func (s *Service) Up(ctx context.Context, req *api.UpRequest) error {
	u := &starting{yard: s.yard, box: s.yard.SandboxAt(req.Target.Sandbox, req.Target.Generation), reached: map[step]chan struct{}{}}
	info, err := u.box.Get(ctx)
	if err != nil {
		return err
	}
	u.renewals.Interval = info.Ttl.AsDuration() / 3
	containers := info.Spec.GetContainers()
	mustComplete := map[string]bool{}
	for _, c := range containers {
		for condition := range api.Dependency_Condition_name {
			u.reached[step{c.Name, api.Dependency_Condition(condition)}] = make(chan struct{})
		}
		for _, d := range c.DependsOn {
			mustComplete[d.Container] = mustComplete[d.Container] || d.Condition == api.Dependency_COMPLETED
		}
	}
	if req.OnlyChecked {
		containers = onlyChecked(containers, mustComplete)
	}
	all, during := errgroup.WithContext(ctx)
	for _, c := range containers {
		all.Go(func() error { return ofService(c.Name, u.bringUp(during, c, mustComplete[c.Name])) })
	}
	if err := all.Wait(); err != nil {
		return err
	}
	for _, c := range containers { // it may have failed while the others were starting
		status, err := u.status(ctx, c)
		if err == nil && status.State == api.ContainerStatus_EXITED && status.ExitCode != 0 {
			err = exited(status)
		}
		if err != nil {
			return ofService(c.Name, err)
		}
	}
	if req.Save && slices.ContainsFunc(containers, func(c *api.Container) bool { return len(c.Main()) > 0 }) {
		return u.save(ctx)
	}
	return nil
}

// save makes the running services the sandbox's last acknowledged state, which outlasts the snapshot.
func (u *starting) save(ctx context.Context) error {
	snap, err := u.box.Snapshot(ctx, client.Options{TTL: time.Hour})
	if api.KindOf(err) == api.Uncapturable { // it can still be used, and a failed command's hint tells of services that are not running
		return nil
	} else if err != nil {
		return err
	}
	_ = snap.Delete(ctx) // or else it expires
	return nil
}

// onlyChecked is described in api.UpRequest.
func onlyChecked(containers []*api.Container, mustComplete map[string]bool) (checked []*api.Container) {
	needed := map[string]bool{}
	for _, c := range slices.Backward(containers) {
		if needed[c.Name] || mustComplete[c.Name] || len(c.Startup.GetHealthCheck()) > 0 {
			checked = append(checked, c)
			for _, d := range c.DependsOn {
				needed[d.Container] = true
			}
		}
	}
	return checked
}

func (u *starting) bringUp(ctx context.Context, c *api.Container, mustComplete bool) error {
	for _, d := range c.DependsOn {
		select {
		case <-u.reached[step{d.Container, d.Condition}]:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if err := u.start(ctx, c); err != nil {
		return err
	}
	close(u.reached[step{c.Name, api.Dependency_STARTED}])
	if len(c.Startup.GetHealthCheck()) > 0 {
		if err := u.awaitHealth(ctx, c, mustComplete); err != nil {
			return err
		}
	}
	close(u.reached[step{c.Name, api.Dependency_HEALTHY}])
	if mustComplete {
		if err := u.awaitCompletion(ctx, c); err != nil {
			return err
		}
	}
	close(u.reached[step{c.Name, api.Dependency_COMPLETED}])
	return nil
}

func (u *starting) status(ctx context.Context, c *api.Container) (*api.ContainerStatus, error) {
	all, err := u.box.Containers(ctx)
	if i := slices.IndexFunc(all, func(status *api.ContainerStatus) bool { return status.Name == c.Name }); i >= 0 {
		return all[i], nil
	}
	return nil, cmp.Or(err, api.Errorf(api.Incompatible, "its host does not know of it"))
}

// start gives all calls for one state the same key, so two at once start one command.
func (u *starting) start(ctx context.Context, c *api.Container) error {
	if status, err := u.status(ctx, c); err != nil || status.State != api.ContainerStatus_WAITING {
		return err
	}
	_, err := u.box.Exec(ctx, c.MainRequest(fmt.Sprintf("main-%s-%d", c.Name, u.box.Generation())), client.Output{})
	return err
}

func exited(status *api.ContainerStatus) error {
	return invalid("it has exited with %d%s", status.ExitCode, showing("Its output ends with", status.Output))
}

func showing(what, output string) string {
	if output = strings.TrimSpace(strings.ToValidUTF8(output, "")); output == "" {
		return ""
	}
	return ". " + what + ":\n" + output + "\n"
}

// awaitHealth makes a check when Docker would. An earlier or further one could pass on a server that an entrypoint runs only to prepare its data.
// It counts the time that the container has had, and not that of a clock which runs through faults and pauses.
func (u *starting) awaitHealth(ctx context.Context, c *api.Container, mayComplete bool) error {
	timeout := time.Duration(c.Startup.HealthTimeoutMs) * time.Millisecond
	patience := time.Duration(c.Startup.HealthPatienceMs) * time.Millisecond
	check := &api.ExecRequest{Argv: c.Startup.HealthCheck, Timeout: durationpb.New(timeout), Unlogged: true, Keep: &api.Keep{Head: keptOutput}}
	first := c.Startup.HealthInterval(0)
	age, err := u.age(ctx, c, first)
	if err != nil {
		return err
	}
	var said string
	for given, due, failed := time.Duration(0), first-age, false; ; {
		status, err := u.status(ctx, c)
		switch {
		case err != nil:
			return err
		case status.State == api.ContainerStatus_EXITED && status.ExitCode == 0 && mayComplete:
			return nil
		case status.State == api.ContainerStatus_EXITED:
			return exited(status)
		case failed && given >= patience:
			return invalid("its health check has not passed in %v%s%s", patience, showing("The check says", said), showing("Its output ends with", status.Output))
		case given < due:
			pause := min(pauseAfter(given), due-given)
			if err := sleep(ctx, pause); err != nil {
				return err
			}
			u.renewals.Do(func() { u.renew(ctx) })
			given, failed = given+pause, false
			continue
		}
		result, failure := u.box.In(c.Name).Exec(ctx, check, client.Output{})
		said, failed = string(result.Stdout)+string(result.Stderr), true
		switch kind := api.KindOf(failure); {
		case failure == nil && result.Exit.Code == 0:
			return nil
		case kind == api.Invalid || kind == api.CommandTimeout: // its program may not be there yet
			said += api.FailureOf(failure).Message
		case failure != nil:
			return failure
		}
		given += max(time.Duration(result.Exit.GetTiming().GetRunUs())*time.Microsecond-result.Exit.GetStalled().Excused(), 0)
		due = given + max(c.Startup.HealthInterval(age+given), pauseAfter(0))
	}
}

// renew keeps the wait for a health check from using up the sandbox's time to live, which its creator cannot renew yet.
// A failure is left to the next renewal, as the start's own calls report a sandbox that is gone.
func (u *starting) renew(ctx context.Context) {
	if info, err := u.box.Get(ctx); err == nil && info.Ttl != nil {
		_, _ = client.Call(ctx, u.yard, u.yard.Yard.Update, &api.UpdateRequest{Target: u.box.Target(), Ttl: info.Ttl})
	}
}

// age says how long a container's command has run, up to most, as an earlier call may have started it.
// The check of a container that only idles can be about any other, so there it is the youngest command that counts.
func (u *starting) age(ctx context.Context, c *api.Container, most time.Duration) (time.Duration, error) {
	all, err := u.box.Containers(ctx)
	for _, status := range all {
		if status.Name == c.Name && len(c.Main()) > 0 || len(c.Main()) == 0 && status.State != api.ContainerStatus_EXITED && status.Command != "" {
			most = min(most, time.Duration(status.RunningMs)*time.Millisecond)
		}
	}
	return most, err
}

// awaitCompletion has no limit, as Docker has none.
func (u *starting) awaitCompletion(ctx context.Context, c *api.Container) error {
	for began := time.Now(); ; {
		status, err := u.status(ctx, c)
		switch {
		case err != nil:
			return err
		case status.State == api.ContainerStatus_EXITED && status.ExitCode == 0:
			return nil
		case status.State == api.ContainerStatus_RESTARTING:
			if err := sleep(ctx, pauseAfter(time.Since(began))); err != nil {
				return err
			}
			continue
		case status.State != api.ContainerStatus_RUNNING || status.Command == "":
			return exited(status)
		}
		result, err := u.box.AttachFromNow(ctx, status.Command, client.Output{Stdout: io.Discard, Stderr: io.Discard, Leaves: true})
		if result.Exit == nil {
			return err
		}
	}
}

// pauseAfter is the time between two looks at a container.
func pauseAfter(waited time.Duration) time.Duration {
	return min(20*time.Millisecond+waited/20, time.Second)
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
