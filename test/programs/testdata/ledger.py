"""A writer is inside a transaction too large for its cache, while a reader in another process keeps an older view."""

import os
import sqlite3
import time


def connect():
    return sqlite3.connect("db", timeout=600, isolation_level=None)


def total(db):
    return db.execute("select count(*), sum(n) from t").fetchone()


def await_file(name):
    while not os.path.exists(name):
        time.sleep(0.01)


if os.fork() == 0:
    await_file("made")
    reader = connect()
    reader.execute("begin")
    before = total(reader)
    os.mkdir("reading")
    await_file("committed")
    print(before, total(reader), reader.execute("commit") and total(reader), flush=True)
    os._exit(0)

writer = connect()
writer.executescript("pragma journal_mode = wal; pragma cache_size = 20; create table t(n primary key); insert into t values(-1)")
os.mkdir("made")
await_file("reading")
writer.execute("begin immediate")
writer.executemany("insert into t values(?)", ((n,) for n in range(50000)))
os.mkdir("inside")
await_file("onward")
writer.execute("update t set n = -n where n % 7 = 2")
writer.execute("commit")
os.mkdir("committed")
os.wait()
for n in range(200):
    db = connect() if n % 2 else writer
    db.execute("insert into t values(?)", (100000 + n,))
    if db is not writer:
        db.close()
print(total(connect()), writer.execute("pragma integrity_check").fetchone())
