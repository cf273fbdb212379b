package bench

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"

	"github.com/forkyard/forkyard/internal/bench/floor"
	"github.com/forkyard/forkyard/internal/bench/report"
	"github.com/forkyard/forkyard/internal/bench/work"
)

// savedFloor is the floor of one seed on one kind of machine.
type savedFloor struct {
	Profile string          `json:"profile"`
	Seed    uint64          `json:"seed"`
	Tasks   int             `json:"tasks"`
	Machine string          `json:"machine"`
	P50     report.Number   `json:"floor_p50_ms"`
	P99     report.Number   `json:"floor_p99_ms"`
	Groups  []report.Number `json:"groups_ms"`

	Conditions report.Conditions `json:"conditions"`
}

var batchProfiles = map[string]work.Profile{"smoke": work.Smoke, "weight": work.Weight}

func machineKind() string {
	info, _ := os.ReadFile("/proc/cpuinfo")
	model := runtime.GOARCH
	if found := regexp.MustCompile(`model name\s*: (.*)`).FindSubmatch(info); found != nil {
		model = string(found[1])
	}
	return fmt.Sprintf("%s, %d cores", model, runtime.NumCPU())
}

func floorPath(profile string, seed uint64, tasks int) string {
	user, _ := os.UserCacheDir()
	kind := sha256.Sum256([]byte(machineKind()))
	return filepath.Join(cmp.Or(os.Getenv("FORKYARD_CACHE"), filepath.Join(user, "forkyard")), "floors",
		fmt.Sprintf("%s-%d-%d-%x.json", profile, tasks, seed, kind[:4]))
}

// measureFloor measures a floor and saves it. Zero tasks are the profile's own number.
func measureFloor(ctx context.Context, name string, seed uint64, tasks int, diskFile string) (*savedFloor, error) {
	profile, ok := batchProfiles[name]
	if !ok {
		return nil, fmt.Errorf("only smoke and weight have a floor, not %q", name)
	}
	saved := &savedFloor{Profile: name, Seed: seed, Tasks: cmp.Or(tasks, profile.Tasks), Machine: machineKind()}
	groups, plans := planAll(work.NewJob(profile, seed), saved.Tasks)
	conditions, err := watchConditions(diskFile)
	if err != nil {
		return nil, err
	}
	times, err := floor.Measure(ctx, groups, plans)
	if err != nil {
		return nil, err
	}
	saved.Conditions = conditions()
	for _, took := range times {
		saved.Groups = append(saved.Groups, report.Millis(took))
	}
	saved.P50, saved.P99 = report.Quantile(0.5, saved.Groups), report.Quantile(0.99, saved.Groups)
	data, err := json.Marshal(saved)
	if err != nil {
		return nil, err
	}
	path := floorPath(name, seed, saved.Tasks)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return nil, err
	}
	return saved, os.WriteFile(path, data, 0o644)
}

// attachFloors gives each group its floor, where this machine has saved one.
func attachFloors(r *report.Report) {
	for _, seed := range r.Seeds {
		var saved savedFloor
		if data, err := os.ReadFile(floorPath(r.Profile, seed, r.Tasks)); err != nil || json.Unmarshal(data, &saved) != nil {
			continue
		}
		for i, g := range r.Groups {
			if g.Seed == seed && g.Floor == 0 && g.Number < len(saved.Groups) {
				r.Groups[i].Floor = saved.Groups[g.Number]
			}
		}
	}
}
