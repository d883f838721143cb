# The scripts that show the bugs which are still open. Each is expected to fail.
need_node
need cc build-essential
need openssl openssl
need pg_ctlcluster postgresql
need python3 python3
sdk_build
lane cli
build
node_test tests/open-bugs/open_bugs.test.js
