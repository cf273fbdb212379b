package sandbox

import "testing"

func TestHiddenCtimes(t *testing.T) {
	y := newYard(t)
	b := y.create(t, nil)
	b.sh(`git init -q /r; cd /r; for i in {1..300}; do head -c 10K /dev/urandom >$i; done; sleep 1.1; git add .; git -c user.name=a -c user.email=b commit -qm x`)
	root := b.snapshot()
	const state = `; git diff-index --quiet HEAD && echo clean || echo dirty`
	for _, script := range []string{
		`: >>1` + state,
		`cp -p 1 /copy; printf x 1<>1; touch -r /copy 1` + state,
		`for i in {1..40}; do : >>$i; done` + state,
		`python3 -c 'import os, subprocess; open("1", "a"); print(int(os.stat("1").st_ctime) == int(subprocess.getoutput("stat -c %Z 1")))'`,
		`python3 -c '
import time, statistics
took = []
for i in range(1, 301): began = time.perf_counter(); open(str(i), "r+b").close(); took.append(time.perf_counter() - began)
print("median ms", statistics.median(took) * 1000)'`,
	} {
		child := y.start(t, root, Options{Child: true})
		t.Logf("%.60q: %s", script, child.sh("cd /r; "+script))
	}
	child := y.start(t, root, Options{Child: true})
	child.sh(": >>/r/1")
	t.Log("in the next generation:", child.replaceByChild(y).sh("cd /r"+state))
}
