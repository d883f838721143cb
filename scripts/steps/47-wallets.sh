need_node
node_modules tests
sdk_build
build
cd tests
job_for_each_file shared wallets/*.test.js
