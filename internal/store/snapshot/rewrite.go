package snapshot

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"slices"
	"sync"

	"github.com/forkyard/forkyard/internal/quota"
	"github.com/forkyard/forkyard/internal/store/blob"
	"github.com/forkyard/forkyard/internal/store/chunk"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/pagecache"
)

const (
	// maxLead bounds what a cold reader fetches with a node, in the hope of needing the nodes below it.
	maxLead = 256 << 10
	// BatchBytes is how much data one Rewrite holds in memory.
	BatchBytes = 4 << 20
	// A hurried Rewrite of up to BatchBytes makes this many packs of data at most, none much under leastHurried.
	hurriedPacks = 4
	leastHurried = 512 << 10
	// spareLevels is how much deeper than in the new root a chunk is looked for in known roots.
	spareLevels = 2
)

// ErrNotAdmitted means that a Rewrite has written nothing, and may be repeated.
var ErrNotAdmitted = errors.New("there is no room for the upload yet")

// recordSink is what a *pack.Uploader offers beyond Sink.
type recordSink interface {
	AddRecord(ctx context.Context, record []byte) (pack.Location, error)
	Cut(ctx context.Context) error
}

// stagedReader is a Reader that has some leaves as the records that the store is to have. See pack.Staging.
type stagedReader interface {
	AppendStaged(b []byte, at pack.Location) (_ []byte, found bool)
}

// Rewriter copies snapshots out of some packs and into a Sink, keeping every hash. Saving a capture moves it out of
// scratch packs; compaction moves snapshots out of scattered or mostly dead ones. Equal chunks, in one root or in
// many, are stored once. It is safe for concurrent use.
//
// It writes a root's data first, in the order of its files and addresses, and then its nodes in one run, each just
// after its descendants; Location.Lead lets a cold reader fetch those in one request.
//
// Lock order: writing, then mu.
type Rewriter struct {
	// Reuse, if set before the first Rewrite, offers stored copies of leaves, which are then neither read nor
	// written. Any result may reach their packs, so the caller must be able to vouch for those.
	Reuse func(chunk.Hash) (pack.Location, bool)
	// Hurry has a small root put in a few packs at once, the first while the rest is compressed. A store takes one
	// object's bytes in turn.
	Hurry bool
	// MostUploads, if set, bounds how many earlier uploads a result reaches. See merge.go.
	MostUploads int
	// Avoid, if set, names packs of the sink that no later result should reach. What was copied there is copied again.
	Avoid func(pack.ID) bool
	// Admit, if set, is told about how much a Rewrite will write, before it holds any of that. If it says no, that fails with ErrNotAdmitted.
	Admit func(bytes int64) bool

	reader Reader
	sink   pack.Sink
	move   func(pack.ID) bool

	writing chan struct{} // held for a run of writes that should lie together; a waiter can give up

	mu     sync.RWMutex
	copies map[chunk.Hash]*link // the latest copy made of each chunk
	own    map[pack.ID]bool     // the sink's packs, and those from Reuse
}

// NewRewriter returns a Rewriter that moves chunks out of the packs for which move is true: pack.ID.IsScratch, to save.
func NewRewriter(r Reader, sink pack.Sink, move func(pack.ID) bool) *Rewriter {
	return &Rewriter{
		reader: r, sink: sink, move: move, writing: make(chan struct{}, 1),
		copies: map[chunk.Hash]*link{}, own: map[pack.ID]bool{},
	}
}

// Rewrite returns root with the same digest, in no pack that is to be moved; it can be read once the sink is flushed.
// Where known roots have a chunk already it uses their copy, so given one of equal digest it stores nothing.
// The result reaches only the sink's packs, root's and those of known, so a commit must find those roots unchanged.
func (w *Rewriter) Rewrite(ctx context.Context, root Root, known ...Root) (Root, error) {
	if root.IsZero() {
		return root, nil
	}
	if merged := uploadsToMerge(w.MostUploads, root, known); len(merged) > 0 {
		result, err := w.rewrite(ctx, root, known, func(id pack.ID) bool { return w.move(id) || merged[id.Upload] })
		if err == nil || ctx.Err() != nil || errors.Is(err, ErrNotAdmitted) {
			return result, err
		}
		// An old pack that cannot be read must not keep new state from being saved.
		slog.Warn("a save does not merge its earlier uploads", "error", err)
	}
	return w.rewrite(ctx, root, known, w.move)
}

