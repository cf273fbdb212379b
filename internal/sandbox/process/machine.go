package process

import (
	"errors"
	"math"
	"time"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/tracee"
)

// A Machine is what a sandbox's programs are told by the system calls that report a machine's size.
// The seccomp filter hands us those calls: sysinfo, sched_getaffinity and sched_setaffinity.
//
// Programs are shown processors 0 to CPUs-1, but run on all of the host's. Each one that is shown stands for an equal
// part of those (see cpuMap). So the kernel keeps and inherits affinities by itself, and we keep nothing for a thread.
// A snapshot holds an affinity as it is shown, and fits any host.
type Machine struct {
	CPUs        int
	MemoryBytes uint64
	// Usage measures it. It must wait for no program.
	Usage func() Usage
	// UptimeOffset is added to the host's time since it booted.
	UptimeOffset time.Duration
}

// Usage is what a sandbox's programs are told that they use.
type Usage struct {
	MemoryBytes, Threads uint64
	Loads                [3]float64
}

// ShowMachine must be called before any program runs. Without it, programs are told of the host.
func (s *Sandbox) ShowMachine(m Machine) { s.machine.Store(&m) }

func (n *notice) asksOfMachine() bool {
	return n.nr == unix.SYS_SYSINFO || n.nr == unix.SYS_SCHED_GETAFFINITY || n.nr == unix.SYS_SCHED_SETAFFINITY
}

// answerForMachine makes the call in the thread's place. The thread cannot be stopped meanwhile, so no capture sees half of it.
func (s *Sandbox) answerForMachine(n *notice) {
	m := s.machine.Load()
	if m == nil {
		n.proceed()
		return
	}
	var result int
	var err error
	switch n.nr {
	case unix.SYS_SYSINFO:
		err = n.writeCaller(n.args[0], m.sysinfo())
	case unix.SYS_SCHED_GETAFFINITY:
		result, err = s.getAffinity(n, m.CPUs)
	case unix.SYS_SCHED_SETAFFINITY:
		err = s.setAffinity(n, m.CPUs)
	}
	if err == nil {
		n.succeed(uint64(result))
	} else if errno, ok := errors.AsType[unix.Errno](err); ok {
		n.fail(errno)
	} else {
		n.fail(unix.ESRCH)
	}
}

// sysinfo returns a struct sysinfo.
func (m *Machine) sysinfo() (info []byte) {
	const oneLoad = 1 << unix.SI_LOAD_SHIFT
	used := m.Usage()
	uptime := time.Duration(readClock(unix.CLOCK_BOOTTIME)) + m.UptimeOffset
	for _, word := range []uint64{
		uint64((uptime + time.Second - 1) / time.Second), uint64(used.Loads[0] * oneLoad), uint64(used.Loads[1] * oneLoad), uint64(used.Loads[2] * oneLoad),
		m.MemoryBytes, m.MemoryBytes - used.MemoryBytes, 0, 0, // total, free, shared, buffers
		0, 0, // total and free swap
		min(used.Threads, math.MaxUint16),
		0, 0, // total and free high memory
		1, // the unit
	} {
		info = le.AppendUint64(info, word)
	}
	return info
}

func (s *Sandbox) getAffinity(n *notice, cpus int) (size int, err error) {
	size = (cpus + 63) / 64 * 8
	if room := uint32(n.args[1]); int(room) < size || room%8 != 0 {
		return 0, unix.EINVAL
	}
	tid, err := s.threadNamed(n)
	if err != nil {
		return 0, err
	}
	var all, actual unix.CPUSet
	if err := errors.Join(unix.SchedGetaffinity(s.init, &all), unix.SchedGetaffinity(tid, &actual)); err != nil {
		return 0, err
	}
	mask := make([]byte, size)
	for _, cpu := range newCPUMap(cpus, all).shown(actual) {
		mask[cpu/8] |= 1 << (cpu % 8)
	}
	return size, n.writeCaller(n.args[2], mask)
}

func (s *Sandbox) setAffinity(n *notice, cpus int) error {
	mask := make([]byte, min(int(uint32(n.args[1])), cpuSetSize))
	if err := n.transfer(unix.ProcessVMReadv, n.args[2], mask); err != nil {
		return err
	}
	tid, err := s.threadNamed(n)
	if err != nil {
		return err
	}
	if err := s.mayMove(int(n.tid), tid); err != nil {
		return err
	}
	if err := n.check(); err != nil {
		return err
	}
	return s.pin(tid, mask, cpus)
}

// pin confines a thread to the host's processors that stand for a mask of those that are shown.
func (s *Sandbox) pin(tid int, mask []byte, cpus int) error {
	var all unix.CPUSet
	if err := unix.SchedGetaffinity(s.init, &all); err != nil {
		return err
	}
	m := newCPUMap(cpus, all)
	shown := cpusIn(mask, cpus)
	if len(shown) == 0 { // sched_getcpu gives the host's numbers, and programs pin themselves to what it says
		shown = m.shown(cpuSetOf(mask))
	}
	actual := m.actual(shown)
	return unix.SchedSetaffinity(tid, &actual) // EINVAL for an empty set
}

