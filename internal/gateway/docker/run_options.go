package docker

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/level"
)

// runOptions returns nil if the request has none.
func (c createRequest) runOptions(at level.Level) (*api.RunOptions, error) {
	options := &api.RunOptions{Hostname: c.Hostname}
	for _, entry := range c.HostConfig.ExtraHosts {
		name, address, _ := strings.Cut(entry, ":")
		if address == "host-gateway" { // a sandbox cannot reach its host
			return nil, unsupportedOption("HostConfig.ExtraHosts", entry)
		}
		options.ExtraHosts = append(options.ExtraHosts, &api.HostEntry{Name: name, Address: strings.Trim(address, "[]")})
	}
	var ulimitsErr, tmpfsErr error
	options.Ulimits, ulimitsErr = c.HostConfig.ulimits(at)
	options.Tmpfs, tmpfsErr = c.HostConfig.tmpfs()
	if proto.Size(options) == 0 {
		options = nil
	}
	return options, cmp.Or(ulimitsErr, tmpfsErr)
}

// resources are those whose limit every host can set, and set again at a restore, with the highest that it can. Docker's -1 is the highest number.
var resources = map[string]struct {
	number  uint32
	highest uint64
}{
	"cpu": {unix.RLIMIT_CPU, unix.RLIM_INFINITY}, "data": {unix.RLIMIT_DATA, unix.RLIM_INFINITY}, "fsize": {unix.RLIMIT_FSIZE, unix.RLIM_INFINITY},
	"locks": {unix.RLIMIT_LOCKS, unix.RLIM_INFINITY}, "rss": {unix.RLIMIT_RSS, unix.RLIM_INFINITY}, "rttime": {unix.RLIMIT_RTTIME, unix.RLIM_INFINITY},
	"stack": {unix.RLIMIT_STACK, unix.RLIM_INFINITY}, "nproc": {unix.RLIMIT_NPROC, unix.RLIM_INFINITY},
	"memlock": {unix.RLIMIT_MEMLOCK, 8 << 20}, "msgqueue": {unix.RLIMIT_MSGQUEUE, 819200}, "sigpending": {unix.RLIMIT_SIGPENDING, 4096},
	"nice": {unix.RLIMIT_NICE, 0}, "rtprio": {unix.RLIMIT_RTPRIO, 0},
}

func (host hostConfig) ulimits(at level.Level) (limits []*api.RunOptions_Ulimit, _ error) {
	const usualOpenFiles = 65536 // the hard limit of any sandbox
	for _, given := range host.Ulimits {
		limit := &api.RunOptions_Ulimit{Soft: uint64(given.Soft), Hard: uint64(given.Hard)}
		switch resource, known := resources[given.Name]; {
		case given.Name == "nofile" && given.Soft > 0: // the soft limit is among the sandbox's own
			limit.Resource = unix.RLIMIT_NOFILE
			if at >= level.Four && limit.Hard < usualOpenFiles {
				limits = append(limits, limit)
			}
		case given.Name == "core" && given.Soft == 0: // no sandbox dumps core
		case known && limit.Hard <= resource.highest:
			limit.Resource = resource.number
			limits = append(limits, limit)
		default:
			return nil, unsupportedOption("HostConfig.Ulimits", given.Name+"="+strconv.FormatInt(given.Soft, 10))
		}
	}
	return limits, nil
}

// tmpfs begins with Docker's defaults. Each has at least the size that it asks for, as /dev/shm does.
func (host hostConfig) tmpfs() (all []*api.RunOptions_Tmpfs, _ error) {
	for _, name := range slices.Sorted(maps.Keys(host.Tmpfs)) {
		dir := &api.RunOptions_Tmpfs{Path: path.Clean(name), Mode: 0o1777, NoExec: true, NoSuid: true}
		for option := range strings.SplitSeq(host.Tmpfs[name], ",") {
			key, value, _ := strings.Cut(option, "=")
			var err error
			number := func(base int) uint32 {
				var n uint64
				n, err = strconv.ParseUint(value, base, 31)
				return uint32(n)
			}
			switch key {
			case "exec", "noexec":
				dir.NoExec = key == "noexec"
			case "suid", "nosuid":
				dir.NoSuid = key == "nosuid"
			case "rw", "ro":
				dir.ReadOnly = key == "ro"
			case "mode":
				dir.Mode = number(8)
			case "uid":
				dir.Uid = number(10)
			case "gid":
				dir.Gid = number(10)
			case "", "dev", "nodev", "size", "nr_inodes", "relatime", "noatime": // no program can make a device
			default:
				err = strconv.ErrSyntax
			}
			if err != nil {
				return nil, unsupportedOption("HostConfig.Tmpfs", name+":"+option)
			}
		}
		all = append(all, dir)
	}
	return all, nil
}
