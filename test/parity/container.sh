#!/bin/bash
# Usage: unshare --mount --net container.sh ROOT DIR COMMAND...
# Runs a command under runc as Docker would, on an overlay of ROOT whose upper layer is DIR/upper. The container has
# Docker's capabilities, mounts and addresses, but no seccomp filter. Its gateway forwards nothing, and it has no name server.
set -euo pipefail
root=$1
cd "$2"
shift 2

mkdir upper work rootfs
mount -t overlay overlay -o "lowerdir=$root,upperdir=$PWD/upper,workdir=$PWD/work" rootfs
echo container >rootfs/etc/hostname
printf '127.0.0.1\tlocalhost\n::1\tlocalhost ip6-localhost ip6-loopback\n172.17.0.2\tcontainer\n' >rootfs/etc/hosts
echo nameserver 127.0.0.1 >rootfs/etc/resolv.conf

touch network
unshare --net=network true
inside() { nsenter --net=network "$@"; }
sysctl -qw net.ipv4.ip_forward=0
inside sysctl -qw net.ipv6.conf.default.disable_ipv6=1 net.ipv4.ip_unprivileged_port_start=0
ip link add gateway type veth peer name eth0 netns "$PWD/network"
ip address add 172.17.0.1/16 dev gateway
ip link set gateway up
inside ip -batch - <<'END'
link set lo up
address add 172.17.0.2/16 broadcast + dev eth0
link set eth0 up
route add default via 172.17.0.1
END

runc spec
python3 - "$@" <<'END'
import json, os, sys
spec = json.load(open("config.json"))
capabilities = ["CAP_" + name for name in """AUDIT_WRITE CHOWN DAC_OVERRIDE FOWNER FSETID KILL MKNOD NET_BIND_SERVICE
    NET_RAW SETFCAP SETGID SETPCAP SETUID SYS_CHROOT""".split()]
spec["hostname"] = "container"
spec["root"]["readonly"] = False
spec["process"].update(
    args=sys.argv[1:], terminal=False, noNewPrivileges=False, rlimits=[],
    env=["PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin", "LANG=C.UTF-8", "HOME=/root"],
    capabilities={kind: capabilities for kind in ("bounding", "effective", "permitted")})
spec["linux"]["resources"].update(memory={"limit": 2 << 30}, pids={"limit": 1024})
for namespace in spec["linux"]["namespaces"]:
    if namespace["type"] == "network":
        namespace["path"] = os.path.abspath("network")
json.dump(spec, open("config.json", "w"))
END
exec runc --root "$PWD/state" run "forkyard-parity-$$"
