package sandbox

import "testing"

var captureTests = map[string]func(*testing.T, *yard){}
