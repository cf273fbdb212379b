package cgroup

import (
	"encoding/binary"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// When a group cannot keep to its limit, the kernel first counts an overrun of that group. It then counts a kill in
// the victim's group, and only then sends the signal. So whatever was seen before the counts were read is sound.
// When the whole machine is out of memory there is a kill, but no overrun.

// KillDelay is how long after an overrun a kill may still be due to it. One overrun can lead to several.
const KillDelay = 10 * time.Second

// Overruns counts the times that the kernel has set out to kill at some limits. It is safe for concurrent use.
type Overruns struct {
	groups []*Group // on v2, those whose limits count

	mu     sync.Mutex
	event  int // on v1, an eventfd that hears of one group and all above it; otherwise -1
	count  uint64
	raised time.Time // when the count was last seen to rise
}

// AllowOverrun puts the hard limit of a ceiling that many bytes above it, so that Ceiling returns the sum.
// The result counts overruns of that limit and of those above it, but not of those beneath.
func (c *Group) AllowOverrun(bytes uint64) (*Overruns, error) {
	o, err := c.countOverruns(c.ancestry())
	if err != nil {
		return nil, err
	}
	if err := c.SetMemory(c.Ceiling() + bytes); err != nil {
		o.Close()
		return nil, err
	}
	return o, nil
}

// countOverruns begins a count for the given groups on v2. On v1 the count is always for c and all above it.
func (c *Group) countOverruns(groups []*Group) (*Overruns, error) {
	if c.v2 {
		o := &Overruns{groups: groups, event: -1}
		o.count = o.sum()
		return o, nil
	}
	control, err := unix.Open(c.dirs["memory"]+"/memory.oom_control", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open memory.oom_control: %w", err)
	}
	defer closeAll(control)
	event, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("make an eventfd: %w", err)
	}
	if err := c.write("memory", "cgroup.event_control", fmt.Sprint(event, control)); err != nil {
		closeAll(event)
		return nil, err
	}
	return &Overruns{event: event}, nil
}

func (o *Overruns) sum() (count uint64) {
	for _, g := range o.groups {
		events, _ := g.read("memory", "memory.events.local") // the root has none, nor has a removed group
		count += field(events, "oom")
	}
	return count
}

// Count returns a number that rises with each overrun.
func (o *Overruns) Count() uint64 {
	count, _ := o.update()
	return count
}

// recent reports whether an overrun was first seen within KillDelay, or is seen now.
func (o *Overruns) recent() bool {
	_, raised := o.update()
	return time.Since(raised) < KillDelay
}

func (o *Overruns) update() (count uint64, raised time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	count = o.sum()
	var more [8]byte
	if o.event >= 0 {
		if _, err := unix.Read(o.event, more[:]); err == nil {
			count = o.count + binary.LittleEndian.Uint64(more[:])
		}
	}
	if count > o.count {
		o.count = count
		o.raised = time.Now()
	}
	return o.count, o.raised
}

// Close stops counting.
func (o *Overruns) Close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.event >= 0 {
		closeAll(o.event)
		o.event = -1
	}
}

// Kills tells the deaths at a group's own limit on memory from all others. It is safe for concurrent use.
//
// A kill is the group's own only on evidence: its limit was overrun just then, and none above it was. So a kill by
// the machine, or by a limit that a container hides, needs no evidence of its own. Call Observe on every Kills
// while MachineKills rises, so that old evidence is not taken for new.
type Kills struct {
	group *Group
	own   *Overruns
	above *Overruns

	mu      sync.Mutex
	judged  uint64
	outside bool
}

// WatchKills begins to judge the kills in c, which has no children and lies beneath the ceiling that above counts for.
func (c *Group) WatchKills(above *Overruns) (*Kills, error) {
	own, err := c.countOverruns([]*Group{c})
	if err != nil {
		return nil, err
	}
	return &Kills{group: c, own: own, above: above}, nil
}

// FromOutside reports whether a process of the group has ever been killed for memory that was not its own to limit.
func (k *Kills) FromOutside() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if killed := k.group.OOMKills(); killed > k.judged {
		k.judged = killed
		if !k.own.recent() || k.above.recent() {
			k.outside = true
		}
	}
	return k.outside
}

// AtOwnLimit reports whether the group has just overrun its own limit, and none above it.
func (k *Kills) AtOwnLimit() bool { return k.own.recent() && !k.above.recent() }

// Observe notes the time of the group's overruns so far.
func (k *Kills) Observe() { k.own.update() }

// Close stops watching.
func (k *Kills) Close() { k.own.Close() }

// MachineKills counts the processes that the kernel has killed for want of memory, in any group and at any limit.
func MachineKills() uint64 {
	text, _ := os.ReadFile("/proc/vmstat") // every kernel that can run a host has it
	return field(string(text), "oom_kill")
}
