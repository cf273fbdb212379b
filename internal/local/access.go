package local

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/forkyard/forkyard/internal/store/blob"
)

// DirVariable names, in the env file, the directory of the cluster.
const DirVariable = "FORKYARD_UP_DIR"

// accessFile holds an Access while the cluster runs. The env file does not, as a role that is started from the same shell would take its store.
const accessFile = "access.json"

// Access is how the roles, and `forkyard backup`, reach the etcd and the store of a cluster on this machine.
type Access struct {
	// Flags are --etcd, --keys and the like.
	Flags []string
	Store string
}

// access makes the path of a directory store absolute, as a backup is run from another directory.
func (c Config) access(keyDir string) (a Access, err error) {
	a = Access{Flags: append([]string{"--keys", keyDir, "--etcd", strings.Join(c.Etcd, ",")}, c.EtcdFlags...), Store: c.Store}
	if !strings.HasPrefix(c.Store, "s3://") && blob.CheckURL(c.Store) == nil {
		a.Store, err = filepath.Abs(strings.TrimPrefix(c.Store, "file://"))
	}
	return a, err
}

func (a Access) write(dir string) error {
	data, err := json.Marshal(a)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(dir, accessFile), data, 0o600)
}

// ReadAccess returns that of the cluster which runs in dir.
func ReadAccess(dir string) (a Access, err error) {
	data, err := os.ReadFile(filepath.Join(dir, accessFile))
	if errors.Is(err, fs.ErrNotExist) {
		return a, fmt.Errorf("no cluster is running in %s: start `forkyard up`", dir)
	} else if err != nil {
		return a, err
	}
	err = json.Unmarshal(data, &a)
	return a, err
}
