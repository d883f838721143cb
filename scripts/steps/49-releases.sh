# What earlier releases stored must open whole.
need_for_gateways
need xz xz-utils
build
cd tests
job_for_each_file shared releases/*.test.js
