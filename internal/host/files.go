package host

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"connectrpc.com/connect"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/internal/image"
	"github.com/forkyard/forkyard/internal/ledger"
	"github.com/forkyard/forkyard/internal/quota"
	"github.com/forkyard/forkyard/internal/sandbox/lazyfs"
	"github.com/forkyard/forkyard/internal/store/cache"
	"github.com/forkyard/forkyard/internal/store/pack"
	"github.com/forkyard/forkyard/internal/store/snapshot"
	"github.com/forkyard/forkyard/internal/wire"
)

func scratchDir(config Config) string { return filepath.Join(config.Dir, "scratch") }

// ServeFiles is the life of the lazyfs process.
func ServeFiles(ctx context.Context, config Config, control io.ReadWriteCloser, devices []*os.File) error {
	chunks, err := openCache(ctx, config, nil)
	if err != nil {
		return err
	}
	return lazyfs.Serve(ctx, devices, control, chunks)
}

// cacheShare is the part of its heap that a process gives to chunks and nodes.
const cacheShare = 40

// openCache returns this process's view of the host's cache, with the other hosts as its peers. Only the daemon has scratch.
func openCache(ctx context.Context, config Config, scratch *pack.Scratch) (*cache.Cache, error) {
	chunks, err := cache.New(cache.Config{
		Dir: filepath.Join(config.Dir, "cache"), ScratchDir: scratchDir(config), Store: config.Store, MaxBytes: config.CacheBytes,
		MemoryBytes: min(max(debug.SetMemoryLimit(-1)/cacheShare, 32<<20), 256<<20), Scratch: scratch,
		MaxStoreReads: max(32, min(3*runtime.NumCPU(), 96)), // a resume keeps a large host busy only with that many
	})
	if err != nil {
		return nil, err
	}
	go followPeers(ctx, config, chunks)
	go limitGarbage(ctx)
	return chunks, nil
}

func followPeers(ctx context.Context, config Config, chunks *cache.Cache) {
	dialer, peers := wire.NewPeerDialer(config.Keys), config.Ledger.NewPeers().NewOwnHosts()
	for delay := time.Duration(0); sleep(ctx, delay); delay = min(max(2*delay, ledger.RenewInterval), 8*time.Second) {
		hosts, err := peers.List(ctx)
		if err != nil {
			continue // the old list will do
		}
		var urls []string
		for _, s := range hosts {
			urls = append(urls, dialer.URL(s.Address))
		}
		chunks.SetPeers(urls, dialer.HTTP)
	}
}

// Evict implements Host.
func (h *Host) Evict(ctx context.Context, req *api.Eviction) (*api.Empty, error) {
	only, onlyErr := packIDs(req.Only)
	keep, keepErr := packIDs(req.Keep)
	if err := errors.Join(onlyErr, keepErr); err != nil {
		return nil, err
	}
	h.runtime.DropUnusedShared()
	// Evicting also drops every idle mount, which a host that has none of the packs is spared.
	if len(only) > 0 && !slices.ContainsFunc(only, h.chunks.Mirrored) {
		return &api.Empty{}, nil
	}
	which := cache.Eviction{Only: only, Keep: keep}
	return &api.Empty{}, errors.Join(h.chunks.Evict(which), h.files.Evict(ctx, which))
}

func packIDs(raw [][]byte) (ids []pack.ID, err error) {
	ids = make([]pack.ID, len(raw))
	for i := 0; i < len(raw) && err == nil; i++ {
		ids[i], err = pack.FromBytes(raw[i])
	}
	return ids, err
}

// imports is the part of the daemon's heap for the files of images that are being imported.
var imports = &quota.Pool{
	What: "memory for one import on this host", Patience: 10 * time.Minute,
	Size: debug.SetMemoryLimit(-1) / 4, Most: debug.SetMemoryLimit(-1) / 4 * 3,
}

// ImportImage implements Host.
func (h *Host) ImportImage(ctx context.Context, in *connect.ClientStream[api.ImportImageRequest]) (*api.Image, error) {
	if !in.Receive() {
		return nil, errors.Join(in.Err(), api.Errorf(api.Invalid, "the image has no name"))
	}
	if err := h.storageRefusal(); err != nil {
		return nil, err
	}
	name, spec, ifAbsent, pulled := in.Msg().Name, in.Msg().Spec, in.Msg().IfAbsent, in.Msg().Manifest
	once := ledger.Once(ledger.PutImage, name, in.Msg().Key)
	defer h.governor.Remeasure(ctx) // the create that follows must not be refused for scratch that has gone
	writer := h.scratch.NewWriter()
	defer writer.Close()
	chains := &layerChains{host: h}
	var trusted image.Chains
	if in.Msg().Stacked {
		trusted = chains
	}
	memory := imports.Open()
	defer memory.Close()
	root, err := image.ImportChained(ctx, &archive{in: in, left: in.Msg().Tar}, writer, trusted, memory)
	memory.Close() // the upload has a pool of its own
	if err != nil {
		return nil, errors.Join(in.Err(), err)
	}
	manifest, err := snapshot.Open(ctx, h.chunks, root)
	if err != nil {
		return nil, err
	}
	if err := writer.Flush(); err != nil { // scratch does not count packs that are open
		return nil, err
	}
	up, err := h.newImportUpload(ctx) // only now is its size known
	if err != nil {
		return nil, err
	}
	defer up.Close()
	saved, err := up.Add(ctx, root)
	if err == nil {
		err = chains.upload(ctx, up)
	}
	if err == nil {
		err = up.Flush(ctx)
	}
	for err == nil {
		var record *ledger.Image
		if record, err = h.ledger.ImageToReplace(ctx, name); err != nil {
			break
		}
		if ifAbsent && record.Rev != 0 {
			return record.API(), nil
		}
		record.Spec, record.Root, record.Needs, record.LogicalBytes = spec, saved.Root, "", uint64(manifest.DataBytes())
		record.Manifest = pulled
		answer := &api.Answer{Image: record.API()}
		if err = h.commit(ledger.Commit{Once: once, Answer: answer, Upload: up.ID(), Holders: chains.holders(), Put: []ledger.Record{record}}); err == nil {
			chains.publish(up)
			return answer.Image, nil
		} else if errors.Is(err, ledger.ErrConflict) {
			err = chains.checkBase(ctx)
		}
	}
	if errors.Is(err, ledger.ErrRepeated) {
		if first, _ := h.ledger.Keys.AnswerOf(ctx, once); first != nil { // or else the call is undecided
			return first.Image, first.Failure.Err()
		}
	}
	return nil, err
}

// archive reads the tar in a stream of requests.
type archive struct {
	in   *connect.ClientStream[api.ImportImageRequest]
	left []byte
}

func (a *archive) Read(p []byte) (int, error) {
	for len(a.left) == 0 {
		if !a.in.Receive() {
			if err := a.in.Err(); err != nil {
				return 0, err
			}
			return 0, io.EOF
		}
		a.left = a.in.Msg().Tar
	}
	n := copy(p, a.left)
	a.left = a.left[n:]
	return n, nil
}
