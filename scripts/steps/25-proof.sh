environment=$toolchains/z3
python_environment "$environment" z3-solver==5.5.0.0
"$environment/bin/python" -B proof/check.py
