package command

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// This file is for a sandbox that has containers (api.Spec.Containers). container.go is for one that Docker's clients take for a container.

// session returns the number by which the whole sandbox knows the command's session.
func (c *CommandState) session() uint32 { return process.Session(int(c.Container), c.Info.Pid) }

func (r *Run) jailOf(container uint32) *jail.Jail { return r.Jail.Containers()[container] }

// A place is the container that a request means, with what its commands have by default.
type place struct {
	index uint32
	// name is empty in a sandbox without containers.
	name, hostname string
	env            map[string]string
	user, workdir  string
}

func (t *Table) placeOf(target *api.Target) (place, error) {
	index, err := t.Spec.ContainerIndex(target.GetContainer())
	return t.placeAt(index), err
}

func (t *Table) placeAt(index int) place {
	in := place{index: uint32(index), hostname: jail.Hostname}
	in.env, in.user, in.workdir = t.Spec.Defaults(index)
	if containers := t.Spec.GetContainers(); len(containers) > 0 {
		in.name, in.hostname = containers[index].Name, containers[index].Host()
	}
	return in
}

// shellTag keeps the containers' shells of one name apart.
func (in place) shellTag(name string, uid uint32) string {
	if in.name != "" {
		name += "\x00" + in.name
	}
	return shellTag(name, uid)
}

func (c *command) isMainOfContainer() bool {
	return c.Info.Tag == api.MainTag && c.Info.Container != ""
}

func (t *Table) endedLocked(name string) *EndedContainer {
	if i := slices.IndexFunc(t.ended, func(e *EndedContainer) bool { return e.Status.GetName() == name }); i >= 0 {
		return t.ended[i]
	}
	return nil
}

// isDown is false for nil, and for one that has been started again.
func (e *EndedContainer) isDown() bool {
	return e != nil && e.Status.GetState() != api.ContainerStatus_RUNNING
}

// checkRunning refuses a command in a container that has ended.
func (t *Table) checkRunning(in place) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if ended := t.endedLocked(in.name); ended.isDown() && !t.Spec.IsDefaultContainer(int(in.index)) {
		return api.Errorf(api.Invalid, "the container %s is not running: it has exited with %d", in.name, ended.Status.ExitCode)
	}
	return nil
}

// Containers says how each container's main command is doing. It does not wake a parked sandbox.
func (t *Table) Containers() (all []*api.ContainerStatus) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, container := range t.Spec.GetContainers() {
		status := &api.ContainerStatus{Name: container.Name, State: api.ContainerStatus_RUNNING}
		main := slices.IndexFunc(t.list, func(c *command) bool { return c.isMainOfContainer() && c.Info.Container == container.Name })
		ended := t.endedLocked(container.Name)
		switch status.Restarts = ended.GetStatus().GetRestarts(); {
		case ended.isDown():
			status = proto.CloneOf(ended.Status)
		case main >= 0:
			status.Command, status.Output = t.list[main].Info.Command, t.list[main].lastOutput()
		case ended != nil && t.restarting == container.Name:
			status.State = api.ContainerStatus_RESTARTING
		case len(container.Main()) > 0:
			status.State = api.ContainerStatus_WAITING
		}
		all = append(all, status)
	}
	return all
}

func (c *command) lastOutput() string {
	return strings.ToValidUTF8(string(c.Stdout.tail(failedLogTail))+string(c.Stderr.tail(failedLogTail)), "")
}

// noteDownLocked returns the record of a container that is no longer running.
func (t *Table) noteDownLocked(name string, code int32) *EndedContainer {
	ended := t.endedLocked(name)
	if ended == nil {
		ended = &EndedContainer{}
		t.ended = append(t.ended, ended)
	}
	ended.Status = &api.ContainerStatus{Name: name, State: api.ContainerStatus_EXITED, ExitCode: code, Restarts: ended.Status.GetRestarts()}
	return ended
}

// noteMainEndedLocked is for any command that has just got its result.
func (t *Table) noteMainEndedLocked(c *command) {
	if !c.isMainOfContainer() || t.endedLocked(c.Info.Container).isDown() {
		return
	}
	ended := t.noteDownLocked(c.Info.Container, c.Exit.Code)
	ended.Status.Command, ended.Status.Output, ended.Ending = c.Info.Command, c.lastOutput(), !t.Spec.IsDefaultContainer(int(c.Container))
	rule := t.Spec.Containers[c.Container].Restart
	if rule != nil && (rule.Always || c.Exit.Code != 0) && (rule.Most == 0 || ended.Status.Restarts < rule.Most) {
		const firstWait, longestWait, goodRun = 100 * time.Millisecond, time.Minute, 10 * time.Second
		if c.EndedNs-c.StartedNs >= int64(goodRun) {
			ended.WaitNs = 0
		}
		ended.WaitNs = min(max(2*ended.WaitNs, int64(firstWait)), int64(longestWait))
		ended.Status.State, ended.RestartAtNs = api.ContainerStatus_RESTARTING, t.now()+ended.WaitNs
	}
	t.followUpLocked(ended)
}

