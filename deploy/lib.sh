# shellcheck shell=bash
# What ceph.sh and etcd.sh share: the layout file, and daemons known by pid file.
# The caller sets $kinds, and defines default_layout, format, reformat, serve and await.

here=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
self=$here/$(basename "$0")
patience=${PATIENCE:-180}

die() { echo "$(basename "$0"): $*" >&2; exit 1; }

# retry COMMAND...: runs it until it succeeds, for $patience seconds at most.
retry() {
	local end=$((SECONDS + patience))
	until "$@"; do
		((SECONDS < end)) || die "gave up after $patience s on: $* (see $dir/log)"
		sleep 0.3
	done
}

# members KINDS: the names of those kinds in the layout, in its order.
members() { awk -v kinds="^($1)[0-9]+\$" '$1 ~ kinds { print $1 }' "$dir/layout"; }
port() { awk -v name="$1" '$1 == name { print $3 }' "$dir/layout"; }
address() {
	local host
	host=$(awk -v name="$1" '$1 == name { print $2 }' "$dir/layout")
	[[ $host =~ ^[0-9.]+$ ]] || host=$(getent ahostsv4 "$host" | awk 'NR == 1 { print $1 }')
	echo "${host:?cannot find the address of $1}"
}

# join PREFIX KINDS: PREFIXaddress:port for each member, with commas between.
join() {
	local name
	for name in $(members "$2"); do echo "$1$(address "$name"):$(port "$name")"; done | paste -sd,
}

# Whether other machines can reach any daemon of these KINDS.
exposed() {
	local name
	for name in $(members "$1"); do [[ $(address "$name") == 127.* ]] || return 0; done
	return 1
}

# INSECURE is off, as anybody who reaches a daemon could then read and change everything. It saves making keys. Set it only for a trial on
# a network that nobody else can reach. See journal/no-keys-in-the-clear.md.
insecure() { [[ ${INSECURE:-} == 1 ]]; }

# refuse_strangers KINDS ADVICE: for daemons that have no keys.
refuse_strangers() {
	insecure || ! exposed "$1" || die "without keys, anybody on the network could do anything: $2, or set INSECURE=1"
}

# starts VERB: whether it may start a daemon.
starts() { [[ $1 =~ ^(create|start|up|replace|run|first-run)$ ]]; }

# The members whose address belongs to this machine, or to this network namespace.
local_members() {
	local name at mine
	mine=" $(hostname -I) "
	while read -r name at _ || [[ -n $name ]]; do
		[[ $name =~ ^($kinds)[0-9]+$ ]] || continue
		[[ $at =~ ^[0-9.]+$ ]] || at=$(address "$name") || continue
		if [[ $at == 127.* || $mine == *" $at "* ]]; then echo "$name"; fi
	done <"$dir/layout"
}

# A pid file may outlive its process, and another daemon get its pid. So NAME.born has the boot and the start time.
birth() { echo "$(</proc/sys/kernel/random/boot_id) $(sed 's/.*) //' "/proc/$1/stat" 2>/dev/null | cut -d' ' -f20)"; }

# record NAME PID
record() {
	birth "$2" >"$dir/$1.born.$$"
	echo "$2" >"$dir/$1.pid.$$"
	mv "$dir/$1.born.$$" "$dir/$1.born"
	mv "$dir/$1.pid.$$" "$dir/$1.pid"
}

running() {
	local pid
	pid=$(cat "$dir/$1.pid" 2>/dev/null) && [[ $(readlink "/proc/$pid/cwd") == "$dir" ]] || return
	if [[ -e $dir/$1.born ]]; then
		[[ $(<"$dir/$1.born") == "$(birth "$pid")" ]]
	else # an earlier release has started it
		[[ $(readlink "/proc/$pid/fd/2") == "$dir/log/$1.log" ]]
	fi
}

# spawn VERB NAME: runs this script's VERB in the background, where it becomes the daemon.
spawn() {
	running "$2" && return
	setsid "$self" "$dir" "$1" "$2" >>"$dir/log/$2.log" 2>&1 </dev/null &
	record "$2" $!
}

stop() {
	local name lost='' end=$((SECONDS + ${stop_patience:-10}))
	for name; do
		if running "$name"; then kill -TERM "$(<"$dir/$name.pid")" && kill -CONT "$(<"$dir/$name.pid")" || true; fi
	done
	for name; do
		while running "$name"; do
			if ((SECONDS >= end)) && kill -KILL "$(<"$dir/$name.pid")" && [[ $name == host* && "$lost " != *" $name "* ]]; then lost+=" $name"; fi
			sleep 0.1
		done
		rm -f "$dir/$name.pid" "$dir/$name.born"
	done
	[[ -z $lost ]] || die "killed before it had stopped, so whatever was unsaved is lost:$lost (see $dir/log)"
}

open_dir() {
	mkdir -p "$1/log"
	dir=$(cd "$1" && pwd -P)
	cd "$dir" || exit
	[[ -n $(members "$kinds" 2>/dev/null) ]] || default_layout >>layout
}

# others_suffice NAME: whether the cluster can do without the data of a daemon that has been stopped. Scripts whose daemons vote replace it.
others_suffice() { :; }

# dispatch VERB [NAME...]
dispatch() {
	local verb=$1 name names
	shift
	for name; do members "$kinds" | grep -x "$name" >/dev/null || die "$name is not in $dir/layout"; done
	names=${*:-$(local_members)}
	# shellcheck disable=SC2086 # names are single words
	case $verb in
	create) for name in $names; do spawn first-run "$name"; done ;;
	start) for name in $names; do spawn run "$name"; done ;;
	up) dispatch create $names && await ;;
	wait) await ;;
	stop) stop $names ;;
	replace)
		stop "${1:?name what to replace}"
		if ! (retry others_suffice "$1"); then
			spawn run "$1"
			die "$1 has not been erased, as the others have no quorum without it; start them first"
		fi
		rm -rf "${dir:?}/$1"
		spawn run "$1"
		await
		;;
	first-run | run)
		record "${1:?name what to run}" $$
		# Only a first run may found a cluster. Any other empty disk has lost what it once promised.
		if [[ ! -e $dir/$1/formatted ]]; then
			rm -rf "${dir:?}/$1"
			mkdir -m 700 "$dir/$1"
			if [[ $verb == first-run && ! -e $dir/$1.created ]]; then format "$1"; else reformat "$1"; fi
			sync -f "$dir/$1"
			touch "$dir/$1/formatted" "$dir/$1.created"
			sync "$dir/$1" "$dir"
		fi
		serve "$1"
		;;
	*) die "unknown command '$verb'; see $here/README.md" ;;
	esac
}
