package docker

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/docker/go-units"

	"github.com/forkyard/forkyard/api"
)

type hostConfig struct {
	NetworkMode string
	// A sandbox always has an init.
	AutoRemove, Init bool
	Memory           int64
	PidsLimit        int32
	ConsoleSize      [2]uint32
	shownOptions
	// These ask for nothing: a sandbox has no swap, and the CLI writes the file itself.
	MemorySwappiness *int
	ContainerIDFile  string
}

// shownOptions are those that an inspection repeats as they were given.
type shownOptions struct {
	NanoCpus, CpuPeriod, CpuQuota, CpuShares int64             `json:",omitzero"` //nolint:revive // Docker's spelling
	CpusetCpus                               string            `json:",omitzero"`
	MemorySwap, MemoryReservation, ShmSize   int64             `json:",omitzero"`
	CapAdd, CapDrop, SecurityOpt             words             `json:",omitempty"`
	StorageOpt                               map[string]string `json:",omitempty"`
	Ulimits                                  []ulimit          `json:",omitempty"`
	ExtraHosts                               []string          `json:",omitempty"`
	Tmpfs                                    map[string]string `json:",omitempty"`
	PortBindings                             portBindings      `json:",omitempty"`
}

type ulimit struct {
	Name       string
	Soft, Hard int64
}

func mebibytes(bytes int64) uint64 { return (uint64(max(bytes, 0)) + 1<<20 - 1) >> 20 }

// limits returns the container's. Docker's images have no limits, so a committed one passes on none below the defaults.
func (host hostConfig) limits(image *api.Limits) (*api.Limits, error) {
	// With more, Docker would let it swap, if its machine had swap.
	if host.MemorySwap > 0 && (host.Memory <= 0 || host.MemorySwap < host.Memory) {
		return nil, api.Errorf(api.Invalid, "HostConfig.MemorySwap needs a HostConfig.Memory that is no larger")
	}
	cpus, cpusErr := host.cpus()
	disk, diskErr := host.diskMB(max(image.GetDiskMb(), api.DefaultDiskMB))
	return &api.Limits{
		MemoryMb:  cmp.Or(mebibytes(host.Memory), max(image.GetMemoryMb(), api.DefaultMemoryMB)),
		Processes: cmp.Or(uint32(max(host.PidsLimit, 0)), max(image.GetProcesses(), api.DefaultProcesses)),
		Cpus:      cmp.Or(cpus, max(image.GetCpus(), api.DefaultCPUs)),
		CpuWeight: host.cpuWeight(image.GetCpuWeight()),
		DiskMb:    disk,
		OpenFiles: cmp.Or(host.openFiles(), defaultOpenFilesOver(image.GetOpenFiles())),
	}, cmp.Or(cpusErr, diskErr)
}

// defaultOpenFilesOver returns zero, which keeps the image's limit, unless that is below the default.
func defaultOpenFilesOver(images uint32) uint32 {
	const usual = 4096
	if images != 0 && images < usual {
		return usual
	}
	return 0
}

// cpus returns how many processors programs are shown, or zero if nothing says.
func (host hostConfig) cpus() (uint32, error) {
	const nano, usualPeriod = 1e9, 100_000
	if host.NanoCpus != 0 && (host.CpuPeriod != 0 || host.CpuQuota > 0) {
		return 0, api.Errorf(api.Invalid, "Conflicting options: NanoCpus cannot be set with CpuPeriod or CpuQuota")
	} else if host.NanoCpus < 0 || host.CpuPeriod < 0 {
		return 0, api.Errorf(api.Invalid, "neither NanoCpus nor CpuPeriod can be negative")
	}
	var counts []int64
	if host.NanoCpus > 0 {
		counts = append(counts, (host.NanoCpus-1)/nano+1)
	}
	if host.CpuQuota > 0 {
		counts = append(counts, (host.CpuQuota-1)/cmp.Or(host.CpuPeriod, usualPeriod)+1)
	}
	if host.CpusetCpus != "" {
		count, ok := countCPUs(host.CpusetCpus)
		if !ok {
			return 0, api.Errorf(api.Invalid, "Invalid value %.80q for cpuset cpus", host.CpusetCpus)
		}
		counts = append(counts, count)
	}
	if len(counts) == 0 {
		return 0, nil
	}
	return uint32(min(slices.Min(counts), api.MaxCPUs+1)), nil
}

// countCPUs takes a list such as 0-3,8.
func countCPUs(list string) (count int64, ok bool) {
	const bits = 13 // Linux has at most 8,192 processors
	var named [1 << bits]bool
	for part := range strings.SplitSeq(list, ",") {
		ends := strings.SplitN(part, "-", 2)
		first, firstErr := strconv.ParseUint(ends[0], 10, bits)
		last, lastErr := strconv.ParseUint(ends[len(ends)-1], 10, bits)
		if firstErr != nil || lastErr != nil || last < first {
			return 0, false
		}
		for cpu := first; cpu <= last; cpu++ {
			if !named[cpu] {
				count++
			}
			named[cpu] = true
		}
	}
	return count, true
}

// cpuWeight turns Docker's default of 1,024 shares into ours. It returns zero if neither the container nor its image has another.
func (host hostConfig) cpuWeight(images uint32) uint32 {
	const usualShares, usualWeight, mostWeight = 1024, 100, 10_000
	switch {
	case host.CpuShares > 0:
		return uint32(min(max(min(host.CpuShares, 1<<32)*usualWeight/usualShares, 1), mostWeight))
	case images != 0:
		return usualWeight
	}
	return 0
}

// diskMB is the size that StorageOpt gives, or else the usual one. /dev/shm is on the disk, so a large one adds to that.
func (host hostConfig) diskMB(usual uint64) (uint64, error) {
	disk := usual
	for name, value := range host.StorageOpt {
		if !strings.EqualFold(name, "size") {
			return 0, unsupportedOption("HostConfig.StorageOpt", name)
		}
		bytes, err := units.RAMInBytes(value)
		if err != nil || bytes <= 0 {
			return 0, api.Errorf(api.Invalid, "the size %.80q in HostConfig.StorageOpt is not like 20G", value)
		}
		disk = mebibytes(bytes)
	}
	if host.ShmSize < 0 {
		return 0, api.Errorf(api.Invalid, "SHM size can not be less than 0")
	}
	// Hosts keep disks of the usual size ready, so that is kept while it leaves most of its room to the files.
	if shm := mebibytes(host.ShmSize); shm > disk/4 {
		disk += shm
	}
	return disk, nil
}

// openFiles returns the soft limit on descriptors, or zero.
func (host hostConfig) openFiles() (files uint32) {
	for _, limit := range host.Ulimits {
		if limit.Name == "nofile" {
			files = uint32(min(max(limit.Soft, 0), 1<<31))
		}
	}
	return files
}
