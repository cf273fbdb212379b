#!/bin/bash
# Runs Forkyard's gateways, janitors and hosts from a layout file that also has etcd and Ceph. See README.md.
set -euo pipefail
kinds='gateway|janitor|host'
# shellcheck source=deploy/lib.sh
. "$(dirname "$0")/lib.sh"
forkyard=$(realpath -m "${FORKYARD:-$here/../bin/forkyard}")
export FORKYARD=$forkyard
[[ -z ${KEYS:-} ]] || KEYS=$(realpath "$KEYS")
# A host that is stopping pauses its sandboxes first.
stop_patience=$patience

default_layout() { die "$dir/layout has no gateway, janitor or host"; }
format() { :; }
reformat() { :; }

kind_of() { echo "${1%%[0-9]*}"; }

# The monitor asks for no key, so it stays on loopback.
monitor() {
	local at
	at=$(address "$1")
	[[ $at == 127.* ]] || at=127.0.0.1
	echo "$at:$(($(port "$1") + 10))"
}

answers() { curl -sf --noproxy '*' -m 2 -o /dev/null "$1"; }

store_answers() {
	local name
	for name in $(members rgw); do
		if answers "http://$(address "$name"):$(port "$name")"; then return; fi
	done
	return 1
}

# cores_of HOST: this machine's hosts take FORKYARD_HOST_CORES each, in order, of those that the script may use.
cores_of() {
	local place
	place=$(kinds=host local_members | grep -nx "$1" | cut -d: -f1)
	awk '/^Cpus_allowed_list/ { gsub(/,/, "\n", $2); print $2 }' /proc/self/status | awk -F- '{ for (i = $1; i <= $NF; i++) print i }' |
		sed -n "$(((place - 1) * FORKYARD_HOST_CORES + 1)),$((place * FORKYARD_HOST_CORES))p" | paste -sd,
}

# store_of NAME: the store's URL with four of its gateways at most, which the roles take in turn. A role compares each pair of
# its endpoints, and 400 hosts that did so with 72 left the store no time for anything else (journal/runs/fleet-table.md).
store_of() {
	local all i some=()
	[[ $("$here/ceph.sh" "$dir" url) =~ (.*@)([^/]*)(.*) ]]
	IFS=, read -ra all <<<"${BASH_REMATCH[2]}"
	for ((i = 0; i < 4 && i < ${#all[@]}; i++)); do some+=("${all[(${1//[a-z]/} + i * ${#all[@]} / 4) % ${#all[@]}]}"); done
	((${#all[@]} > 4)) || some=("${all[@]}")
	echo "${BASH_REMATCH[1]}$(IFS=, && echo "${some[*]}")${BASH_REMATCH[3]}"
}

serve() {
	[[ -x $forkyard ]] || die "$forkyard is missing: run 'make build'"
	local kind more flags pin=()
	kind=$(kind_of "$1")
	flags=(--listen "$(address "$1"):$(port "$1")" --monitor "$(monitor "$1")" --etcd "$("$here/etcd.sh" "$dir" url)")
	if [[ -n ${KEYS:-} ]]; then flags+=(--keys "$KEYS"); else flags+=(--insecure); fi
	if [[ $kind != gateway ]]; then
		flags+=(--name "$1")
		FORKYARD_STORE=$(store_of "$1")
		export FORKYARD_STORE
		retry store_answers
	fi
	if [[ $kind == host ]]; then
		flags+=(--dir "$dir/$1/data")
		ulimit -n 1048576 2>/dev/null || ulimit -n "$(ulimit -Hn)"
		[[ -z ${FORKYARD_HOST_CORES:-} ]] || pin=(taskset -c "$(cores_of "$1")")
	fi
	more=FORKYARD_${kind^^}_FLAGS
	read -ra more <<<"${!more:-}"
	exec "${pin[@]}" "$forkyard" "$kind" "${flags[@]}" "${more[@]}"
}

# The janitors may be on machines that are yet to start.
# After a stop of the whole cluster, they serve, but collect nothing until the operator's word.
healthy() { answers "$1" || [[ $(curl -s --noproxy '*' -m 2 "$1") =~ "no janitor is running"|"was stopped at once" ]]; }

# Unlike etcd and Ceph, it waits only for the $names that dispatch was given.
await() {
	local name
	for name in $names; do retry healthy "http://$(monitor "$name")/healthz"; done
}

(($# >= 2)) || die "usage: $0 DIR up|start|run|stop|replace|wait [NAME...]"
open_dir "$1"
shift
if [[ -z ${KEYS:-} ]] && starts "$1"; then refuse_strangers "$kinds" "set KEYS"; fi
dispatch "$@"
