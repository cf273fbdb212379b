#!/bin/bash
# Moves sandboxes that run numpy between this machine, which must have AVX-512, and an emulated Haswell, which has only AVX2.
# Each move must be refused by name and lose nothing, and a snapshot without processes must run on both.
# QEMU cannot emulate AVX-512, so this is not part of `make stock`. The move is a copy of a stopped cluster's directory.
set -euo pipefail
cd "$(dirname "$0")/../.."
grep -qw avx512f /proc/cpuinfo || { echo "This machine has no AVX-512." >&2 && exit 2; }
work=$(mktemp -d /var/tmp/forkyard-processors-XXXXXX)
guest() { test/stock/guest.sh "$work/guest" "$@"; }
trap 'guest down; rm -rf "$work"' EXIT

mkdir "$work/moved"
CGO_ENABLED=0 go build -o "$work/moved/forkyard" ./cmd/forkyard
python3 -m venv "$work/venv"
"$work/venv/bin/pip" download -q --disable-pip-version-check --only-binary :all: --python-version 3.11 -d "$work/moved/wheels" numpy==2.2.6

# The server uses numpy's and OpenBLAS's vector code, and binds symbols that it has not used before at each of its first requests.
cat >"$work/moved/server.py" <<'END'
import numpy
matrix = numpy.arange(256 * 256, dtype=float).reshape(256, 256) % 7
for count, work in enumerate([numpy.sort, numpy.exp, numpy.fft.fft, numpy.linalg.pinv] * 9, 1):
    open("/ask").read()
    work(matrix)
    with open("/answer", "w") as answer:
        print(count, int((matrix @ matrix).sum()), file=answer)
END

cat >"$work/moved/step.sh" <<'END'
set -euo pipefail
cd "$(dirname "$0")"
rm -f cluster/env
./forkyard up --dir cluster --hosts 1 --host-memory 2GiB >up.log 2>&1 &
cluster=$!
trap 'kill $cluster; wait $cluster' EXIT
until [[ -s cluster/env ]]; do
	kill -0 $cluster || { cat up.log && exit 1; }
	sleep 0.2
done
source cluster/env

answers() {
	got=$(./forkyard exec -n "$(<"$1")" -- 'echo >/ask; cat /answer')
	[[ $got == "$2 150987788" ]] || { echo "The sandbox from $1 answered: $got" && exit 1; }
	echo "ok  the sandbox from $1 gave answer $2"
}
serve() {
	./forkyard fork "$(<files)" >"$1"
	./forkyard exec -n "$(<"$1")" -- 'mkfifo /ask /answer; python3 /server.py >/log 2>&1 &'
	answers "$1" 1
	./forkyard pause "$(<"$1")" >/dev/null
}
is_refused() {
	if why=$(./forkyard resume "$(<"$1")" 2>&1) || [[ $why != *avx512f* ]]; then
		echo "The sandbox from $1 was not refused by name: $why" && exit 1
	fi
	echo "ok  the sandbox from $1 was refused: $why"
}

case $1 in
first)
	box=$(./forkyard create)
	./forkyard cp wheels "$box:/wheels"
	./forkyard cp server.py "$box:/server.py"
	./forkyard exec -n "$box" -- 'pip install -q --no-index --break-system-packages /wheels/*.whl'
	./forkyard snapshot "$box" >files
	./forkyard rm "$box" >/dev/null
	serve avx512
	;;
there)
	is_refused avx512
	serve avx2
	;;
back)
	is_refused avx2
	answers avx512 2
	./forkyard pause "$(<avx512)" >/dev/null
	;;
there-again) answers avx2 2 ;;
esac
END

send() {
	tar -C "$work" -Scf "$work/moved.tar" moved
	guest put "$work/moved.tar" /root/
	guest run 'rm -rf moved && tar -xf moved.tar'
}

test/stock/guest.sh build
CPU=Haswell-noTSX-IBRS MEMORY=4G guest up newest
bash "$work/moved/step.sh" first
send
guest run 'bash moved/step.sh there'
rm -rf "$work/moved"
guest run 'tar -Sc moved' | tar -C "$work" -x
bash "$work/moved/step.sh" back
send
guest run 'bash moved/step.sh there-again'
