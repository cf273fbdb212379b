package embedded

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/forkyard/forkyard/internal/ledger"
)

func clusterIn(t *testing.T, dir string) string {
	server, err := Start(t.Context(), Config{Dir: dir})
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	l, err := ledger.Open(t.Context(), ledger.Config{Endpoints: server.Endpoints()})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	return l.ClusterID()
}

func TestOnlyAFirstStartThatWasCutShortIsBegunAgain(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "etcd")
	if _, err := prepare(dir, true); err != nil {
		t.Fatal(err)
	}
	// The power goes while etcd is making its log.
	wal := filepath.Join(dir, "member", "wal")
	if err := os.MkdirAll(wal, 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(wal, "0000000000000000-0000000000000000.wal"), make([]byte, 4096), 0o600); err != nil {
		t.Fatal(err)
	}
	if first, second := clusterIn(t, dir), clusterIn(t, dir); first != second {
		t.Errorf("it held cluster %s, and then %s", first, second)
	}
}
