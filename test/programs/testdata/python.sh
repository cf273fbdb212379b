python3 /guest/workers.py
