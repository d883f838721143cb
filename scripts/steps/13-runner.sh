python3 -B scripts/runner/tests.py