func cpuSetOf(mask []byte) (set unix.CPUSet) {
	for _, cpu := range cpusIn(mask, 8*cpuSetSize) {
		set.Set(cpu)
	}
	return set
}

// cpusIn returns the processors of a mask that are below a count.
func cpusIn(mask []byte, count int) (cpus []int) {
	for cpu := range min(count, 8*len(mask)) {
		if mask[cpu/8]&(1<<(cpu%8)) != 0 {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

// restoreAffinity sets a captured affinity, if there is one. The thread cannot do that itself: its calls bypass
// seccomp while it is being restored, and the kernel would take the processors that are shown for the host's.
func (s *Sandbox) restoreAffinity(tid int, mask []byte) (err error) {
	if len(mask) == 0 {
		return nil
	}
	if m := s.machine.Load(); m != nil && len(cpusIn(mask, m.CPUs)) == 0 { // it is now shown none of them
		return nil
	} else if m != nil {
		err = s.pin(tid, mask, m.CPUs)
	} else {
		err = unix.SchedSetaffinity(tid, new(cpuSetOf(mask)))
	}
	if errors.Is(err, unix.EINVAL) { // it now has none of them
		return nil
	}
	return err
}

// mayMove applies the kernel's rule for a caller without CAP_SYS_NICE. Init's affinity is the measure of all others.
func (s *Sandbox) mayMove(caller, target int) error {
	switch target {
	case caller:
		return nil
	case s.init:
		return unix.EPERM
	}
	uids := func(tid int) []uint64 {
		status, _ := tracee.ReadFile(tid, "status") // a thread that is gone has none
		return tracee.Fields(status).Uints("Uid", 10)
	}
	const realUID, effectiveUID = 0, 1
	ours, theirs := uids(caller), uids(target)
	switch {
	case len(ours) <= effectiveUID || len(theirs) <= effectiveUID:
		return unix.ESRCH
	case ours[effectiveUID] != theirs[realUID] && ours[effectiveUID] != theirs[effectiveUID]:
		return unix.EPERM
	}
	return nil
}

// threadNamed returns the host's id for the thread that a call's first argument names.
func (s *Sandbox) threadNamed(n *notice) (int, error) {
	inner := int32(n.args[0])
	if inner == 0 {
		return int(n.tid), nil
	}
	return s.hostThread(inner)
}

// hostThread returns the host's id for a thread of the sandbox.
func (s *Sandbox) hostThread(inner int32) (int, error) {
	namespace, err := tracee.Open(s.init, "ns/pid", unix.O_RDONLY)
	if err != nil {
		return 0, err
	}
	defer unix.Close(namespace)
	tid, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(namespace), unix.NS_GET_PID_FROM_PIDNS, uintptr(inner))
	if errno != 0 {
		return 0, unix.ESRCH
	}
	return int(tid), nil
}

// check fails if the caller has been killed, after which its id may be another's.
func (n *notice) check() error {
	_, err := ioctl(n.listener, unix.SECCOMP_IOCTL_NOTIF_ID_VALID, &n.id)
	return err
}

func (n *notice) writeCaller(addr uint64, data []byte) error {
	return n.transfer(unix.ProcessVMWritev, addr, data)
}

// transfer reads or writes the caller's memory. Unlike tracee's functions it heeds the pages' protection, as the kernel would.
func (n *notice) transfer(call func(int, []unix.Iovec, []unix.RemoteIovec, uint) (int, error), addr uint64, data []byte) error {
	if len(data) == 0 {
		return nil
	}
	if err := n.check(); err != nil {
		return err
	}
	local := []unix.Iovec{{Base: &data[0], Len: uint64(len(data))}}
	done, err := call(int(n.tid), local, []unix.RemoteIovec{{Base: uintptr(addr), Len: len(data)}}, 0)
	if err != nil || done < len(data) {
		return unix.EFAULT
	}
	return nil
}

// A cpuMap relates the processors that are shown to the host's. Both are dealt in turn into as many parts as the
// fewer of them, and those of one part stand for each other.
type cpuMap struct {
	count int   // of those shown
	host  []int // in order
	parts int
}

func newCPUMap(count int, host unix.CPUSet) cpuMap {
	m := cpuMap{count: count}
	for cpu, all := 0, host.Count(); len(m.host) < all; cpu++ {
		if host.IsSet(cpu) {
			m.host = append(m.host, cpu)
		}
	}
	m.parts = min(count, len(m.host))
	return m
}

// actual returns the host's processors for some that are shown.
func (m cpuMap) actual(shown []int) (actual unix.CPUSet) {
	for _, cpu := range shown {
		for i := cpu % m.parts; i < len(m.host); i += m.parts {
			actual.Set(m.host[i])
		}
	}
	return actual
}

// shown is the inverse of actual.
func (m cpuMap) shown(actual unix.CPUSet) (shown []int) {
	allowed := make([]bool, m.parts)
	for i, cpu := range m.host {
		if actual.IsSet(cpu) {
			allowed[i%m.parts] = true
		}
	}
	for cpu := range m.count {
		if allowed[cpu%m.parts] {
			shown = append(shown, cpu)
		}
	}
	return shown
}
