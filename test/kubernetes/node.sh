# A Kubernetes of one node, with its files in the current directory, which changes nothing of the machine. run.sh sources this.

NODE_IP=10.200.0.1

# hierarchies prints each mount point of cgroup v1, its options, and our group beneath this shell's.
hierarchies() {
	local controllers path mount
	while IFS=: read -r _ controllers path; do
		[[ $controllers ]] || continue
		mount=$(findmnt -nf -t cgroup -O "$controllers" -o TARGET)
		echo "$mount $controllers $mount${path%/}/forkyard-kubernetes-$$"
	done </proc/$$/cgroup
}

make_cgroups() {
	[[ -d /sys/fs/cgroup/memory ]] || { echo "This needs cgroup v1." >&2 && exit 1; }
	hierarchies | while read -r _ controllers group; do
		mkdir "$group"
		case $controllers in
		memory) echo 8G >"$group/memory.limit_in_bytes" ;;
		pids) echo 8192 >"$group/pids.max" ;;
		cpuset)
			cat "$group/../cpuset.mems" >"$group/cpuset.mems"
			awk '/^Cpus_allowed_list/ { print $2 }' /proc/$$/status >"$group/cpuset.cpus"
			;;
		esac
	done
}

enter_cgroups() {
	while read -r _ _ group; do echo 0 >"$group/cgroup.procs"; done <<<"$(hierarchies)"
}

remove_cgroups() {
	hierarchies | while read -r _ _ group; do
		find "$group" -name freezer.state -exec sh -c 'echo THAWED >"$0"' {} \;
	done
	hierarchies | while read -r _ _ group; do await find "$group" -depth -type d -delete; done
}

daemon() { "${@:2}" >"log/$1.log" 2>&1 & }

await() {
	local deadline=$((SECONDS + 120))
	while ((SECONDS < deadline)); do
		"$@" &>/dev/null && return
		sleep 0.5
	done
	"$@"
}

# A kubelet takes the machine for its own. So it sees our cgroups as the roots, our cores and directories, and copies of the sysctls that it would set.
confine() {
	local all name
	all=$(hierarchies)
	umount -R /sys/fs/cgroup
	mount -t sysfs sysfs /sys
	mount -t tmpfs tmpfs /sys/fs/cgroup
	while read -r mount controllers _; do
		mount --mkdir -t cgroup -o "${controllers/#name=/none,name=}" cgroup "$mount"
	done <<<"$all"
	mkdir -p log lib run/lock sysctl
	mount --bind /run/lock run/lock
	mount --rbind run /run
	mount --bind log /var/log
	mount --bind lib /var/lib
	for name in vm/overcommit_memory=1 vm/panic_on_oom=0 kernel/panic=10 kernel/panic_on_oops=1 kernel/keys/root_maxkeys=1000000 kernel/keys/root_maxbytes=25000000; do
		echo "${name#*=}" >"sysctl/${name##*/}"
		mount --bind "sysctl/${name##*/}" "/proc/sys/${name%=*}"
	done
	cp /sys/fs/cgroup/cpuset/cpuset.cpus cores
	mount --bind cores /sys/devices/system/cpu/online
	printf '127.0.0.1 localhost\n%s node\n' $NODE_IP >hosts
	mount --bind hosts /etc/hosts
	hostname node
	ip -batch - <<-END
		link set lo up
		link add eth0 type veth peer name nowhere
		address add $NODE_IP/24 dev eth0
		link set eth0 up
		link set nowhere up
		route add 10.96.0.0/24 dev eth0
	END
}

# Our registry has no TLS.
skopeo() { command skopeo "$@" --dest-tls-verify=false; }

start_containerd() {
	cat >registry.yaml <<-END
		{version: 0.1, storage: {filesystem: {rootdirectory: /var/lib/registry}}, http: {addr: "127.0.0.1:5000"}}
	END
	daemon registry docker-registry serve registry.yaml
	await skopeo copy docker-archive:pause.tar docker://localhost:5000/pause:1
	mkdir cni
	cat >cni/pods.conflist <<-END
		{"cniVersion": "0.4.0", "name": "pods", "plugins": [
		{"type": "ptp", "ipam": {"type": "host-local", "subnet": "10.201.0.0/24", "routes": [{"dst": "0.0.0.0/0"}]}}]}
	END
	cat >containerd.toml <<-END
		version = 2
		disabled_plugins = ["io.containerd.internal.v1.opt", "io.containerd.snapshotter.v1.aufs"]
		[plugins."io.containerd.grpc.v1.cri"]
		sandbox_image = "localhost:5000/pause:1"
		restrict_oom_score_adj = true
		disable_apparmor = true
		cni = {bin_dir = "/usr/lib/cni", conf_dir = "$PWD/cni"}
	END
	daemon containerd containerd --config containerd.toml
	await ctr version
}

start_control_plane() {
	local token
	token=$(openssl rand -hex 16)
	echo "$token,admin,admin,system:masters" >tokens.csv
	openssl genrsa -out accounts.key 2048
	daemon kube-etcd "$checkout/bin/etcd" --data-dir /var/lib/etcd --unsafe-no-fsync
	daemon apiserver kube-apiserver --etcd-servers http://127.0.0.1:2379 --cert-dir certs --advertise-address $NODE_IP \
		--token-auth-file tokens.csv --authorization-mode RBAC --allow-privileged --service-cluster-ip-range 10.96.0.0/24 \
		--service-account-issuer https://node --service-account-key-file accounts.key --service-account-signing-key-file accounts.key
	export KUBECONFIG=$PWD/kubeconfig KUBECACHEDIR=$PWD/kubecache
	cat >kubeconfig <<-END
		clusters: [{name: test, cluster: {server: "https://$NODE_IP:6443", certificate-authority: certs/apiserver.crt}}]
		users: [{name: admin, user: {token: "$token"}}]
		contexts: [{name: test, context: {cluster: test, user: admin}}]
		current-context: test
	END
	await kubectl get --raw /readyz
	daemon controllers kube-controller-manager --kubeconfig kubeconfig --leader-elect=false --flex-volume-plugin-dir /var/lib/volumes
	daemon scheduler kube-scheduler --kubeconfig kubeconfig --leader-elect=false
}

start_node() {
	gcc -static -include unistd.h -xc -o pause - <<<'int main(void) { for (;;) pause(); }'
	"$checkout/scripts/image.sh" pause localhost/pause:1 pause.tar
	confine
	start_containerd
	start_control_plane
	cat >kubelet.yaml <<-END
		apiVersion: kubelet.config.k8s.io/v1beta1
		kind: KubeletConfiguration
		authentication: {anonymous: {enabled: true}, webhook: {enabled: false}}
		authorization: {mode: AlwaysAllow}
		protectKernelDefaults: true
		oomScoreAdj: $(cat /proc/self/oom_score_adj)
		failSwapOn: false
		makeIPTablesUtilChains: false
		resolvConf: ""
		volumePluginDir: /var/lib/volumes
		imageGCHighThresholdPercent: 100
		evictionHard: {nodefs.available: 1Gi}
	END
	daemon kubelet kubelet --config kubelet.yaml --kubeconfig kubeconfig --node-ip $NODE_IP
	daemon proxy kube-proxy --kubeconfig kubeconfig --proxy-mode nftables \
		--conntrack-max-per-core 0 --conntrack-tcp-timeout-established 0 --conntrack-tcp-timeout-close-wait 0
	await kubectl wait --for condition=Ready node/node
}
