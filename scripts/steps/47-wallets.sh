need_node
node_modules tests
sdk_build
lane devnet
build
cd tests
node_test --test-concurrency=$(($(nproc) > 4 ? 4 : 1)) wallets/*.test.js
