#!/bin/bash
# Runs the simulation of internal/janitor at length: SEEDS interleavings, a crash
# at every step, and then once for each planted bug, which it must catch.
#
# usage: simulate.sh [seeds] [crashes] [bugs]      (by default all three)
set -euo pipefail
cd "$(dirname "$0")/../.."
seeds=${SEEDS:-10000}
jobs=${JOBS:-$(nproc)}
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
export GOGC=400

run_seeds() {
	local each=$(((seeds + jobs - 1) / jobs)) pids=()
	for ((job = 0; job < jobs; job++)); do
		GOMAXPROCS=1 "$work/sim" -test.v -test.run TestInterleavings -first-seed $((1 + job * each)) -seeds $each >"$work/log$job" &
		pids+=($!)
	done
	for pid in "${pids[@]}"; do
		wait "$pid" || { grep -hv '^=== \|--- PASS' "$work"/log*; exit 1; }
	done
	echo "ok      $((each * jobs)) seeds:" "$(sed -n 's/.*totals: map\[\(.*\)\]/\1/p' "$work"/log* | grep -oP '[a-z][a-z ]*:\d+' |
		awk -F: '{sum[$1] += $2} END {for (what in sum) print sum[what], what}' | sort -k2 | paste -sd, | sed 's/,/, /g')"
}

run_crashes() {
	"$work/sim" -test.v -test.run TestCrashAtEveryStep -crash-every 1 >"$work/log" || { cat "$work/log"; exit 1; }
	echo "ok      $(grep -o '[0-9]* crashes planned.*' "$work/log")"
}

# plant NAME FILE SED-SCRIPT builds the real code with one change, leaving the tree as it is.
plant() {
	sed "$3" "internal/$2" >"$work/planted.go"
	cmp -s "internal/$2" "$work/planted.go" && { echo "STALE   $1: the change no longer applies"; exit 1; }
	echo "{\"Replace\": {\"$PWD/internal/$2\": \"$work/planted.go\"}}" >"$work/overlay.json"
	go test -c -vet=off -overlay "$work/overlay.json" -o "$work/planted" ./internal/janitor
	"$work/planted" -test.run TestInterleavings -seeds 3000 >"$work/log" 2>&1 && { echo "MISSED  $1"; exit 1; }
	echo "caught  $1, at $(grep -om1 'seed=[0-9]*' "$work/log"):$(grep -m1 '_test.go:' "$work/log" | cut -d: -f3- | cut -c-90)"
}

run_bugs() {
	plant "the collector ignores open uploads" ledger/roots.go 's/held || r.Uploads\[id.Upload\]/held/'
	plant "the collector lists after reading roots" janitor/collect.go 's/^\tdeleted = listing{}/\tpacks, _ = j.list(ctx)\n&/'
	plant "roots are read at several revisions" ledger/shards.go 's/r.shards(ctx, roots.Rev)/r.shards(ctx, 0)/'
	plant "a shard that has changed is not read again" ledger/shards.go 's/s != nil && s.stamp.Rev == p.Rev && slices.Equal(s.stamp.Value, p.Value)/s != nil/'
	plant "running packs are no root" ledger/roots.go 's/:= r.packs(),/:= RootOf(r).Packs,/'
	plant "a cold start locks nothing" ledger/cold_start.go '/lock.put(coldStartKey/d'
	plant "no fencing wait" ledger/suspects.go 's/return term + .*/return 0/'
	plant "a takeover does not revoke" ledger/terms.go 's/return s.Role == Host }/return false }/'
	plant "a host ignores a revocation" ledger/terms.go 's/ || found.has(revocationName):/:/'
	plant "a janitor overlooks an extension" ledger/terms.go 's/ && !folder(found).has(proofName)//'
	plant "a host believes a cached listing" ledger/terms.go 's/case !slices.Contains(found, proof):/case false:/'
	plant "a suspect that has renewed is fenced" ledger/members.go '/kv.Unchanged(beatPrefix/d'
	plant "dead counts as fenced" ledger/commit.go 's/kv.Absent(memberPrefix/kv.Absent(beatPrefix/'
	plant "a commit ignores that its upload is closed" ledger/commit.go '/kv.Exists(uploadKey/d'
	plant "a commit ignores that a holder changed" ledger/commit.go 's/ch.requireUnchanged(r)/if !slices.Contains(c.Holders, r) { & }/'
	plant "a fork ignores that its source changed" ledger/fork.go '/kv.Unchanged(f.source.key/d'
	plant "a fork forgets its key" ledger/fork.go '/kv.Absent(familyPrefix/d'
	plant "a pending fork's children show" ledger/roots.go '/hidden\[suffix/d'
	plant "an undone fork goes on" ledger/fork.go '/kv.Unchanged(pendingPrefix/d'
	plant "a retry is not told from its first try" ledger/lane.go 's/If: \[\]kv.Cmp{kv.Unchanged(ln.key, ln.rev)}, //'
	plant "a lost reply counts as success" ledger/lane.go 's/if len(refused) > 0 {/if false {/'
	plant "an abandoned batch is taken for this one" ledger/lane.go 's/if m.Batch != ln.batch {/if false {/'
	plant "a member that splits off stays in its group" ledger/group_writes.go 's/; m.deletes || m.leaves {/; m.deletes {/'
	plant "a member that splits off gets no record" ledger/group_writes.go '/c.takeOver(&alone)/d'
	plant "a group is written unguarded" ledger/group_writes.go 's/ch.require(kv.Unchanged(p.Key, p.Rev), errGroupChanged)/_ = p/'
	plant "a member that has changed is overwritten" ledger/group_writes.go 's/ || g.members\[i\].Rev != m.was.Rev//'
	plant "a member keeps its revision" ledger/group.go 's/next.group = 0, 0, was.group/next.group = was.Rev, 0, was.group/'
	plant "compaction swaps before it has uploaded" janitor/compact.go 's/err := uploader.Flush(ctx); err != nil/err := ctx.Err(); err != nil/'
}

go test -c -o "$work/sim" ./internal/janitor
(($#)) || set -- seeds crashes bugs
for part; do "run_$part"; done
