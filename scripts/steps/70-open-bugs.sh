# The scripts that show the bugs which are still open. Each is expected to fail.
need_node
need cc build-essential
need openssl openssl
need_postgres
sdk_build
build
job_for_each_file shared tests/open-bugs/open_bugs.test.js
