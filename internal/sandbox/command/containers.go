package command

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/panics"
	"github.com/forkyard/forkyard/internal/sandbox/jail"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// Containers is the part of a table that knows where a command is to run, and what becomes of a container whose main command ends.
// It is for api.Spec.Containers; container.go is for a sandbox that Docker's clients take for a container.
type Containers struct {
	table *Table
	// followingUp is held, from Inside, while a container is stopped or started again.
	followingUp sync.Mutex

	// These are under the table's mu. restarting names the container whose main command is being started again.
	ended      []*EndedContainer
	restarting string
}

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

func (cs *Containers) placeOf(target *api.Target) (place, error) {
	t := cs.table
	index, err := t.Spec.ContainerIndex(target.GetContainer())
	return cs.placeAt(index), err
}

func (cs *Containers) placeAt(index int) place {
	t := cs.table
	in := place{index: uint32(index), hostname: cmp.Or(t.Spec.GetRunOptions().GetHostname(), jail.Hostname)}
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

func (cs *Containers) endedLocked(name string) *EndedContainer {
	if i := slices.IndexFunc(cs.ended, func(e *EndedContainer) bool { return e.Status.GetName() == name }); i >= 0 {
		return cs.ended[i]
	}
	return nil
}

// isDown is false for nil, and for one that has been started again.
func (e *EndedContainer) isDown() bool {
	return e != nil && e.Status.GetState() != api.ContainerStatus_RUNNING
}

// checkRunning refuses a command in a container that has ended.
func (cs *Containers) checkRunning(in place) error {
	t := cs.table
	t.mu.Lock()
	defer t.mu.Unlock()
	if ended := cs.endedLocked(in.name); ended.isDown() && !t.Spec.IsDefaultContainer(int(in.index)) {
		return api.Errorf(api.Invalid, "the container %s is not running: it has exited with %d", in.name, ended.Status.ExitCode)
	}
	return nil
}

// Statuses says how each container's main command is doing. It does not wake a parked sandbox.
func (cs *Containers) Statuses() (all []*api.ContainerStatus) {
	t := cs.table
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, container := range t.Spec.GetContainers() {
		status := &api.ContainerStatus{Name: container.Name, State: api.ContainerStatus_RUNNING}
		main := slices.IndexFunc(t.list, func(c *command) bool { return c.isMainOfContainer() && c.Info.Container == container.Name })
		ended := cs.endedLocked(container.Name)
		switch status.Restarts = ended.GetStatus().GetRestarts(); {
		case ended.isDown():
			status = proto.CloneOf(ended.Status)
		case main >= 0:
			status.Command, status.Output = t.list[main].Info.Command, t.list[main].lastOutput()
			status.RunningMs = uint64(max(time.Duration(t.now()-t.list[main].StartedNs).Milliseconds(), 0))
		case ended != nil && cs.restarting == container.Name:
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
func (cs *Containers) noteDownLocked(name string, code int32) *EndedContainer {
	ended := cs.endedLocked(name)
	if ended == nil {
		ended = &EndedContainer{}
		cs.ended = append(cs.ended, ended)
	}
	ended.Status = &api.ContainerStatus{Name: name, State: api.ContainerStatus_EXITED, ExitCode: code, Restarts: ended.Status.GetRestarts()}
	return ended
}

// noteEndLocked is for any command that has just got its result.
func (cs *Containers) noteEndLocked(c *command) {
	t := cs.table
	if !c.isMainOfContainer() || cs.endedLocked(c.Info.Container).isDown() {
		return
	}
	ended := cs.noteDownLocked(c.Info.Container, c.Exit.Code)
	ended.Status.Command, ended.Status.Output, ended.Ending = c.Info.Command, c.lastOutput(), !t.Spec.IsDefaultContainer(int(c.Container))
	rule := t.Spec.Containers[c.Container].Restart
	if rule != nil && (rule.Always || c.Exit.Code != 0) && (rule.Most == 0 || ended.Status.Restarts < rule.Most) {
		if time.Duration(c.EndedNs-c.StartedNs) >= 10*time.Second { // these times are Docker's: see api.Restart
			ended.WaitNs = 0
		}
		ended.WaitNs = min(max(2*ended.WaitNs, int64(100*time.Millisecond)), int64(time.Minute))
		ended.Status.State, ended.RestartAtNs = api.ContainerStatus_RESTARTING, t.now()+ended.WaitNs
	} else {
		t.Sandbox.LeaveExited(ended.Status)
	}
	cs.followUpLocked(ended)
}

// followUpLocked has what a main command has left killed, and the command started again, if either is still to be done.
// Connect calls it again, and whichever call comes second does nothing.
func (cs *Containers) followUpLocked(ended *EndedContainer) {
	t := cs.table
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
			return t.Sandbox.Inside(ctx, func(r *Run) error { return cs.followUp(r, ended) })
		})
		if err != nil {
			time.Sleep(time.Second) // as while it is stuck, or has no room
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.disconnects == jail || t.run == nil {
			cs.followUpLocked(ended)
		}
	})
}

// followUp takes the next step, if that is due and no other call is taking one.
func (cs *Containers) followUp(r *Run, ended *EndedContainer) error {
	t := cs.table
	cs.followingUp.Lock()
	defer cs.followingUp.Unlock()
	t.mu.Lock()
	was, isEnding := ended.Status, ended.Ending
	isDue := !isEnding && was.State == api.ContainerStatus_RESTARTING && t.now() >= ended.RestartAtNs
	if isDue {
		ended.Status = &api.ContainerStatus{Name: was.Name, State: api.ContainerStatus_RUNNING, Restarts: was.Restarts + 1}
		cs.restarting = was.Name
	}
	t.mu.Unlock()
	index, err := t.Spec.ContainerIndex(was.Name)
	switch {
	case err != nil:
	case isEnding:
		err = cs.kill(r, uint32(index))
	case isDue:
		id := rand.Text()
		err = t.spawn(r, id, t.Spec.Containers[index].MainRequest(id))
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch cs.restarting = ""; {
	case isEnding:
		ended.Ending = err != nil
	case isDue && api.KindOf(err) == api.Invalid:
		const cannotRun = 127 // as Docker has it
		cs.noteDownLocked(was.Name, cannotRun).Status.Output = api.FailureOf(err).Message
	case isDue && err != nil:
		ended.Status = was
	}
	return err
}

// stop kills every process of one, which is not started again.
func (cs *Containers) stop(r *Run, in place) error {
	t := cs.table
	cs.followingUp.Lock()
	defer cs.followingUp.Unlock()
	t.mu.Lock()
	if ended := cs.endedLocked(in.name); in.name != "" && ended.GetStatus().GetState() != api.ContainerStatus_EXITED {
		t.Sandbox.LeaveExited(cs.noteDownLocked(in.name, killedCode).Status)
	}
	t.mu.Unlock()
	return cs.kill(r, in.index)
}

// kill kills every process of one, and waits for them to go. Init sends the signal, so neither the sandbox's files nor its
// dropped capabilities matter.
func (cs *Containers) kill(r *Run, index uint32) error {
	t := cs.table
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

// hintLocked returns a hint that names the containers whose main commands have failed, or "".
func (cs *Containers) hintLocked() string {
	var failed []string
	for _, ended := range cs.ended {
		if status := ended.Status; ended.isDown() && status.GetExitCode() != 0 {
			failed = append(failed, fmt.Sprintf("The container %s has exited with %d.", status.Name, status.ExitCode))
		}
	}
	return strings.Join(failed, " ")
}

// waitingHintLocked explains a command's failure by a container whose main command has not been started, or returns "".
func (cs *Containers) waitingHintLocked(ended *command) string {
	t := cs.table
	if ended.Exit.Code == 0 || ended.isMainOfContainer() {
		return ""
	}
	for _, container := range t.Spec.GetContainers() {
		isMain := func(c *command) bool { return c.isMainOfContainer() && c.Info.Container == container.Name }
		if len(container.Main()) > 0 && cs.endedLocked(container.Name) == nil && !slices.ContainsFunc(t.list, isMain) {
			return fmt.Sprintf("The container %s has not been started.", container.Name)
		}
	}
	return ""
}