// followUpLocked has what a main command has left killed, and the command started again, if either is still to be done.
// Connect calls it again, and whichever call comes second does nothing.
func (t *Table) followUpLocked(ended *EndedContainer) {
	wait := time.Duration(0)
	if !ended.Ending {
		if ended.Status.GetState() != api.ContainerStatus_RESTARTING {
			return
		}
		wait = time.Duration(ended.RestartAtNs - t.now())
	}
	jail := t.disconnects
	time.AfterFunc(wait, func() {
		defer panics.Recover(t.Sandbox.LoseTo)
		if t.Life.Err() != nil {
			return
		}
		err := t.Sandbox.Call(context.Background(), func(ctx context.Context) error {
			return t.Sandbox.Inside(ctx, func(r *Run) error { return t.followUp(r, ended) })
		})
		if err != nil {
			time.Sleep(time.Second) // as while it is stuck, or has no room
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.disconnects == jail || t.run == nil {
			t.followUpLocked(ended)
		}
	})
}

// followUp takes the next step, if that is due and no other call is taking one.
func (t *Table) followUp(r *Run, ended *EndedContainer) error {
	t.followingUp.Lock()
	defer t.followingUp.Unlock()
	t.mu.Lock()
	was, isEnding := ended.Status, ended.Ending
	isDue := !isEnding && was.State == api.ContainerStatus_RESTARTING && t.now() >= ended.RestartAtNs
	if isDue {
		ended.Status = &api.ContainerStatus{Name: was.Name, State: api.ContainerStatus_RUNNING, Restarts: was.Restarts + 1}
		t.restarting = was.Name
	}
	t.mu.Unlock()
	index, err := t.Spec.ContainerIndex(was.Name)
	switch {
	case err != nil:
	case isEnding:
		err = t.killContainer(r, uint32(index))
	case isDue:
		id := rand.Text()
		err = t.spawn(r, id, t.Spec.Containers[index].MainRequest(id))
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch t.restarting = ""; {
	case isEnding:
		ended.Ending = err != nil
	case isDue && api.KindOf(err) == api.Invalid:
		const cannotRun = 127 // as Docker has it
		t.noteDownLocked(was.Name, cannotRun).Status.Output = api.FailureOf(err).Message
	case isDue && err != nil:
		ended.Status = was
	}
	return err
}

// stopContainer kills every process of one, which is not started again.
func (t *Table) stopContainer(r *Run, in place) error {
	t.followingUp.Lock()
	defer t.followingUp.Unlock()
	t.mu.Lock()
	if ended := t.endedLocked(in.name); in.name != "" && ended.GetStatus().GetState() != api.ContainerStatus_EXITED {
		t.noteDownLocked(in.name, killedCode)
	}
	t.mu.Unlock()
	return t.killContainer(r, in.index)
}

// killContainer kills every process of one, and waits for them to go. Init sends the signal, so neither the sandbox's files nor its
// dropped capabilities matter.
func (t *Table) killContainer(r *Run, index uint32) error {
	defer r.Jail.KeepThawed()() // a frozen process does not die
	if err := r.jailOf(index).Signal(t.Life, -1, unix.SIGKILL); err != nil && !errors.Is(err, unix.ESRCH) {
		return err
	}
	isLeft := func(pid int) bool {
		if r.Jail.IsInit(pid) {
			return false
		}
		status, err := tracee.ReadFields(pid, "status")
		return err == nil && r.Processes.SessionOf(pid, status) == process.Session(int(index), uint32(status.Uint("NSsid", 10)))
	}
	for began := time.Now(); slices.ContainsFunc(r.Jail.Cgroup().PIDs(), isLeft) && time.Since(began) < reapPatience; {
		time.Sleep(time.Millisecond + time.Since(began)/8)
	}
	return nil
}

// failedContainersLocked returns a hint that names the containers whose main commands have failed, or "".
func (t *Table) failedContainersLocked() string {
	var failed []string
	for _, ended := range t.ended {
		if status := ended.Status; ended.isDown() && status.GetExitCode() != 0 {
			failed = append(failed, fmt.Sprintf("The container %s has exited with %d.", status.Name, status.ExitCode))
		}
	}
	return strings.Join(failed, " ")
}
