need node nodejs npm
need python3 python3
# Debian keeps the module that makes environments in a package of its own, which has no program to look for.
python3 -c 'import ensurepip' 2>/dev/null || need python3-venv python3-venv
build
environment=$TRELLIS_BIN/../schemathesis
[[ -x $environment/bin/pip ]] || python3 -m venv "$environment"
"$environment/bin/pip" install --quiet --disable-pip-version-check schemathesis==4.32.5
SCHEMATHESIS=$environment/bin/schemathesis node --test tests/openapi.test.js
