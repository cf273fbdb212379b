package process

import (
	"cmp"
	"slices"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
)

// A step is one thing that a process does to rebuild the tree.
type step struct {
	kind       stepKind
	actor, pid int32
}

type stepKind int

const (
	fork        stepKind = iota // actor gets the child pid
	forkSibling                 // actor's parent gets the child pid
	newSession
	joinGroup // actor joins the group pid, or founds it
	reap      // actor's child pid, a stand-in, exits and is waited for
	adopt     // actor becomes a subreaper if pid is 1, and stops being one if it is 0
)

// A planner finds steps that give every process its parent, session and group. Sessions pass on only by fork, and
// one whose leader is dead needs a stand-in with the leader's pid; so does a group.
type planner struct {
	processes map[int32]*state.Process
	children  map[int32][]*state.Process
	used      map[int32]bool // ids
	nextFree  int32

	births   map[int32]int32 // the session that each must be born in, or anySession
	parents  map[int32]int32 // of all that exist so far
	sessions map[int32]int32
	strays   []*state.Process // their parents exist, and cannot give them their session
	standIns []int32
	steps    []step
}

func planTree(processes []*state.Process) ([]step, error) {
	p := &planner{
		processes: map[int32]*state.Process{}, children: map[int32][]*state.Process{}, used: map[int32]bool{}, nextFree: initPID,
		parents: map[int32]int32{}, sessions: map[int32]int32{},
	}
	for _, process := range processes {
		p.processes[process.Pid] = process
		p.children[process.Parent] = append(p.children[process.Parent], process)
		p.used[process.Pid], p.used[process.Session], p.used[process.Group] = true, true, true
		for _, t := range process.Threads {
			p.used[t.Tid] = true
		}
	}
	p.findBirths(processes)
	p.raise(initPID)
	for len(p.strays) > 0 {
		// The leader of a stray's session may be the descendant of another stray.
		i := slices.IndexFunc(p.strays, func(stray *state.Process) bool {
			session := p.births[stray.Pid]
			return p.processes[session] == nil || p.parents[session] != 0
		})
		stray := p.strays[max(i, 0)]
		if i < 0 || !p.place(stray) {
			return nil, unreachable(stray, "session")
		}
		p.strays = slices.Delete(p.strays, i, i+1)
		p.raise(stray.Pid)
	}
	if failed := p.formGroups(processes); failed != nil {
		return nil, unreachable(failed, "group")
	}
	for _, pid := range slices.Backward(p.standIns) {
		p.do(reap, p.parents[pid], pid)
	}
	return p.steps, nil
}

const anySession = -1

// findBirths works out the session that each process must be born in. A leader can be born in any, unless it has a
// child from before its setsid: one in a session that reaches beyond the leader's descendants.
func (p *planner) findBirths(processes []*state.Process) {
	p.births = map[int32]int32{}
	// A session's top is the nearest common ancestor of its members.
	depths, tops := map[int32]int{}, map[int32]int32{0: initPID}
	for _, process := range processes {
		depths[process.Pid] = depths[process.Parent] + 1
		top, member := cmp.Or(tops[process.Session], process.Pid), process.Pid
		for top != member {
			if depths[top] < depths[member] {
				top, member = member, top
			}
			top = p.processes[top].Parent
		}
		tops[process.Session] = top
	}
	for _, process := range slices.Backward(processes) {
		birth := process.Session
		if birth == process.Pid {
			birth = anySession
			for _, child := range p.children[process.Pid] {
				if session := p.births[child.Pid]; session != anySession && session != process.Pid && depths[tops[session]] < depths[process.Pid] {
					birth = session
				}
			}
		}
		p.births[process.Pid] = birth
	}
}

func unreachable(p *state.Process, what string) error {
	return &UncapturableError{PID: int(p.Pid), Command: string(p.Threads[0].Name), What: "no order of forks puts it back in its " + what}
}

func (p *planner) do(kind stepKind, actor, pid int32) {
	p.steps = append(p.steps, step{kind, actor, pid})
	switch kind {
	case fork:
		p.parents[pid], p.sessions[pid] = actor, p.sessions[actor]
	case forkSibling:
		p.parents[pid], p.sessions[pid] = p.parents[actor], p.sessions[actor]
	case newSession:
		p.sessions[actor] = actor
	}
}

// raise gives a new process its session and its descendants.
func (p *planner) raise(pid int32) {
	var born []int32
	bear := func(leaders bool) {
		for _, child := range p.children[pid] {
			if p.parents[child.Pid] == 0 && (p.births[child.Pid] == p.sessions[pid] || leaders && p.births[child.Pid] == anySession) {
				p.do(fork, pid, child.Pid)
				born = append(born, child.Pid)
			}
		}
	}
	if pid != initPID && p.processes[pid].Session == pid {
		bear(false) // those from before its setsid
		p.do(newSession, pid, 0)
	}
	bear(true)
	for _, child := range p.children[pid] {
		if p.parents[child.Pid] == 0 {
			p.strays = append(p.strays, child)
		}
	}
	for _, child := range born {
		p.raise(child)
	}
}

// place makes a stray as a descendant of its session's leader, and then hands it to its parent.
func (p *planner) place(stray *state.Process) bool {
	session := p.births[stray.Pid]
	leader := session
	if leader == 0 {
		leader = initPID
	} else if p.parents[leader] == 0 {
		p.standIn(stray.Parent, leader)
		p.do(newSession, leader, 0)
	}
	if p.sessions[leader] != session {
		return false
	}
	// An orphan goes to the nearest subreaper among its ancestors.
	ancestor := leader
	for ancestor != 0 && ancestor != stray.Parent {
		ancestor = p.parents[ancestor]
	}
	switch {
	case p.parents[leader] == stray.Parent:
		p.do(forkSibling, leader, stray.Pid)
	case ancestor != 0:
		for p.nextFree++; p.used[p.nextFree]; {
			p.nextFree++
		}
		p.do(fork, leader, p.nextFree)
		p.do(fork, p.nextFree, stray.Pid)
		p.do(adopt, stray.Parent, 1)
		p.do(reap, leader, p.nextFree)
		p.do(adopt, stray.Parent, 0)
		p.parents[stray.Pid] = stray.Parent
	default:
		// Its parent left the session after bearing it. A sibling that is still there will do.
		for _, sibling := range p.children[stray.Parent] {
			if p.parents[sibling.Pid] != 0 && p.sessions[sibling.Pid] == session {
				p.do(forkSibling, sibling.Pid, stray.Pid)
				return true
			}
		}
		return false
	}
	return true
}

func (p *planner) standIn(parent, pid int32) {
	p.do(fork, parent, pid)
	p.standIns = append(p.standIns, pid)
}

// formGroups moves processes out of the groups of their sessions' leaders. It returns one that it cannot move.
func (p *planner) formGroups(processes []*state.Process) *state.Process {
	founded := map[int32]bool{}
	for _, member := range processes {
		group := member.Group
		if group == member.Session || founded[group] {
			continue
		}
		if group != 0 && p.parents[group] == 0 {
			p.standIn(member.Pid, group)
		}
		if group == 0 || p.sessions[group] != member.Session {
			return member
		}
		p.do(joinGroup, group, group)
		founded[group] = true
	}
	// Founders that have left their groups go last, so that no group is empty before its members have come.
	for _, founders := range []bool{false, true} {
		for _, member := range processes {
			if founded[member.Pid] == founders && member.Group != member.Pid && (founders || member.Group != member.Session) {
				p.do(joinGroup, member.Pid, member.Group)
			}
		}
	}
	return nil
}
