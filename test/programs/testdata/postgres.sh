PATH=$(echo /usr/lib/postgresql/*/bin):$PATH
runuser -u nobody -- initdb -N -U root -D db >/dev/null
runuser -u nobody -- postgres -D db -k $PWD -c jit=off -c authentication_timeout=600 &>log &
export PGHOST=$PWD PGDATABASE=postgres
await psql -c 'create table t(n int primary key)'

# One client is inside a transaction, and another, on TCP, waits for its lock.
mkfifo first
psql -Atq <first >first.out &
exec 3>first
echo 'begin; insert into t select generate_series(1, 100000); select 111;' >&3
await grep -q 111 first.out
psql -Atq -h 127.0.0.1 -c 'begin; lock t' -c 'select sum(n) from t' -c commit 3>&- &
second=$!
waiting() { [[ $(psql -Atc 'select count(*) from pg_locks where not granted') = 1 ]]; }
await waiting
midway
for i in $(seq 100); do echo "update t set n = -n where n % 1000 = $i;"; done >&3
echo 'commit;' >&3
exec 3>&-
wait $second
psql -Atq -c checkpoint -c vacuum -c 'set parallel_setup_cost = 0; set min_parallel_table_scan_size = 0' -c 'select count(*), sum(n) from t'
kill -INT $(head -1 db/postmaster.pid)
wait
grep -E 'PANIC|WARNING|terminated by' log || true
