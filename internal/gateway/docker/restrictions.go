package docker

import (
	"slices"
	"strconv"
	"strings"

	"github.com/forkyard/forkyard/api"
)

// capabilityNames are in the order of their numbers.
var capabilityNames = strings.Fields(`CHOWN DAC_OVERRIDE DAC_READ_SEARCH FOWNER FSETID KILL SETGID SETUID SETPCAP LINUX_IMMUTABLE
	NET_BIND_SERVICE NET_BROADCAST NET_ADMIN NET_RAW IPC_LOCK IPC_OWNER SYS_MODULE SYS_RAWIO SYS_CHROOT SYS_PTRACE SYS_PACCT SYS_ADMIN SYS_BOOT
	SYS_NICE SYS_RESOURCE SYS_TIME SYS_TTY_CONFIG MKNOD LEASE AUDIT_WRITE AUDIT_CONTROL SETFCAP MAC_OVERRIDE MAC_ADMIN SYSLOG WAKE_ALARM
	BLOCK_SUSPEND AUDIT_READ PERFMON BPF CHECKPOINT_RESTORE`)

// capabilitySet returns a bit for each name, which may be spelt in any way that Docker takes.
func capabilitySet(names []string) (set uint64, err error) {
	for _, name := range names {
		short := strings.TrimPrefix(strings.ToUpper(name), "CAP_")
		switch number := slices.Index(capabilityNames, short); {
		case short == "ALL":
			set = 1<<len(capabilityNames) - 1
		case number < 0:
			return 0, api.Errorf(api.Invalid, "unknown capability: %.80q", name)
		default:
			set |= 1 << number
		}
	}
	return set, nil
}

// alreadySo has the security options that every sandbox meets.
var alreadySo = []string{"apparmor=unconfined", "label=disable", "disable", "seccomp=builtin"}

// restrictions returns nil if the container is to have all that a sandbox has. As in Docker, CapAdd outranks CapDrop.
func (host hostConfig) restrictions() (*api.Restrictions, error) {
	dropped, err := capabilitySet(host.CapDrop)
	if err != nil {
		return nil, err
	}
	for _, name := range host.CapAdd {
		added, err := capabilitySet([]string{name})
		if err != nil {
			return nil, err
		} else if added&^api.Capabilities != 0 {
			return nil, unsupportedOption("HostConfig.CapAdd", name)
		}
		dropped &^= added
	}
	r := &api.Restrictions{DroppedCapabilities: dropped & api.Capabilities}
	for _, option := range host.SecurityOpt {
		option = strings.Replace(option, ":", "=", 1) // the older spelling
		name, value, hasValue := strings.Cut(option, "=")
		switch {
		case name == "no-new-privileges" && !hasValue:
			r.NoNewPrivileges = true
		case name == "no-new-privileges":
			if r.NoNewPrivileges, err = strconv.ParseBool(value); err != nil {
				return nil, api.Errorf(api.Invalid, "invalid --security-opt: %.80q", option)
			}
		case !slices.Contains(alreadySo, option):
			return nil, unsupportedOption("HostConfig.SecurityOpt", name)
		}
	}
	if r.DroppedCapabilities == 0 && !r.NoNewPrivileges {
		return nil, nil
	}
	return r, nil
}
