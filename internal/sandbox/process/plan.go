package process

import (
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/internal/sandbox/process/state"
	"github.com/forkyard/forkyard/internal/sandbox/process/stubs"
)

// A plan is all that a restore can work out from its Image alone. A host makes it once, and siblings share it, so nothing in it
// is ever changed. It holds no page of memory and no location in the store, and is never stored.
type plan struct {
	state *state.State
	// bare is state without its large parts: the processes' memory, and the searched files. It is nil if one restore has the plan to itself.
	bare        *state.State
	steps       []step
	layouts     map[int32]*layout
	used        pages // the addresses of every process
	descendants map[int32][]stubs.Descendant
	// copies is the latest that a restore has made.
	copies atomic.Pointer[copyPlan]
	// containers has the plan of each. The first is this one, and only that has this field.
	containers []*plan
}

type planKey struct {
	contents [sha256.Size]byte
	size     int
	occasion Occasion
}

// largestShared bounds the state of a plan that is kept, and of all together.
const largestShared = 2 << 20

var plans = otter.Must(&otter.Options[planKey, func() (*plan, error)]{
	MaximumWeight:    16 * largestShared,
	Weigher:          func(key planKey, _ func() (*plan, error)) uint32 { return uint32(16 * key.size) },
	ExpiryCalculator: otter.ExpiryAccessing[planKey, func() (*plan, error)](time.Minute),
})

func planOf(image *Image, occasion Occasion) (*plan, error) {
	if occasion == Waking || len(image.State) > largestShared { // a parked sandbox's Image is its own
		return newPlan(image, occasion)
	}
	sum := sha256.New()
	sum.Write(image.State)
	for _, blob := range image.Memory {
		hash := blob.Hash()
		sum.Write(hash[:])
	}
	key := planKey{[sha256.Size]byte(sum.Sum(nil)), len(image.State), occasion}
	made, _ := plans.SetIfAbsent(key, sync.OnceValues(func() (*plan, error) {
		p, err := newPlan(image, occasion)
		if err != nil {
			return nil, err
		}
		for _, one := range p.containers {
			one.bare = bareCopy(one.state)
		}
		return p, nil
	}))
	return made()
}

func newPlan(image *Image, occasion Occasion) (*plan, error) {
	saved, err := decode(image, ^uint64(0))
	if err != nil {
		return nil, err
	}
	var containers []*plan
	for one := range statesOf(saved) {
		p, err := planContainer(one, occasion)
		if err != nil {
			return nil, err
		}
		containers = append(containers, p)
	}
	saved.Others, containers[0].containers = nil, containers
	return containers[0], nil
}

func planContainer(saved *state.State, occasion Occasion) (_ *plan, err error) {
	shareFindings(saved.Searched)
	p := &plan{state: saved, descendants: findDescendants(saved.Processes)}
	if p.steps, err = planTree(saved.Processes); err != nil {
		return nil, corrupt("%v", err)
	}
	if p.layouts, err = planMemory(saved, occasion); err != nil {
		return nil, err
	}
	for _, process := range saved.Processes {
		var own pages
		for _, area := range process.GetMemory().GetAreas() {
			own = own.add(span{Start: area.Start, End: area.End})
		}
		p.used = append(p.used, own...)
	}
	p.used = p.used.union(nil)
	return p, nil
}

// processes yields those of all containers.
func (p *plan) processes(yield func(*state.Process, *layout) bool) {
	for _, one := range p.containers {
		for _, process := range one.state.Processes {
			if !yield(process, one.layouts[process.Pid]) {
				return
			}
		}
	}
}

func bareCopy(saved *state.State) *state.State {
	defer func(searched []*state.SearchedFile) { saved.Searched = searched }(saved.Searched)
	saved.Searched = nil
	for _, p := range saved.Processes {
		defer func(memory *state.Memory) { p.Memory = memory }(p.Memory)
		p.Memory = nil
	}
	return proto.CloneOf(saved)
}

// stateFor returns a state whose small parts one restore may change. capabilities are those that its programs may hold.
func (p *plan) stateFor(capabilities uint64) (*state.State, error) {
	own := p.state
	if p.bare != nil {
		own = proto.CloneOf(p.bare)
	}
	own.Searched = p.state.Searched
	for i, process := range own.Processes {
		process.Memory = p.state.Processes[i].Memory
		for _, t := range process.Threads {
			if err := checkCredentials(t.Credentials, capabilities); err != nil {
				return nil, err
			}
		}
	}
	return own, nil
}

// A copyPlan says which pages are copied, and which of those processes share. That takes the sizes of files, and a reading of the pages.
type copyPlan struct {
	ends      map[uint32]uint64 // see segmentEnds
	layouts   map[int32]*layout
	templates []*template
	size      uint64 // of the zone for those
	// alikeCopies are the pages that are like another process's, and that templates do not share.
	alikeCopies int
}

func cloneLayouts(layouts map[int32]*layout) map[int32]*layout {
	own := make(map[int32]*layout, len(layouts))
	for pid, l := range layouts {
		own[pid] = new(*l)
		own[pid].areas = slices.Clone(l.areas)
	}
	return own
}