func (w *Rewriter) rewrite(ctx context.Context, root Root, known []Root, move func(pack.ID) bool) (Root, error) {
	j := &rewrite{
		Rewriter: w, move: move, allowed: map[pack.ID]bool{}, found: map[chunk.Hash]*link{},
		nodes: map[pack.Ref]*node{}, listed: map[chunk.Hash]bool{}, held: heldPool.Open(),
	}
	defer j.held.Close()
	var others []link
	for _, r := range append([]Root{root}, known...) {
		for _, id := range r.Packs {
			j.allowed[id] = !move(id)
		}
	}
	for _, r := range known {
		if !r.IsZero() {
			others = append(others, r.link())
		}
	}
	if err := j.explore(ctx, []link{root.link()}, others); err != nil {
		return Root{}, err
	}
	j.listLeaves(new(root.link()))
	if w.Admit != nil && !w.Admit(totalBytes(j.leaves)+j.nodeBytes()) {
		return Root{}, ErrNotAdmitted
	}
	if err := j.copyLeaves(ctx); err != nil {
		return Root{}, err
	}
	if err := w.lock(ctx); err != nil {
		return Root{}, err
	}
	defer w.unlock()
	l, err := j.copyTree(ctx, new(root.link()))
	return rootOf(l), err
}

func (w *Rewriter) lock(ctx context.Context) error {
	select {
	case w.writing <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (w *Rewriter) unlock() { <-w.writing }

// encode does the part of storing a chunk that can run in parallel. It appends the result to b.
func (w *Rewriter) encode(b, data []byte) []byte {
	if _, ok := w.sink.(recordSink); ok {
		return chunk.AppendRecord(b, data)
	}
	return append(b, data...)
}

// encodeLeaves appends what encode makes of each leaf to b, and sets its place in encoded.
func (w *Rewriter) encodeLeaves(ctx context.Context, b []byte, leaves []link, encoded [][]byte) error {
	staged, hasStaged := w.reader.(stagedReader)
	_, takesRecords := w.sink.(recordSink)
	var refs []pack.Ref
	var places []int
	for i, l := range leaves {
		start, found := len(b), false
		if hasStaged && takesRecords {
			b, found = staged.AppendStaged(b, l.Location)
		}
		if encoded[i] = b[start:]; !found {
			refs, places = append(refs, l.Ref), append(places, i)
		}
	}
	if refs == nil {
		return nil
	}
	return each(ctx, w.reader, refs, func(k int, data []byte) bool {
		start := len(b)
		b = w.encode(b, data)
		encoded[places[k]] = b[start:]
		return false
	})
}

// put stores a result of encode.
func (w *Rewriter) put(ctx context.Context, hash chunk.Hash, encoded []byte) (pack.Location, error) {
	if s, ok := w.sink.(recordSink); ok {
		return s.AddRecord(ctx, encoded)
	}
	return w.sink.Add(ctx, hash, encoded)
}

// rewrite is the state of one call of Rewrite.
type rewrite struct {
	*Rewriter
	move    func(pack.ID) bool   // the Rewriter's, and the packs that this call merges
	allowed map[pack.ID]bool     // beside the sink's packs, those that the result may reach
	found   map[chunk.Hash]*link // copies that the result may use
	nodes   map[pack.Ref]*node   // those that may have to move
	held    *quota.Account
	listed  map[chunk.Hash]bool
	leaves  []link          // to be copied, in order
	run     []pack.Location // what copyTree has written
}

// settled returns what l becomes, but for its size, or nil if that takes more writing. An answer, once given, stands.
func (j *rewrite) settled(l *link) *link {
	if !l.reaches(j.move) {
		return l
	}
	if c := j.found[l.Hash]; c != nil {
		return c
	}
	// Another root's copy may lean on packs that only its own commit can vouch for.
	j.mu.RLock()
	c := j.copies[l.Hash]
	usable := c != nil && !c.reaches(func(id pack.ID) bool { return !j.own[id] && !j.allowed[id] })
	j.mu.RUnlock()
	usable = usable && (j.Avoid == nil || !c.reaches(j.Avoid))
	if usable {
		j.found[l.Hash] = c
	} else if j.Reuse != nil && !l.Hash.IsNode() {
		if at, ok := j.Reuse(l.Hash); ok {
			j.remember(link{Ref: pack.Ref{Hash: l.Hash, Location: at}, bytes: l.bytes})
		}
	}
	return j.found[l.Hash]
}

// remember notes a copy that every later Rewrite may use.
func (j *rewrite) remember(l link) {
	j.found[l.Hash] = &l
	j.mu.Lock()
	defer j.mu.Unlock()
	j.copies[l.Hash], j.own[l.Pack] = &l, true
}

// explore reads the nodes that have to move, a level at a time. In step with that it reads those of the known roots'
// nodes that the new root lacks, for only below them can be the saved copies of what it has in other packs.
func (j *rewrite) explore(ctx context.Context, ours, theirs []link) error {
	seen := map[chunk.Hash]bool{}   // nodes in the new root, or already read in a known one
	opened := map[chunk.Hash]bool{} // the latter alone
	var shared map[pack.Ref]bool    // the unsaved nodes in overlapping blobs
	j.offer(theirs)
	for depth, spare := 0, spareLevels; len(ours) > 0 || len(theirs) > 0 && spare > 0; depth++ {
		if depth > maxDepth {
			return errTooDeep
		}
		if len(ours) == 0 {
			spare--
		}
		var read []link
		for _, l := range ours {
			if !l.Hash.IsNode() {
				continue
			}
			if !shared[l.Ref] {
				seen[l.Hash] = true
			}
			if _, queued := j.nodes[l.Ref]; !queued && j.settled(&l) == nil {
				read, j.nodes[l.Ref] = append(read, l), nil
			}
		}
		needed := len(read)
		if depth == 0 && needed == 0 {
			return nil
		}
		for _, l := range theirs {
			// A node that is being merged cannot be used whole, but most of what lies below it can.
			if l.Hash.IsNode() && (!seen[l.Hash] || l.reaches(j.move) && !opened[l.Hash]) {
				read, seen[l.Hash], opened[l.Hash] = append(read, l), true, true
			}
		}
		nodes, err := loadAll(ctx, j.reader, j.held, read, needed)
		if err != nil {
			return err
		}
		ours, theirs = nil, nil
		for i, n := range nodes[:needed] {
			j.nodes[read[i].Ref], ours = n, appendLevel(ours, n)
			if n.manifest != nil {
				shared = j.overlapping(n.manifest)
			} else if shared[read[i].Ref] && n.kind != kindExtents {
				for _, child := range n.links {
					shared[child.Ref] = child.reaches(j.move)
				}
			}
		}
		for _, n := range nodes[needed:] {
			if n != nil {
				j.offer(n.links)
				theirs = appendLevel(theirs, n)
			}
		}
	}
	return nil
}

// appendLevel appends a node's links. Those of extents are many, and all leaves, so one stands for the rest.
func appendLevel(level []link, n *node) []link {
	if n.kind == kindExtents {
		return append(level, n.links[:min(1, len(n.links))]...)
	}
	return append(level, n.links...)
}

// offer lets the result use the copies that a known root has.
func (j *rewrite) offer(links []link) {
	foreign := func(id pack.ID) bool { return !j.allowed[id] }
	for i := range links {
		if l := &links[i]; j.found[l.Hash] == nil && !l.reaches(foreign) {
			j.found[l.Hash] = l
		}
	}
}

// overlapping returns the unsaved memory blobs of a manifest that are as long as another such. A process that has been parked has
// two, one made from the other. Where the older is saved already, only below its saved copy are the chunks that the
// newer shares with it.
func (j *rewrite) overlapping(m *manifestBody) map[pack.Ref]bool {
	refs, bySize := map[pack.Ref]bool{}, map[int64]pack.Ref{}
	for _, b := range m.memory {
		if !b.root.reaches(j.move) {
			continue
		}
		if other, found := bySize[b.size]; found && other != b.root.Ref {
			refs[other], refs[b.root.Ref] = true, true
		}
		bySize[b.size] = b.root.Ref
	}
	return refs
}

// loadAll reads nodes, of which only the first needed must be had: the rest would merely save space.
func loadAll(ctx context.Context, r Reader, held *quota.Account, links []link, needed int) ([]*node, error) {
	preload(ctx, r, refsOf(links))
	nodes := make([]*node, len(links))
	return nodes, inParallel(ctx, len(links), runtime.GOMAXPROCS(0), 4, func(i int) error {
		reading := ctx
		if i >= needed {
			reading = blob.Optional(ctx)
		}
		n, err := load(reading, r, links[i])
		if err == nil {
			nodes[i], err = hold(ctx, held, n)
		} else if i >= needed {
			return nil
		}
		return err
	})
}

// listLeaves finds the data to copy. It leaves out a small state, which is better off among the nodes.
func (j *rewrite) listLeaves(l *link) {
	if j.settled(l) != nil || j.listed[l.Hash] {
		return
	}
	if j.listed[l.Hash] = true; !l.Hash.IsNode() {
		j.leaves = append(j.leaves, *l)
		return
	}
	n := j.nodes[l.Ref]
	for i := range n.links {
		if child := &n.links[i]; n.manifest == nil || child.Ref != n.manifest.state.root.Ref || child.bytes > maxLead {
			j.listLeaves(child)
		}
	}
}

// nodeBytes is about the size of the nodes that may have to move.
func (j *rewrite) nodeBytes() (bytes int64) {
	const linkBytes = 64
	for _, n := range j.nodes {
		bytes += int64(len(n.content) + linkBytes*len(n.links))
	}
	return bytes
}

func (j *rewrite) copyLeaves(ctx context.Context) error {
	limit := int64(BatchBytes)
	sink, cuts := j.sink.(recordSink)
	total := totalBytes(j.leaves)
	if cuts = cuts && j.Hurry && 2*leastHurried <= total && total <= BatchBytes; cuts {
		limit = total/min(total/leastHurried, hurriedPacks) + 1
	}
	for len(j.leaves) > 0 {
		var batch []link
		for size := int64(0); size < limit && len(j.leaves) > 0; j.leaves = j.leaves[1:] {
			if j.settled(&j.leaves[0]) == nil {
				batch, size = append(batch, j.leaves[0]), size+j.leaves[0].bytes
			}
		}
		if err := j.copyBatch(ctx, batch); err != nil {
			return err
		}
		if cuts {
			if err := sink.Cut(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

func (j *rewrite) copyBatch(ctx context.Context, batch []link) error {
	preload(ctx, j.reader, refsOf(batch))
	encoded := make([][]byte, len(batch))
	// Enough parts to keep several cores busy, and few enough to read each at once.
	size := max(4, len(batch)/16)
	parts := slices.Collect(slices.Chunk(batch, size))
	// A record is at most a byte longer than its chunk.
	room, giveBack := pagecache.Borrow(int(totalBytes(batch)) + len(batch))
	defer giveBack()
	buffers := make([][]byte, len(parts))
	for i, part := range parts {
		n := int(totalBytes(part)) + len(part)
		buffers[i], room = room[:0:n], room[n:]
	}
	err := inParallel(ctx, len(parts), runtime.GOMAXPROCS(0), 1, func(i int) error {
		return j.encodeLeaves(ctx, buffers[i], parts[i], encoded[i*size:])
	})
	if err != nil {
		return err
	}
	if err := j.lock(ctx); err != nil {
		return err
	}
	defer j.unlock()
	for i, l := range batch {
		if j.settled(&l) == nil { // else another call got there meanwhile
			if l.Location, err = j.put(ctx, l.Hash, encoded[i]); err != nil {
				return err
			}
			j.remember(l)
		}
	}
	return nil
}

// copyTree writes what is still to be moved at and below l. The caller holds writing.
func (j *rewrite) copyTree(ctx context.Context, l *link) (link, error) {
	if c := j.settled(l); c != nil {
		return link{Ref: c.Ref, bytes: l.bytes, packs: c.packs}, nil
	}
	first := len(j.run)
	c, data, err := j.rebuild(ctx, *l)
	if err != nil {
		return link{}, err
	}
	loc, err := j.put(ctx, l.Hash, j.encode(nil, data))
	if err != nil {
		return link{}, err
	}
	if !l.Hash.IsNode() {
		c.Location = loc
	} else {
		below := j.run[first:]
		if i := slices.IndexFunc(below, func(b pack.Location) bool {
			return b.Pack == loc.Pack && b.Offset < loc.Offset && loc.Offset-b.Offset <= maxLead
		}); i >= 0 {
			loc.Lead = loc.Offset - below[i].Offset
		}
		c = c.at(loc)
	}
	j.run = append(j.run, loc)
	j.remember(c)
	return c, nil
}

// rebuild returns the bytes of l's copy, having copied its children.
func (j *rewrite) rebuild(ctx context.Context, l link) (link, []byte, error) {
	if !l.Hash.IsNode() {
		data, err := j.reader.Get(ctx, l.Ref)
		return l, data, err
	}
	n := j.nodes[l.Ref]
	links := make([]link, len(n.links))
	for i := range n.links {
		var err error
		if links[i], err = j.copyTree(ctx, &n.links[i]); err != nil {
			return link{}, nil, err
		}
	}
	c, data := joinNode(n.content, links, n.hints, l.bytes)
	// Nothing is acknowledged that could not be read back.
	if _, annex, _ := chunk.SplitNode(data); c.Hash != l.Hash || !readsBack(annex, links) {
		return link{}, nil, corrupt("node %s does not survive being moved", l.Hash)
	}
	return c, data, nil
}

func readsBack(annex []byte, links []link) bool {
	back := slices.Clone(links)
	d := &decoder{rest: annex}
	d.locations(back)
	decodeHints(d)
	return d.finish() == nil && slices.EqualFunc(links, back, func(a, b link) bool {
		return a.Ref == b.Ref && slices.Equal(a.packs, b.packs)
	})
}
