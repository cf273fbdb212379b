package clustertest

import "os"

// Tests of faults were written for the short lease, and would only wait longer with the default. So every host that a test starts has the
// short one, unless it is given --host-lease. The fault rig and the Python tests set the same variable.
func init() {
	if err := os.Setenv("FORKYARD_HOST_LEASE", "5s"); err != nil {
		panic(err)
	}
}
