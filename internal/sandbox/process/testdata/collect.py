"""For each line of input, this changes its records and buffers in threads, and has forked workers check them."""

import gc
import multiprocessing
import random
import sys
from concurrent.futures import ThreadPoolExecutor

records = [{"n": n, "text": f"record {n}"} for n in range(60000)]
buffers = [bytearray([n]) * (1 << 20) for n in range(1, 5)]


def change(k):
    for n in random.sample(range(len(records)), 2000):
        records[n] = {"n": n, "text": f"record {n}"}
    buffers[k] += bytes([k + 1]) * (1 << 19)


def whole(k):
    return not buffers[k].strip(bytes([k + 1])) and all(r == {"n": n, "text": f"record {n}"} for n, r in enumerate(records))


while True:
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(change, range(4)))
    gc.collect()
    with multiprocessing.get_context("fork").Pool(2) as workers:
        print("ok" if all(workers.map(whole, range(4))) else "a record has changed", flush=True)
    if not sys.stdin.readline():
        break
