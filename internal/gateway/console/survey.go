package console

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/forkyard/forkyard/api"
)

const (
	pageSize      = 10000
	maxRuns       = 50
	maxImages     = 100
	surveyTimeout = 5 * time.Minute
	// A survey reads every record, so it rests in proportion to them. The time that it took would count a stall of etcd too.
	restPerRecord = 250 * time.Microsecond
	leastRest     = time.Second
)

// A survey sums up every sandbox and snapshot.
type survey struct {
	At time.Time `json:"at"`
	run
	// Runs are the labels that most sandboxes have.
	Runs []*run `json:"runs"`
	// Images are the newest few.
	Images     []image `json:"images,omitempty"`
	ImageCount int     `json:"imageCount"`
}

type image struct {
	Name    string    `json:"name"`
	Created time.Time `json:"created"`
	Logical uint64    `json:"logical"`
}

type run struct {
	Name      string `json:"name"`
	Value     string `json:"value"`
	Live      int    `json:"live"`
	Paused    int    `json:"paused"`
	Lost      int    `json:"lost"`
	Snapshots int    `json:"snapshots"`
	// Logical is their size if nothing were shared, counting each sandbox as its last snapshot.
	Logical uint64 `json:"logical"`
}

func (r *run) size() int { return r.Live + r.Paused + r.Lost + r.Snapshots }

// surveyor answers at once from its last survey, and takes a new one only while somebody is looking.
type surveyor struct {
	yard Yard

	mu   sync.Mutex
	last *survey // nil until the first is done
	next time.Time
}

func (s *surveyor) latest() *survey {
	s.mu.Lock()
	defer s.mu.Unlock()
	if began := time.Now(); began.After(s.next) {
		s.next = began.Add(surveyTimeout)
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), surveyTimeout)
			defer cancel()
			taken, err := take(ctx, s.yard)
			if err != nil {
				slog.Warn("console: cannot survey the cluster", "error", err)
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			s.last, s.next = cmp.Or(taken, s.last), time.Now().Add(leastRest)
			if s.last != nil {
				s.next = s.next.Add(time.Duration(s.last.size()) * restPerRecord)
			}
		}()
	}
	return s.last
}

func take(ctx context.Context, yard Yard) (*survey, error) {
	all := &survey{At: time.Now()}
	runs := map[[2]string]*run{}
	count := func(labels map[string]string, add func(*run)) {
		add(&all.run)
		for name, value := range labels {
			if value == "" { // that is how an inherited label is taken off
				continue
			}
			key := [2]string{name, value}
			if runs[key] == nil {
				runs[key] = &run{Name: name, Value: value}
			}
			add(runs[key])
		}
	}

	sizes := map[string]uint64{} // by snapshot id or image name
	images, err := yard.ListImages(ctx, &api.ListImagesRequest{})
	if err != nil {
		return nil, err
	}
	for _, found := range images.Images {
		sizes[found.Name] = found.LogicalBytes
		all.Logical += found.LogicalBytes
		all.Images = append(all.Images, image{found.Name, found.Created.AsTime(), found.LogicalBytes})
	}
	all.ImageCount = len(all.Images)
	slices.SortFunc(all.Images, func(a, b image) int { return b.Created.Compare(a.Created) })
	all.Images = slices.Clone(all.Images[:min(len(all.Images), maxImages)])
	for req := (&api.ListRequest{Limit: pageSize}); ; {
		page, err := yard.ListSnapshots(ctx, req)
		if err != nil {
			return nil, err
		}
		for _, snap := range page.Snapshots {
			sizes[snap.Id] = snap.LogicalBytes
			count(snap.Labels, func(r *run) { r.Snapshots, r.Logical = r.Snapshots+1, r.Logical+snap.LogicalBytes })
		}
		if req.Page = page.NextPage; req.Page == "" {
			break
		}
	}
	for req := (&api.ListRequest{Limit: pageSize}); ; {
		page, err := yard.ListSandboxes(ctx, req)
		if err != nil {
			return nil, err
		}
		for _, box := range page.Sandboxes {
			logical := cmp.Or(sizes[box.Saved.GetSnapshot()], sizes[box.Parent], sizes[box.Spec.GetImage()])
			count(box.Labels, func(r *run) {
				switch r.Logical += logical; box.State {
				case api.Sandbox_PAUSED:
					r.Paused++
				case api.Sandbox_LOST:
					r.Lost++
				default:
					r.Live++
				}
			})
		}
		if req.Page = page.NextPage; req.Page == "" {
			break
		}
	}
	all.Runs = slices.SortedFunc(maps.Values(runs), func(a, b *run) int {
		return cmp.Or(cmp.Compare(b.size(), a.size()), cmp.Compare(a.Name, b.Name), cmp.Compare(a.Value, b.Value))
	})
	all.Runs = slices.Clone(all.Runs[:min(len(all.Runs), maxRuns)])
	return all, nil
}
