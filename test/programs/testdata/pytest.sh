cp /guest/pool_checks.py .
python3 -m pytest -q pool_checks.py | sed 's/ in [0-9].*//'
