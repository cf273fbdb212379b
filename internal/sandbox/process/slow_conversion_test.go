//go:build known

package process

import "testing"

// It can fail only on a machine with far more work than processors.
func TestAHostsOwnSlownessInAConversionIsNotBlamedOnTheProcess(t *testing.T) {
	eachCase(t, "steps.c -DKNOWN", followSteps)
}
