package jail

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"

	"github.com/forkyard/forkyard/internal/sandbox/egress"
)

// A Finding is one thing that jails need.
type Finding struct {
	Name string
	// Err says what is missing and what to do about it, or is nil.
	Err error
	// Optional things cost a feature, not the whole host.
	Optional bool
}

var neededCapabilities = []struct {
	name string
	bit  int
}{
	{"SYS_ADMIN", unix.CAP_SYS_ADMIN}, {"SYS_PTRACE", unix.CAP_SYS_PTRACE}, {"NET_ADMIN", unix.CAP_NET_ADMIN},
	{"SETUID", unix.CAP_SETUID}, {"SETGID", unix.CAP_SETGID}, {"SETPCAP", unix.CAP_SETPCAP}, {"MKNOD", unix.CAP_MKNOD},
	{"CHOWN", unix.CAP_CHOWN}, {"FOWNER", unix.CAP_FOWNER}, {"DAC_OVERRIDE", unix.CAP_DAC_OVERRIDE}, {"KILL", unix.CAP_KILL},
}

func finding(name string, err error, advice string) Finding {
	if err != nil {
		err = fmt.Errorf("%w; %s", err, advice)
	}
	return Finding{Name: name, Err: err}
}

// Inspect looks for each privilege and kernel feature that jails need. It is quick.
func Inspect() []Finding {
	privileges := finding("root", checkPrivileges(), "run as root, or in a privileged container")
	if privileges.Err != nil {
		return []Finding{privileges} // the rest would fail for that reason alone
	}
	_, cgroups := cgroup.Own()
	return []Finding{
		privileges,
		finding("namespaces", checkNamespaces(), "enable them in the kernel, or raise the limit under /proc/sys/user"),
		finding("seccomp", checkListed("/proc/sys/kernel/seccomp/actions_avail", "user_notif"), "the kernel needs CONFIG_SECCOMP_FILTER"),
		finding("checkpoint and restore", exists("/proc/sys/kernel/ns_last_pid"), "the kernel needs CONFIG_CHECKPOINT_RESTORE"),
		finding("userfaultfd", exists("/dev/userfaultfd"), "the kernel needs CONFIG_USERFAULTFD, and a container needs the device"),
		finding("cgroups", cgroups, "mount cgroup v2, or v1 with "+strings.Join(cgroup.Controllers, ", ")),
	}
}

// Try starts a real jail under limits, and opens its egress. It leaves nothing behind.
func Try(ctx context.Context) (findings []Finding) {
	group, err := cgroup.Own()
	if err == nil {
		group, err = group.Child("forkyard-check-" + rand.Text()[:10])
	}
	if err == nil {
		defer group.Remove() //nolint:errcheck // closing the factory has reported what could go wrong
		err = errors.Join(group.SetCeiling(1<<30), group.SetProcesses(64), group.SetCPUWeight(100), group.Thaw())
	}
	findings = append(findings, finding("limits", err,
		"the memory, pids and cpu controllers must be writable beneath this process's group (systemd: Delegate=yes)"))
	if err != nil {
		return findings
	}
	terminals := finding("terminals", raiseTerminalLimit(), "set kernel.pty.max to 1048576, or a few dozen sandboxes can use them all")
	terminals.Optional = true
	findings = append(findings, terminals)
	egressErr, err := tryJail(ctx, group)
	findings = append(findings, finding("a real jail", err, "a security module or an outer container may forbid it"))
	if err != nil {
		return findings
	}
	last := finding("egress", egressErr, "the kernel needs nf_tables with queue, reject and tproxy")
	last.Optional = true
	return append(findings, last)
}

func checkPrivileges() error {
	if os.Geteuid() != 0 {
		return fmt.Errorf("running as uid %d", os.Geteuid())
	}
	var sets [2]unix.CapUserData
	if err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &sets[0]); err != nil {
		return err
	}
	var missing []string
	for _, c := range neededCapabilities {
		if sets[0].Effective&(1<<c.bit) == 0 {
			missing = append(missing, "CAP_"+c.name)
		}
	}
	if len(missing) > 0 {
		return errors.New("lacking " + strings.Join(missing, ", "))
	}
	if err := checkListed("/proc/self/uid_map", "4294967295"); err != nil {
		return errors.New("running in a user namespace, which has too few ids")
	}
	return nil
}

// kernel returns the release, and its first two numbers as one: 6015 for 6.15.
func kernel() (release string, version int) {
	var name unix.Utsname
	_ = unix.Uname(&name) // fails only for a bad address
	release = unix.ByteSliceToString(name.Release[:])
	var major, minor int
	_, _ = fmt.Sscanf(release, "%d.%d", &major, &minor) // what cannot be read is too old
	return release, major*1000 + minor
}

func checkNamespaces() error {
	var missing []string
	for _, kind := range []string{"user", "pid", "mnt", "net", "ipc", "uts", "time", "cgroup"} {
		limit, _ := os.ReadFile("/proc/sys/user/max_" + kind + "_namespaces") // no file is a limit of zero
		if n, _ := strconv.Atoi(strings.TrimSpace(string(limit))); n == 0 || exists("/proc/self/ns/"+kind) != nil {
			missing = append(missing, kind)
		}
	}
	if len(missing) > 0 {
		return errors.New("no " + strings.Join(missing, ", ") + " namespaces")
	}
	return nil
}

func exists(path string) error {
	_, err := os.Stat(path)
	return err
}

func checkListed(path, word string) error {
	text, err := os.ReadFile(path)
	if err == nil && !strings.Contains(string(text), word) {
		err = fmt.Errorf("%s lacks %s", path, word)
	}
	return err
}

// tryJail starts a jail on an empty disk, and opens its egress.
func tryJail(ctx context.Context, group *cgroup.Group) (egressErr, err error) {
	f, err := NewFactory(ctx, Config{Parent: group})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, f.Close()) }()
	root, err := newTmpfs()
	if err != nil {
		return nil, err
	}
	defer closeAll(root)
	j, err := f.Start(ctx, Options{Root: root})
	if err != nil {
		return nil, err
	}
	defer j.Close()
	return j.Network().SetPolicy(egress.Policy{Allow: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}, Known: new(egress.KnownNames)}), nil
}
