package sandbox

import (
	"testing"

	"github.com/forkyard/forkyard/api"
)

// Archives made on Windows, or by a user of a directory service, have such owners.
func TestIDsAbove65535(t *testing.T) {
	for name, mapsLayers := range map[string]string{"disk mapped": "", "layers mapped": "1"} {
		t.Run(name, func(t *testing.T) {
			t.Setenv(mapLayersVariable, mapsLayers)
			y := newYard(t)
			b := y.create(t, nil)
			b.sh(`mkdir /packed; cd /packed; echo a >f; ln -s f l; tar -cf /a.tar --owner=197609 --group=1516583083 f l; mkdir /d; tar -xf /a.tar -C /d`)
			const program = `import os, socket, sys
def owner(st): return st.st_uid, st.st_gid
memory, pair = os.memfd_create("m"), socket.socketpair()
zombie = os.fork() or os._exit(0)
os.waitid(os.P_PID, zombie, os.WEXITED | os.WNOWAIT)
open("/tmp/ready", "w")
input()
print(os.getresuid(), owner(os.fstat(memory)), os.waitid(os.P_PID, zombie, os.WEXITED).si_uid, owner(os.stat("/tmp/ready")))
print(memoryview(pair[0].getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)).cast("I")[1:].tolist())`
			b.must(&api.ExecRequest{Target: key("k"), Argv: []string{"python3", "-c", program}, User: "65536:2147483648", KeepStdin: true, Background: true})
			b.sh("until [ -e /tmp/ready ]; do sleep 0.02; done")
			check(t, b.Files().WriteFile(t.Context(), &api.WriteFileRequest{Path: "/d/written", User: "100000:5"}))

			b = b.replaceByChild(y)
			equal(t, b.sh("echo b >>/d/f; stat -c %u:%g /d/*"), "197609:1516583083\n197609:1516583083\n100000:5\n")
			stat, err := b.Files().Stat(t.Context(), &api.PathRequest{Path: "/d/f"})
			check(t, err)
			equal(t, [2]uint32{stat.Info.Uid, stat.Info.Gid}, [2]uint32{197609, 1516583083})
			check(t, b.commands.Input(t.Context(), &api.InputRequest{Command: "k", Data: []byte("\n")}))
			equal(t, b.attach("k").out(), "(65536, 65536, 65536) (65536, 2147483648) 65536 (65536, 2147483648)\n[65536, 2147483648]\n")
			equal(t, b.sh("chown 3000000000 /d/f 2>/dev/null || echo refused"), "refused\n")
		})
	}
}
