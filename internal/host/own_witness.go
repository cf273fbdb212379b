package host

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/forkyard/forkyard/internal/ledger"
)

// A store that is restored together with etcd has lost its witnesses too. So each host keeps the name of its last on its
// own disk. An older name, or none, only shows less.
type ownWitness struct {
	latest atomic.Pointer[string]
	// disputed says that the one that was kept is ahead of etcd, and that the operator must say why.
	disputed atomic.Bool

	mu      sync.Mutex
	written *string
}

func (h *Host) witnessFile() string { return filepath.Join(h.config.Dir, "witness") }

// keepWitnesses writes them down apart from any save, which must not wait for this host's disk.
func (h *Host) keepWitnesses() {
	for sleep(h.life, time.Second) {
		h.keepWitness()
	}
}

func (h *Host) keepWitness() {
	own := &h.witnesses.own
	own.mu.Lock()
	defer own.mu.Unlock()
	if name := own.latest.Load(); name != own.written {
		own.written = name
		if err := os.WriteFile(h.witnessFile(), []byte(h.ledger.ClusterID()+" "+*name), 0o600); err != nil {
			slog.Warn("a restore of etcd together with the store might go unnoticed", "error", err)
		}
	}
}

// keptWitness returns the name that an earlier incarnation has written for this cluster, or "", and how long ago that was.
func (h *Host) keptWitness() (string, time.Duration) {
	text, _ := os.ReadFile(h.witnessFile()) // a new host has none
	cluster, name, _ := strings.Cut(string(text), " ")
	if info, err := os.Stat(h.witnessFile()); err == nil && cluster == h.ledger.ClusterID() {
		return name, time.Since(info.ModTime()).Abs()
	}
	return "", 0
}

const foreignWitnessProblem = "its directory shows saves that etcd lacks. If etcd and the store were restored, run `forkyard fsck --restored`; " +
	"if the host has served a copy of the cluster, delete the file `witness` in its directory"

// judgeKeptWitness deals with one that etcd has not reached. Either the cluster was restored, or the host has served a copy of it, as in a drill.
// Declaring a restore ends every running sandbox, so if there is any, or the second is likely, only this host stops.
func (h *Host) judgeKeptWitness(ctx context.Context) error {
	own := &h.witnesses.own
	name, age := h.keptWitness()
	mark, err := h.ledger.Guard.GetStoreMark(ctx)
	names := []string{name}
	switch {
	case err != nil:
		return err
	case !mark.Behind(names) || mark.Behind(nil):
		own.disputed.Store(false)
		return h.ledger.Guard.NoticeRestore(ctx, names)
	case own.disputed.Load():
		return h.takesNoWork(foreignWitnessProblem)
	}
	oldest, hosts, err := h.ledger.Renewing(ctx)
	var running []string
	for i := 0; i < len(hosts) && len(running) == 0 && err == nil; i++ {
		running, err = h.ledger.OwnedBy(ctx, hosts[i])
	}
	switch kept, _ := ledger.Witnesses(names); {
	case err != nil:
		return err
	case oldest > age: // no member outlives a restore
		slog.Info("the host has last served a copy of this cluster")
		return os.RemoveAll(h.witnessFile())
	case len(running) > 0, len(hosts) > 0 && kept.Era() > mark.Era(): // a drill begins an era, and a backup seldom lacks one
		own.disputed.Store(true)
		return h.takesNoWork(foreignWitnessProblem)
	}
	return h.ledger.Guard.NoticeRestore(ctx, names)
}
