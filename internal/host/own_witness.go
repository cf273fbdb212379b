package host

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A store that is restored together with etcd has lost its witnesses too. So each host keeps the name of its last on its
// own disk. An older name, or none, only shows less.
type ownWitness struct {
	latest atomic.Pointer[string]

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

// keptWitness returns the name that an earlier incarnation has written for this cluster, or "".
func (h *Host) keptWitness() string {
	text, _ := os.ReadFile(h.witnessFile()) // a new host has none
	if cluster, name, _ := strings.Cut(string(text), " "); cluster == h.ledger.ClusterID() {
		return name
	}
	return ""
}
