// Package zdtm runs the static tests of CRIU's ZDTM suite, which is no part of this repository, on a running cluster.
//
// Each test sets up some state, waits for SIGTERM, and checks the state. We move its sandbox in between. A test that
// passes when left alone must pass after every move, unless the capture is refused by name.
package zdtm
