package warden

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/forkyard/forkyard/internal/sandbox/cgroup"
)

// groupsFile, in a host's directory, names the cgroups that its last warden made.
const groupsFile = "cgroups"

// replaceGroups is makeGroups for a warden whose predecessor may have been killed beneath another parent. On cgroup v1
// the two may differ in the freezer alone, and the old sandboxes would then stay frozen in our memory group for good.
func replaceGroups(own *cgroup.Group, name string, config Config) (*groups, error) {
	file := filepath.Join(config.Dir, groupsFile)
	if old := recordedGroups(file, name); old != nil {
		if err := old.remove(); err != nil {
			return nil, err
		}
	}
	g, err := makeGroups(own, name, config)
	if err == nil {
		_ = os.WriteFile(file, []byte(g.whole.Name()), 0o600) // a host with a full disk must still start
	}
	return g, err
}

// recordedGroups returns nil if they are gone, or if the file has been copied from another host's directory.
func recordedGroups(file, name string) *groups {
	recorded, _ := os.ReadFile(file) // without it there is nothing to find
	whole, err := cgroup.Open(string(recorded))
	if err != nil || !strings.Contains(string(recorded), name) {
		return nil
	}
	services, err := whole.Child("services")
	if err != nil {
		return nil
	}
	return &groups{whole: whole, services: services}
}
