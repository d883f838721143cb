need_for_gateways
sdk_build
build
cd tests
job_for_each_file shared operating/*.test.js
