package sandbox

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/level"
	"github.com/forkyard/forkyard/internal/sandbox/process"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
)

// A Source is a snapshot or an image, as a graft needs it.
type Source struct {
	snapshot.Root
	Spec *api.Spec
}

// Graft returns the state of the first source with grafts, which are of the others, in the formats of a level.
func Graft(ctx context.Context, at level.Level, r snapshot.Reader, sink pack.Sink, grafts []*api.Graft, all []Source) (*snapshot.Manifest, error) {
	var sources []snapshot.Root
	for _, source := range all[1:] {
		sources = append(sources, source.Root)
	}
	manifest, err := snapshot.Open(ctx, r, all[0].Root)
	if err != nil {
		return nil, classify(err)
	}
	state, err := decodeState(manifest.State)
	if err != nil {
		return nil, err
	}
	g := &grafter{reader: r, sink: sink, files: manifest.Files, shared: manifest.Files.MaxIno()}
	if g.containers, err = containersOf(state, Options{Spec: all[0].Spec}); err != nil {
		return nil, err
	}
	var heard, kept bool
	if err = g.addAll(ctx, grafts, all[1:]); err == nil {
		heard, err = g.tellWatchers(ctx, state, manifest.Files)
	}
	if err == nil {
		kept, err = g.keepRemovedFiles(ctx, manifest, state)
	}
	if err == nil {
		err = noteGraftsLeftImage(ctx, r, state, grafts, sources)
	}
	if len(state.GraftsLeftImage) > 0 {
		state.Version, state.Grafted, state.Unfurnished = max(state.Version, uint32(at)), true, !hasRun(manifest, state)
	}
	if state.Disk != nil {
		state.Disk.graft(g.files.DataBytes() - manifest.Files.DataBytes())
	}
	if err == nil && (state.Version != 0 || heard || kept) {
		manifest.State, err = proto.MarshalOptions{Deterministic: true}.Marshal(state)
	}
	if err == nil {
		err = inheritMarks(ctx, r, manifest, state, sources)
	}
	if errors.Is(err, snapshot.ErrBadGraft) {
		err = api.Errorf(api.Invalid, "%v", err)
	}
	manifest.Files = g.files
	return manifest, classify(err)
}

// A grafter adds one fork's grafts to files.
type grafter struct {
	reader snapshot.Reader
	sink   pack.Sink
	placed []placedGraft
	files  snapshot.Tree
	// rollout is the first source that keeps its numbers. No other graft gets those that it has above shared.
	rollout snapshot.Tree
	shared  uint64
	// containers are those of the state that it adds to.
	containers containers
}

// A placedGraft has its source's files, and its paths on the two disks.
type placedGraft struct {
	*api.Graft
	tree     snapshot.Tree
	at, from string
}

func (p placedGraft) staysInPlace() bool { return p.at == p.from }

// numbersFrom returns the source's files, unless their numbers say nothing of those at the graft's path.
func (p placedGraft) numbersFrom() snapshot.Tree {
	if !p.staysInPlace() {
		return snapshot.Tree{}
	}
	return p.tree
}

func (g *grafter) place(ctx context.Context, graft *api.Graft, source Source) (placedGraft, error) {
	manifest, err := snapshot.Open(ctx, g.reader, source.Root)
	if err != nil {
		return placedGraft{}, err
	}
	state := &State{}
	_ = proto.Unmarshal(manifest.State, state) // inheritMarks refuses one that cannot be read
	theirs, err := containersOf(state, Options{Spec: source.Spec})
	if err != nil {
		return placedGraft{}, err
	}
	if graft.Container != "" && len(g.containers)+len(theirs) == 0 {
		return placedGraft{}, api.Errorf(api.Invalid, "neither side of the graft at %s has containers", graft.Path)
	}
	at, atErr := g.containers.graftedPath(graft.Container, graft.Path)
	from, fromErr := theirs.graftedPath(graft.Container, cmp.Or(graft.SourcePath, graft.Path))
	return placedGraft{graft, manifest.Files, at, from}, cmp.Or(atErr, fromErr)
}

func (g *grafter) addAll(ctx context.Context, grafts []*api.Graft, sources []Source) (err error) {
	placed := make([]placedGraft, len(sources))
	for i, source := range sources {
		if placed[i], err = g.place(ctx, grafts[i], source); err != nil {
			return err
		}
	}
	if i := slices.IndexFunc(placed, placedGraft.staysInPlace); i >= 0 {
		g.rollout, g.files = placed[i].tree, g.files.Reserving(placed[i].tree.MaxIno())
	}
	for i := 0; i < len(placed) && err == nil; i++ {
		err = g.add(ctx, placed[i])
	}
	return err
}

func (g *grafter) add(ctx context.Context, graft placedGraft) error {
	before, from := g.files, graft.tree
	entry, err := snapshot.Find(ctx, g.reader, from, graft.from)
	switch {
	case err != nil:
	case entry == nil && graft.SourcePath != "":
		err = api.Errorf(api.NotFound, "%s has no %s", graft.GetSnapshot()+graft.GetImage(), graft.SourcePath)
	case !graft.staysInPlace():
		g.files, err = snapshot.Graft(ctx, g.reader, g.sink, before, graft.at, entry)
	case from.Hash() == g.rollout.Hash():
		g.files, err = snapshot.Replace(ctx, g.reader, g.sink, before, graft.at, entry, g.shared)
	default:
		g.files, err = snapshot.Replace(ctx, g.reader, g.sink, before, graft.at, entry, before.MaxIno())
	}
	g.placed = append(g.placed, graft)
	return err
}

// tellWatchers gives the processes the inotify events of the change from before, and reports whether there are any.
func (g *grafter) tellWatchers(ctx context.Context, state *State, before snapshot.Tree) (bool, error) {
	told, err := process.TellWatchers(ctx, state.Processes, g.containers.pathOnDisk, g.reader, before, g.files)
	if told != nil {
		state.Processes = told
	}
	return told != nil, err
}

// TryGraft restores grafted on trial (rule 10), and refuses it if that fails where onto, from which it was made, does not.
func (rt *Runtime) TryGraft(ctx context.Context, grafted, onto snapshot.Root, state []byte, limits *api.Limits) error {
	if saved, err := decodeState(state); err != nil || len(saved.Processes) == 0 {
		return err
	}
	try := func(root snapshot.Root) error {
		return rt.restoreOnTrial(ctx, &Capture{Root: root}, &api.Spec{Limits: limits}, forRollback, func() {})
	}
	if err := try(grafted); willNotRestore(err) && errors.Is(try(onto), errRebuilt) {
		return api.Errorf(api.Invalid, "with these grafts the processes cannot be restored (%s); fork a snapshot without them", api.FailureOf(err).Message)
	}
	return ctx.Err()
}
