"""A task's tests. Each prints what it computed, and the driver checks that too.

run_tests.py SET PACKAGES ROUNDS
"""

import importlib
import pathlib
import sys
import unittest
import zlib

SET, PACKAGES, ROUNDS = map(int, sys.argv[1:])


class Tests(unittest.TestCase):
    def test_arithmetic(self):
        x = SET
        for n in range(ROUNDS):
            x = (x * 1103515245 + n) % 2147483647
        self.assertGreaterEqual(x, 0)
        print("arithmetic", x)

    def test_packages(self):
        total = 0
        for n in range(PACKAGES):
            package = importlib.import_module(f"set{SET}_pkg{n}")
            for module in package.CORE:
                data = pathlib.Path(module.__file__).with_suffix(".bin").read_bytes()
                self.assertEqual(zlib.crc32(module.TEXT + data), module.CRC)
                total += module.CRC
        print("packages", total)

    def test_sources(self):
        crc = 0
        for path in sorted(pathlib.Path("src/d00").glob("*.txt")):
            text = path.read_bytes()
            self.assertEqual(text.count(b"\n") * 32, len(text))
            crc = zlib.crc32(text, crc)
        print("sources", crc)


unittest.main(argv=sys.argv[:1])
