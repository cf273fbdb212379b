package e2b

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/forkyard/forkyard/api"
)

// A Size is what a name in a sandbox's metadata stands for.
type Size struct {
	CPUs     uint32
	MemoryMB uint64
}

// DefaultSizes returns the sizes that a gateway knows unless its operator changes them. slime asks for "md" by default.
func DefaultSizes() map[string]Size {
	return map[string]Size{"sm": {1, 2 << 10}, "md": {2, 4 << 10}, "lg": {4, 8 << 10}, "xl": {8, 16 << 10}}
}

// namesSize reports whether a key of the metadata does. slime uses "size", or "PREFIX/size" beside "PREFIX/image".
func namesSize(key string, metadata map[string]string) bool {
	prefix, isPrefixed := strings.CutSuffix(key, "/size")
	_, besideImage := metadata[prefix+"/image"]
	return key == "size" || isPrefixed && besideImage
}

// limitsFor returns the limits of a new sandbox. What is asked for by number takes the place of its size's.
func (h *Handler) limitsFor(asked Size, metadata map[string]string) (*api.Limits, error) {
	var named Size
	for key, name := range metadata {
		if !namesSize(key, metadata) {
			continue
		}
		size, known := h.options.Sizes[name]
		if !known {
			return nil, invalid("the metadata %.80q names the size %.80q, and this cluster has %s; `forkyard gateway --size` adds one",
				key, name, strings.Join(slices.Sorted(maps.Keys(h.options.Sizes)), ", "))
		}
		if named != (Size{}) && named != size {
			return nil, invalid("the metadata names two sizes")
		}
		named = size
	}
	limits := &api.Limits{Cpus: cmp.Or(asked.CPUs, named.CPUs), MemoryMb: cmp.Or(asked.MemoryMB, named.MemoryMB)}
	return limits, readLimits(metadata, limits)
}

// readLimits takes from a sandbox's metadata the limits that E2B's SDKs have no argument for.
func readLimits(metadata map[string]string, limits *api.Limits) error {
	for key, limit := range map[string]*uint32{
		"forkyard.cpus":       &limits.Cpus,
		"forkyard.cpu_weight": &limits.CpuWeight,
		"forkyard.open_files": &limits.OpenFiles,
		"forkyard.processes":  &limits.Processes,
	} {
		text, given := metadata[key]
		if !given {
			continue
		}
		n, err := strconv.ParseUint(text, 10, 32)
		if err != nil {
			return api.Errorf(api.Invalid, "the metadata %s must be a whole number", key)
		}
		*limit = uint32(n)
	}
	return nil
}
