"""For pytest: workers write to one sqlite database in WAL mode, each in a long transaction."""

import multiprocessing
import sqlite3
import time

import pytest


def deposit(path, amount):
    db = sqlite3.connect(path, timeout=600, isolation_level=None)
    db.execute("begin immediate")
    (balance,) = db.execute("select balance from account").fetchone()
    time.sleep(0.02)
    db.execute("update account set balance = ?", (balance + amount,))
    db.execute("commit")
    db.close()


@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
def test_no_deposit_is_lost(method, tmp_path):
    path = tmp_path / "db"
    db = sqlite3.connect(path)
    db.executescript("pragma journal_mode = wal; create table account as select 0 as balance")
    db.close()
    with multiprocessing.get_context(method).Pool(2) as pool:
        pool.starmap(deposit, [(path, n) for n in range(10)])
    assert sqlite3.connect(path).execute("select balance from account").fetchone() == (45,)
