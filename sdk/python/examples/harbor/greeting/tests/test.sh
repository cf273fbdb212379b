#!/bin/bash
grep -cx "Hello, world!" /app/hello.txt >/logs/verifier/reward.txt || echo 0 >/logs/verifier/reward.txt
