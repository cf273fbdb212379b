package main

import "testing"

func TestASummarySaysWhy(t *testing.T) {
	for name, c := range map[string]struct{ log, want string }{
		"parallel": {`=== RUN   TestA
=== RUN   TestA/one
=== RUN   TestA/two
    a_test.go:5: all is well
=== NAME  TestA/one
    a_test.go:9: got
        a wrong byte
    clustertest.go:343: host0.log:
        level=INFO
    clustertest.go:130: == host0
        goroutine 1
--- FAIL: TestA (1.00s)
    --- FAIL: TestA/one (1.00s)
    --- PASS: TestA/two (1.00s)
`, `--- FAIL: TestA (1.00s)
--- FAIL: TestA/one (1.00s)
    a_test.go:9: got a wrong byte
`},
		"stock": {"    a_test.go:9: no host\n--- FAIL: TestA (1.00s)\n", "--- FAIL: TestA (1.00s)\n    a_test.go:9: no host\n"},
		"timeout": {
			"panic: test timed out after 1s\n\trunning tests:\n\t\tTestA (1s)\n\t\tTestA/one (1s)\n\ngoroutine 1 [running]:\n",
			"panic: test timed out after 1s\n    running: TestA (1s)\n    running: TestA/one (1s)\n",
		},
		"python": {
			"tests/test_a.py::test_a FAILED [ 50%]\ntests/test_a.py::test_b[a b] \n\n___ test_a ___\n>   assert 1 == 2\nE   assert 1 == 2\n\nFAILED tests/test_a.py::test_a - ass...\n",
			"running: tests/test_a.py::test_b[a b]\ntest_a\n    E assert 1 == 2\nFAILED tests/test_a.py::test_a - ass...\n",
		},
	} {
		if got := summary(c.log); got != c.want {
			t.Errorf("%s: got\n%swant\n%s", name, got, c.want)
		}
	}
}
