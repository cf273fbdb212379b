#!/bin/bash
# Keeps one stopped cluster that has the base image, so that tests copy it and do not import the image again.
#
#   prepared.sh copy BINARY DIR [FLAG...]   fill DIR for `forkyard up --dir DIR FLAG...`, or leave it empty if that has to import
#   prepared.sh prepare BINARY              make the cluster, unless this build has made it already
#   prepared.sh check BINARY                fail if a test has written to one of its packs
#   prepared.sh remove BINARY               compare its packs' checksums, and delete it
#
# A copy has its own keys and etcd, and host0 has the image in its cache, as after an import. All copies have one cluster id.
# Packs are hard links, so a test must replace one of the image's packs to damage it. A test that needs a cluster that
# has never run passes --new-cluster, which a new directory implies anyway.
set -euo pipefail
action=$1 binary=$(realpath "$2")
shift 2

digest() { sha256sum | cut -c1-16; }
all=/var/tmp/forkyard-prepared-$UID
home=$all/$(digest <<<"$binary")
build=$(head -c 8192 "$binary" | digest) # the build id is there
ready=$home/$build

# A write through any link changes a pack's time.
listing() { (cd "$1" && find store -path '*/packs/*' -type f -printf '%p %s %m %T@\n' | sort); }

damaged() {
	echo "a test has changed a pack of the base image in place, and other tests' clusters share it: see $0" >&2
	rm -rf "$home"
	exit 1
}

check() { [[ ! -d $ready ]] || listing "$ready" | diff "$ready/listing" - >&2 || damaged; }

prepare() {
	[[ ! -d $ready ]] || return 0
	local draft=$home/draft up
	rm -rf "$home"
	mkdir "$home"
	env -i PATH="$PATH" HOME="${HOME:-}" XDG_CACHE_HOME="${XDG_CACHE_HOME:-}" FORKYARD_CACHE="${FORKYARD_CACHE:-}" \
		setpriv --pdeathsig KILL "$binary" up --dir "$draft" --listen 127.0.0.1:0 --hosts 1 --host-memory 2GiB >/dev/null 9>&- &
	up=$!
	until [[ -e $draft/env ]]; do
		kill -0 $up
		sleep 0.05
	done
	kill $up
	wait $up
	mv "$draft/hosts/host0/cache" "$draft"
	# The stopped roles are no part of a new cluster.
	CGO_ENABLED=0 go -C "$(dirname "$0")" run ./forget "$draft/etcd" 9>&-
	rm -rf "$draft"/{keys,logs,hosts,store/*/term}
	fallocate --dig-holes "$draft"/etcd/member/wal/*.wal
	listing "$draft" >"$draft/listing"
	(cd "$draft" && cksum store/*/packs/* >checksums)
	mv "$draft" "$ready"
}

# copyable DIR [FLAG...] reports whether a copy is the same cluster that `up` would make.
copyable() {
	local dir=$1 flag
	shift
	[[ -z ${FORKYARD_STORE:-}${FORKYARD_ETCD:-} ]] || return 1
	for flag; do
		[[ ! $flag =~ ^--(store|etcd|capacity|new-cluster)(=|$) ]] || return 1
	done
	if [[ -e $dir ]]; then
		[[ -z $(ls -A "$dir") ]] || return 1
	else
		dir=$(dirname "$dir")
	fi
	[[ $(stat -c %m "$dir") == "$(stat -c %m "$all")" ]] # links cannot cross mounts
}

copy() {
	(umask 077 && mkdir -p "$1/hosts/host0")
	cp -a "$ready/etcd" "$1"
	cp -al "$ready/store" "$1"
	cp -al "$ready/cache" "$1/hosts/host0"
	"$binary" keygen "$1/keys" >/dev/null
}

(umask 077 && mkdir -p "$all")
[[ $action != copy ]] || copyable "$@" || exit 0
exec 9>"$home.lock"
flock 9
case $action in
copy | prepare)
	check
	prepare
	touch "$home"
	# What a deleted checkout has left goes after a day.
	find "$all" -mindepth 1 -maxdepth 1 -mtime +0 -exec rm -rf {} +
	[[ $action == prepare ]] || copy "$1"
	;;
check) check ;;
remove)
	[[ ! -d $ready ]] || (cd "$ready" && cksum store/*/packs/* | diff checksums - >&2) || damaged
	rm -rf "$home"
	;;
*) echo "there is no action $action" >&2 && exit 2 ;;
esac
