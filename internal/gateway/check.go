package gateway

import (
	"cmp"
	"crypto/rand"
	"maps"
	"regexp"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/forkyard/forkyard/api"
)

// Bounds on what a caller may ask for. They keep records small.
const (
	maxFork      = 32000
	maxBatch     = 1_000_000
	maxLabels    = 32
	maxLabelSize = 1024
	maxKeySize   = 128
	maxSpecSize  = 32 << 10
	maxTTL       = 10 * 365 * 24 * time.Hour
	maxQueue     = time.Hour
)

var (
	idPattern    = regexp.MustCompile(`^[a-z0-9-]{1,64}$`)
	imagePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.:/@-]{0,254}$`)
)

func newKey() string { return rand.Text() }

func invalid(format string, args ...any) error { return api.Errorf(api.Invalid, format, args...) }

// checkID refuses what cannot be an id before it becomes part of an etcd key.
func checkID(kind, id string) error {
	if !idPattern.MatchString(id) {
		return api.Errorf(api.NotFound, "there is no %s %.80q", kind, id)
	}
	return nil
}

func checkTarget(target *api.Target) error {
	if target == nil {
		return invalid("the call names no sandbox")
	}
	return cmp.Or(checkKey(target.Key), checkID("sandbox", target.Sandbox))
}

func checkKey(key string) error {
	if len(key) > maxKeySize {
		return invalid("a key has at most %d bytes", maxKeySize)
	}
	return nil
}

func checkImageName(name string) error {
	if !imagePattern.MatchString(name) {
		return invalid("%.80q cannot be an image's name: use up to 255 letters, digits and _.:/@-", name)
	}
	return nil
}

func checkLabels(labels map[string]string) error {
	if len(labels) > maxLabels {
		return invalid("at most %d labels are allowed", maxLabels)
	}
	for name, value := range labels {
		if name == "" || len(name)+len(value) > maxLabelSize || strings.ContainsRune(name+value, 0) {
			return invalid("label %.80q must have a name, no NUL, and at most %d bytes", name, maxLabelSize)
		}
	}
	return nil
}

func checkDuration(name string, d *durationpb.Duration, most time.Duration) error {
	if d != nil && (!d.IsValid() || d.AsDuration() < 0 || d.AsDuration() > most) {
		return invalid("%s must be between 0 and %v", name, most)
	}
	return nil
}

func checkNetwork(network *api.Network) error {
	if len(network.GetAllow()) > 256 {
		return invalid("at most 256 addresses and names can be allowed")
	}
	_, _, err := network.Parse()
	return err
}

func checkSpec(spec *api.Spec) error {
	if proto.Size(spec) > maxSpecSize {
		return invalid("the environment and settings may take at most %d bytes", maxSpecSize)
	}
	limits := spec.GetLimits()
	for _, l := range []struct {
		name               string
		value, least, most uint64
	}{
		{"memory_mb", limits.GetMemoryMb(), 16, 1 << 20},
		{"disk_mb", limits.GetDiskMb(), 16, 1 << 20},
		{"processes", uint64(limits.GetProcesses()), 4, 1 << 15},
		{"cpus", uint64(limits.GetCpus()), 1, api.MaxCPUs},
		{"cpu_weight", uint64(limits.GetCpuWeight()), 1, 10000},
		{"open_files", uint64(limits.GetOpenFiles()), 16, 1 << 20},
	} {
		if l.value != 0 && (l.value < l.least || l.value > l.most) {
			return invalid("%s must be between %d and %d", l.name, l.least, l.most)
		}
	}
	for name, value := range spec.GetEnv() {
		if name == "" || strings.ContainsAny(name, "=\x00") || strings.ContainsRune(value, 0) {
			return invalid("%.80q cannot be set in an environment", name)
		}
	}
	return checkNetwork(spec.GetNetwork())
}

// inherit returns base with the fields that are set in change replaced.
func inherit(base, change *api.Spec) *api.Spec {
	spec := &api.Spec{Limits: &api.Limits{Cpus: api.DefaultCPUs, MemoryMb: api.DefaultMemoryMB, DiskMb: api.DefaultDiskMB}}
	for _, from := range []*api.Spec{base, change} {
		if from.GetNetwork() != nil {
			spec.Network = nil // an empty Network closes it, so the two are not merged
		}
		if from.GetStartup() != nil {
			spec.Startup = nil // merging would join the lists
		}
		if len(from.GetContainers()) > 0 {
			spec.Containers = nil
		}
		if from.GetRunOptions() != nil {
			spec.RunOptions = nil
		}
		if from.GetSaveEvery() != nil {
			spec.SaveEvery = nil
		}
		if from != nil {
			proto.Merge(spec, from)
		}
	}
	if spec.Restrictions != nil { // merging has replaced the set
		spec.Restrictions.DroppedCapabilities |= base.GetRestrictions().GetDroppedCapabilities()
	}
	maps.DeleteFunc(spec.Services, func(_ string, s *api.Service) bool { return proto.Size(s) == 0 })
	return spec
}

func merged(base, change map[string]string) map[string]string {
	all := make(map[string]string, len(base)+len(change))
	maps.Copy(all, base)
	maps.Copy(all, change)
	return all
}
