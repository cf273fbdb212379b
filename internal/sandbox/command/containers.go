package command

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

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

// checkRunning refuses a command in a container that has ended.
func (t *Table) checkRunning(in place) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if ended := t.endedLocked(in.name); ended != nil && !t.Spec.IsDefaultContainer(int(in.index)) {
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
		switch ended := t.endedLocked(container.Name); {
		case ended != nil:
			status = ended.Status
		case main >= 0:
			status.Command, status.Output = t.list[main].Info.Command, t.list[main].lastOutput()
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

// noteMainEndedLocked is for any command that has just got its result.
func (t *Table) noteMainEndedLocked(c *command) {
	if !c.isMainOfContainer() || t.endedLocked(c.Info.Container) != nil {
		return
	}
	ended := &EndedContainer{Ending: !t.Spec.IsDefaultContainer(int(c.Container)), Status: &api.ContainerStatus{
		Name: c.Info.Container, State: api.ContainerStatus_EXITED, Command: c.Info.Command, ExitCode: c.Exit.Code, Output: c.lastOutput(),
	}}
	if t.ended = append(t.ended, ended); ended.Ending {
		go t.finishEnding(ended)
	}
}

// finishEnding kills what a main command has left. If it fails, the next Connect calls it again.
func (t *Table) finishEnding(ended *EndedContainer) {
	defer panics.Recover(t.Sandbox.LoseTo)
	_ = t.Sandbox.Call(context.Background(), func(ctx context.Context) error {
		return t.Sandbox.Inside(ctx, func(r *Run) error {
			index, err := t.Spec.ContainerIndex(ended.Status.GetName())
			if err == nil {
				err = t.killContainer(r, uint32(index))
			}
			t.mu.Lock()
			defer t.mu.Unlock()
			ended.Ending = err != nil
			return err
		})
	})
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
		if status := ended.Status; status.GetExitCode() != 0 {
			failed = append(failed, fmt.Sprintf("The container %s has exited with %d.", status.Name, status.ExitCode))
		}
	}
	return strings.Join(failed, " ")
}
