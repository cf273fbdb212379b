package programs

import (
	"testing"

	"github.com/forkyard/forkyard/api"
	"github.com/forkyard/forkyard/client"
)

// The Java program holds 30 MB and makes 2 GB of garbage. With a heap that was sized for the host, it is killed.
const askRuntimes = `cd /tmp
cat >G.java <<'END'
class G {
	public static void main(String[] args) {
		byte[][] kept = new byte[3000][];
		for (int i = 0; i < 200000; i++) kept[i % kept.length] = new byte[10000];
		System.out.println("java " + Runtime.getRuntime().availableProcessors() + " " + (Runtime.getRuntime().maxMemory() <= 128 << 20));
	}
}
END
java G.java
echo 'package main; import "runtime"; func main() { println("go", runtime.NumCPU(), runtime.GOMAXPROCS(0)) }' >n.go
/usr/local/go/bin/go run n.go 2>&1
node -e 'console.log("node", String(require("os").availableParallelism()))'
python3 -c 'import os, psutil; print("python", os.cpu_count(), psutil.cpu_count(logical=False), psutil.virtual_memory().total >> 20)'`

// testSize asks the runtimes how large the machine is. pytest-xdist's -n auto asks as the last line does.
func testSize(t *testing.T, installed *client.Snapshot) {
	boxes, err := installed.Fork(t.Context(), 1, client.Options{Spec: &api.Spec{Limits: &api.Limits{Cpus: 3, MemoryMb: 512}}})
	check(t, err)
	const want = "java 3 true\ngo 3 3\nnode 3\npython 3 3 512\n"
	if got := sh(t, boxes[0], askRuntimes); got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	check(t, boxes[0].Destroy(t.Context()))
}
