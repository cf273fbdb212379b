#!/bin/bash
# Does what the entry point of PostgreSQL's usual image does: it makes the database with a temporary server, and then starts the real one.
set -e
PATH=$(echo /usr/lib/postgresql/*/bin):$PATH
export PGDATA=/srv/data PGHOST=/tmp
initdb -U postgres -A trust
echo 'host all all all trust' >>$PGDATA/pg_hba.conf
pg_ctl -w -o "-k /tmp -c listen_addresses=''" start
psql -U postgres -c 'create table visits(client text, n int, page text, primary key (client, n))'
pg_ctl -w -m fast stop
exec postgres -k /tmp -c listen_addresses='*' -c jit=off -c authentication_timeout=600
