package backup

import (
	"bytes"
	"crypto/sha256"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
)

func (c *cluster) backUp(dir string) (Report, error) {
	return Run(c.t.Context(), Config{Dir: dir, Etcd: c.etcd, Store: c.store, Progress: io.Discard})
}

func TestABackupFollowsNoLink(t *testing.T) {
	c := newCluster(t)
	c.save("kept")
	for name, target := range map[string]string{draftFile + ".part": "file", filepath.Join(storeDir, c.ClusterID()): "."} {
		dir, outside := t.TempDir(), t.TempDir()
		must(c.backUp(dir))
		must(0, os.WriteFile(filepath.Join(outside, "file"), []byte("mine"), 0o600))
		must(0, os.RemoveAll(filepath.Join(dir, name)))
		must(0, os.Symlink(filepath.Join(outside, target), filepath.Join(dir, name)))
		if _, err := c.backUp(dir); err == nil || !strings.Contains(err.Error(), "symbolic link") {
			t.Errorf("with a link at %s: %v", name, err)
		}
		if len(must(os.ReadDir(outside))) != 1 || string(must(os.ReadFile(filepath.Join(outside, "file")))) != "mine" {
			t.Errorf("it has written through a link at %s", name)
		}
	}
}

func TestABackupsDirectoryMayItselfBeALink(t *testing.T) {
	c, link := newCluster(t), filepath.Join(t.TempDir(), "latest")
	must(0, os.Symlink(t.TempDir(), link))
	for range 2 {
		must(c.backUp(link))
	}
}

func TestABackupReplacesADamagedOneWhoseChecksumIsRight(t *testing.T) {
	c, dir := newCluster(t), t.TempDir()
	c.save("kept")
	must(c.backUp(dir))
	file := filepath.Join(dir, snapshotFile)
	data := must(os.ReadFile(file))
	data = data[:len(data)-sha256.Size]
	copy(data[2*os.Getpagesize():], bytes.Repeat([]byte{0x55}, len(data))) // all but the two pages of metadata
	sum := sha256.Sum256(data)
	must(0, os.WriteFile(file, append(data, sum[:]...), 0o600))
	if report := must(c.backUp(dir)); report.Roots != 1 {
		t.Errorf("the new backup has %+v", report)
	}
}

// An operator backs a cluster up before its upgrade.
func TestAClusterBelowTheOldestLevelCanBeBackedUp(t *testing.T) {
	c := newCluster(t)
	c.save("kept")
	must(0, c.Retire(t.Context(), c.host.ID))
	etcd := must(clientv3.New(clientv3.Config{Endpoints: c.etcd.Endpoints, Logger: zap.NewNop()}))
	defer etcd.Close()
	must(etcd.Put(t.Context(), "fy/level", "\x02"))
	if report, err := c.backUp(t.TempDir()); err != nil || report.Roots != 1 {
		t.Errorf("the backup gives %+v, %v", report, err)
	}
}
