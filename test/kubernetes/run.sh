#!/bin/bash
# Follows docs/kubernetes.md with the release in DIST, on a Kubernetes of one node, and then disturbs it under load. `make kubernetes` runs it.
#
#   run.sh DIST
#
# All runs in namespaces of its own with no way out, and in cgroups beneath the caller's. It needs root and cgroup v1.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
checkout=$here/../..
source "$here/node.sh"

outside() {
	work=$(mktemp -d)
	cp "$1"/forkyard[-_]* "$work"
	cd "$work"
	install -D forkyard-*-linux-amd64 bin/forkyard
	python3 -m venv venv
	venv/bin/pip install -q --disable-pip-version-check forkyard-*.whl
	build_base
	trap 'remove_cgroups; echo "Logs are in $work/log" >&2' EXIT
	make_cgroups
	(
		enter_cgroups
		exec timeout -s KILL 30m unshare --cgroup --mount --net --uts --ipc --pid --kill-child --mount-proc "$here/run.sh" --inside
	)
	trap - EXIT
	remove_cgroups
	rm -rf --one-file-system "$work"
}

# build_base has `up` leave the base image in the user's cache, as nothing can be fetched inside.
build_base() {
	bin/forkyard up --hosts 1 --host-memory 2GiB --dir up >/dev/null &
	until [[ -s up/env ]]; do kill -0 $!; sleep 0.2; done
	kill $! && wait
	rm -r up
}

# block prints the Nth block of commands in the document.
block() { awk -v n="$1" '/^```$/ { on = 0 } on; /^```sh$/ { on = ++seen == n }' "$checkout/docs/kubernetes.md"; }

start_etcd_and_store() {
	forkyard keygen authority >/dev/null
	forkyard keygen issue authority etcd1 --role etcd --names $NODE_IP
	export FORKYARD_ETCD=https://$NODE_IP:12379 FORKYARD_STORE="s3://forkyard:forkyard-secret@$NODE_IP:9000/forkyard?tls=0"
	daemon yard-etcd "$checkout/bin/etcd" --data-dir etcd1/data --listen-client-urls "$FORKYARD_ETCD" --advertise-client-urls "$FORKYARD_ETCD" \
		--listen-peer-urls http://127.0.0.1:12380 --client-cert-auth --trusted-ca-file etcd1/ca.pem --cert-file etcd1/cert.pem --key-file etcd1/key.pem
	export YARD_ETCD_PID=$!
	mkdir -p minio/forkyard
	daemon minio env MINIO_ROOT_USER=forkyard MINIO_ROOT_PASSWORD=forkyard-secret MINIO_UPDATE=off minio server --certs-dir minio-certs minio
}

# name_service stands in for the cluster's DNS.
name_service() {
	local services
	services=$(kubectl -n forkyard get service -o jsonpath='{range .items[*]}{.spec.clusterIP} {.metadata.name}.forkyard.svc{"\n"}{end}')
	printf '%s\n' "$(grep -v '\.svc$' /etc/hosts)" "$services" >/etc/hosts
}

describe() {
	kubectl get pods -A -o wide
	kubectl get events -A | tail -30
	kubectl -n forkyard logs -l app.kubernetes.io/name=forkyard --prefix --tail 20
}

uninstall() { helm uninstall yard -n forkyard --wait --cascade foreground --timeout 2m; }

inside() {
	export PATH=$PWD/bin:$PATH IMAGE=localhost:5000/forkyard:test NODES=node MEMORY=3Gi
	unset {http,https,all}_proxy {HTTP,HTTPS,ALL}_PROXY
	start_node
	trap 'describe >&2 || true; uninstall' EXIT
	start_etcd_and_store
	eval "$(block 1)"
	name_service
	export -f name_service
	eval "$(block 2)"
	venv/bin/python "$here/disturb.py"
	kubectl -n forkyard exec daemonset/yard-host -- forkyard doctor --dir /var/lib/forkyard
	forkyard fsck
	forkyard status
	uninstall
	trap - EXIT
	echo PASS
}

case ${1-} in
--inside) inside ;;
"") sed -n '2,6p' "$0" >&2 && exit 2 ;;
*) outside "$1" ;;
esac
