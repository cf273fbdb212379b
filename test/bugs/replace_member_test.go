//go:build known

package bugs

import (
	"os/exec"
	"testing"

	"github.com/forkyard/forkyard/test/clustertest"
)

// OPR-7.
func TestReplaceErasesNothingThatTheQuorumNeeds(t *testing.T) {
	check(t, exec.Command(clustertest.Checkout()+"/deploy/etcd.sh", "build").Run())
	deploy(t, `deploy/etcd.sh $D up
		deploy/etcd.sh $D stop etcd0; rm -r $D/etcd0; touch $D/etcd1/kept
		if PATIENCE=2 deploy/etcd.sh $D replace etcd1; then echo it has succeeded; exit 1; fi
		test -e $D/etcd1/kept || { echo it has erased the disk; exit 1; }
		deploy/etcd.sh $D start etcd0; deploy/etcd.sh $D wait`)
}
