"""Runs cells in an IPython kernel, over its sockets."""

import os

from jupyter_client.manager import start_new_kernel

manager, client = start_new_kernel(startup_timeout=240)
cells = ["import numpy as np; a = np.random.default_rng(1).integers(0, 1000, (400, 400))"]
cells += ["a = np.sort((a * 31 + a.T) % 1000, axis=0)[::-1] + np.arange(400)"] * 30
for cell in cells:
    reply = client.execute(cell, user_expressions={"sum": "int(a.sum())"}, reply=True, timeout=240)["content"]
print(reply["user_expressions"]["sum"]["data"]["text/plain"], flush=True)
manager.shutdown_kernel(now=True)
os._exit(0)  # destructors would complain, with addresses
