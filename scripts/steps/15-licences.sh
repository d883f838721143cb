need python3 python3
python3 scripts/check_licences.py
