# The scripts that show the bugs which are still open. Each is expected to fail.
need_node
need cc build-essential
need "${CHROMIUM:-chromium}" chromium
need faketime faketime
need openssl openssl
need pg_ctlcluster postgresql
environment=$toolchains/open-bugs
python_environment "$environment" playwright==1.66.1
node_modules sdk
lane open-bugs
build
once sdk npm run --prefix sdk build
PYTHON=$environment/bin/python CHROMIUM=$(command -v "${CHROMIUM:-chromium}") node_test tests/open-bugs/open_bugs.test.js
